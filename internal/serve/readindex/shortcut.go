package readindex

import (
	"context"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/batch"
)

// A round that passes through a busy read replica waits there twice, behind that
// replica's own clients. So one that many reads share asks the voter above it.
// shortcutReads is how many reads make a round worth a voter's attention.
const shortcutReads = 32

// shortcut spaces the rounds that go straight to a voter.
type shortcut struct {
	mu   sync.Mutex
	next time.Time
}

// take reports whether a round may go now.
func (s *shortcut) take(now time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	open := !now.Before(s.next)
	if open {
		s.next = now.Add(shortcutGap)
	}
	return open
}

func (s *shortcut) rest(now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.next = now.Add(shortcutRest)
}

// tryShortcut finds the index for a round of so many reads, if that may ask the voter and it answers.
func (s *Source) tryShortcut(ctx context.Context, reads int, pace batch.Pace) (uint64, bool) {
	way, _ := s.Routes.Get()
	if way.Voter.URL == "" || reads < shortcutReads || s.Store.Partial() { // only its upstream can send a partial replica the index as a milestone
		return 0, false
	}
	limit := max(shortcutLimit, s.RoundTrip())
	if deadline, _ := ctx.Deadline(); time.Until(deadline) < limit || !s.shortcut.take(time.Now()) {
		return 0, false
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	index, err := s.ask(ctx, way.Voter, way.VoterRun, s.Leader.Header(pace))
	if err != nil {
		s.shortcut.rest(time.Now())
		return 0, false
	}
	s.shortcuts.Inc()
	return index, true
}

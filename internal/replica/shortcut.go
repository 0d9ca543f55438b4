package replica

import (
	"context"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/batch"
)

// A round that passes through a busy read replica waits there twice, behind that
// replica's own clients. So one that many reads share asks the voter above it.
const (
	// shortcutCrowd is how many reads make a round worth a voter's attention.
	shortcutCrowd = 32
	// shortcutGap bounds what a voter is asked. Only the replicas two hops below it
	// may, so that is at most 500 calls a second from each of 128, however large the tree is.
	shortcutGap = 2 * time.Millisecond
	// shortcutLimit leaves time to ask the upstream after all.
	shortcutLimit = 100 * time.Millisecond
	// shortcutRest spares a voter that was slow, and the reads, if it is out of reach.
	shortcutRest = 2 * time.Second
)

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
func (u upstream) tryShortcut(ctx context.Context, reads int, pace batch.Pace) (uint64, bool) {
	way, _ := u.routes.Get()
	if way.Voter.URL == "" || reads < shortcutCrowd || u.Partial() { // only its upstream can send a partial replica the index as a milestone
		return 0, false
	}
	limit := max(shortcutLimit, u.Distance())
	if deadline, _ := ctx.Deadline(); time.Until(deadline) < limit || !u.shortcut.take(time.Now()) {
		return 0, false
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	index, err := u.askIndex(ctx, way.Voter, way.VoterRun, u.callHeader(pace))
	if err != nil {
		u.shortcut.rest(time.Now())
		return 0, false
	}
	u.metrics.shortcuts.Inc()
	return index, true
}

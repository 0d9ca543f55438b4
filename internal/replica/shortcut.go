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

// roundIndex finds the index for a round of so many reads, by the shortcut if it can.
func (r *Replica) roundIndex(reads int, info batch.Info) (uint64, error) {
	way, _ := r.routes.Get()
	if way.Voter.URL == "" || reads < shortcutCrowd || time.Since(info.Opened) > indexLimit-shortcutLimit || !r.shortcut.take(time.Now()) {
		return r.readIndex(info)
	}
	ctx, cancel := context.WithTimeout(r.life, shortcutLimit)
	defer cancel()
	index, err := r.askIndex(ctx, way.Voter, info.Pace)
	if err != nil {
		r.shortcut.rest(time.Now())
		return r.readIndex(info)
	}
	r.metrics.shortcuts.Inc()
	return index, nil
}

// awaitFeed waits, until indexLimit, on a read replica that follows closely. Its
// only helper is its upstream, and a feed is usually late because that is busy.
// Passing reads up would then make it later still.
func (r *Replica) awaitFeed(round Round) {
	if applied := r.store.Applier.Applied(); r.follower != nil && round.Err == nil &&
		applied < round.Index && applied >= r.missed.Load() && r.follower.Position().Current {
		r.awaitApplied(r.life, round.Index, indexLimit-time.Since(round.opened))
	}
}

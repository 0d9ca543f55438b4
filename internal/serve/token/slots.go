package token

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/wait"
)

// One slot in sureShare hashes whatever that costs reads.
const sureShare = 4

// slots are the processors that may hash. A hash cannot give way once it has begun, so most slots close while reads wait.
type slots struct {
	most     int
	strained func() bool
	next     *semaphore.Weighted // held by the first in line
	freed    wait.Signal

	mu         sync.Mutex
	used, open int
	opened     time.Time
}

func newSlots(most int, strained func() bool) *slots {
	return &slots{most: most, open: most, strained: strained, next: semaphore.NewWeighted(1), freed: wait.NewSignal()}
}

// hold calls work in a slot. Callers get theirs in order of arrival.
func (s *slots) hold(ctx context.Context, work func() error) error {
	err := holding(ctx, s.next, func() error {
		for !s.take() {
			select {
			case <-s.freed:
			case <-time.After(rampStep):
			case <-ctx.Done():
				return status.FromContextError(ctx.Err()).Err()
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	defer s.give()
	return work()
}

func (s *slots) take() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.strained() {
		s.open = max(s.most/sureShare, 1)
	} else if time.Since(s.opened) >= rampStep {
		s.open, s.opened = min(s.open+1, s.most), time.Now()
	}
	if s.used >= s.open {
		return false
	}
	s.used++
	return true
}

func (s *slots) give() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.used--
	s.freed.Raise()
}

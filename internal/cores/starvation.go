package cores

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// A sample is the worst of so many naps in a row. It is renewed after sampleTime, and forgotten after staleTime.
	naps       = 8
	napTime    = 2 * time.Millisecond
	sampleTime = 100 * time.Millisecond
	staleTime  = 3 * time.Second
	// ownDelay is about as late as a flood of this cluster's own makes a timer, which must not excuse that flood.
	ownDelay = 50 * time.Millisecond
)

// Starvation measures how long the machine keeps this process from a processor, by how late it wakes from a nap.
// It samples only while it is being asked. Its zero value is ready, and safe for concurrent use.
type Starvation struct {
	sampling atomic.Bool
	last     atomic.Pointer[starvationSample]
}

type starvationSample struct {
	wait time.Duration
	at   time.Time
}

// Wait returns how long one wake-up has lately taken, beyond what the process can cause itself. It never blocks.
// Sampling stops with life.
func (s *Starvation) Wait(life context.Context) time.Duration {
	last := s.last.Load()
	if (last == nil || time.Since(last.at) >= sampleTime) && s.sampling.CompareAndSwap(false, true) {
		go s.sample(life)
	}
	if last == nil || time.Since(last.at) >= staleTime {
		return 0
	}
	return last.wait
}

func (s *Starvation) sample(life context.Context) {
	defer s.sampling.Store(false)
	var wait time.Duration
	for range naps {
		began := time.Now()
		select {
		case <-time.After(napTime):
		case <-life.Done():
			return
		}
		wait = max(wait, time.Since(began)-napTime-ownDelay)
	}
	s.last.Store(&starvationSample{wait, time.Now()})
}

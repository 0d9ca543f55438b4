package readindex

import (
	"sync"
	"time"
)

// roundTimes tells a standing queue on the links from distance and from a hiccup.
type roundTimes struct {
	mu        sync.Mutex
	quickest  [2]time.Duration // in this period and the last
	period    time.Time
	leader    uint64
	lateSince time.Time // zero if the last round was not late
}

// note returns how long a round queued, and for how long all rounds have been late.
func (t *roundTimes) note(leader uint64, took time.Duration, failed bool, now time.Time) (queued, lateFor time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if queued = took; !failed {
		if leader != t.leader {
			t.quickest, t.period, t.leader = [2]time.Duration{took, took}, now, leader
		} else if now.Sub(t.period) > quickestPeriod {
			t.quickest, t.period = [2]time.Duration{took, t.quickest[0]}, now
		}
		t.quickest[0] = min(t.quickest[0], took)
		queued -= 2 * min(t.quickest[0], t.quickest[1])
	}
	if queued <= lateRound {
		t.lateSince = time.Time{}
		return queued, 0
	}
	if t.lateSince.IsZero() {
		t.lateSince = now
	}
	return queued, now.Sub(t.lateSince)
}

func (t *roundTimes) forgetQueue() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.lateSince = time.Time{}
}

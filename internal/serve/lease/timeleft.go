package lease

import (
	"math"
	"time"

	"github.com/swapline/swapline/internal/state"
)

// These two stand in for the time that a lease has left. The least of several members' answers is still right.
const (
	// Ended is for a lease that no longer exists.
	Ended time.Duration = -1
	// Untimed is for a lease that has yet to get a timer, which will start at its full TTL.
	Untimed time.Duration = math.MaxInt64
)

// TimeLeft returns what is left of each lease's TTL, or [Ended] or [Untimed].
func (t *Timers) TimeLeft(ids []int64) []time.Duration {
	left := make([]time.Duration, len(ids))
	t.mu.Lock()
	defer t.mu.Unlock()
	now := t.clock.now()
	for i, id := range ids {
		running, timed := t.running.get(id)
		switch {
		case timed:
			left[i] = max(running.deadline-slack-now, 0)
		case t.rebuild != nil && !t.rebuild.observed[id]:
			left[i] = Untimed
		default:
			left[i] = Ended
		}
	}
	return left
}

// observePromises lengthens each timer that would run out sooner than a client has been told.
func (t *Timers) observePromises(promises []state.LeasePromise) {
	if len(promises) == 0 {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	now := t.clock.now()
	for _, promise := range promises {
		running, timed := t.running.get(promise.ID)
		if !timed {
			continue
		}
		// With the whole slack, every poll would add its commit's time to the leader's own timer.
		promised := deadline(promise.Seconds, now) - slack/2
		running.deadline = max(running.deadline, promised)
		running.era = t.era // so that no timer that is being borrowed undoes it
		t.running.set(running)
	}
}

package lease

import (
	"sync/atomic"
	"time"
)

// longestStep is the most that the clock advances between two readings. It is
// read every checkInterval, so a longer gap means that the process was not running.
const longestStep = 2 * checkInterval

// clock measures the time during which clients could have renewed: it stands
// still without a leader and across a pause, and runs slow while renewals are
// held up. It never runs ahead of real time.
//
// An outage is noticed up to blindness after it began. So the clock runs
// backwards at the start of one, until it has given that time back.
type clock struct {
	hasLeader func() bool
	slowdown  func() int
	blindness time.Duration
	lastRead  time.Time
	elapsed   time.Duration
	doubtful  time.Duration // the last part of elapsed, which may have been an outage
}

func (c *clock) now() time.Duration {
	read := time.Now()
	step := min(read.Sub(c.lastRead), longestStep)
	if c.hasLeader() {
		step /= time.Duration(c.slowdown())
	} else {
		step = -min(step, c.doubtful)
	}
	c.lastRead, c.elapsed, c.doubtful = read, c.elapsed+step, min(c.doubtful+step, c.blindness)
	return c.elapsed
}

// An applierWatch notices an applier that is stuck on one entry. Renewals that
// wait behind that entry restart no timer, so the timers are out of date.
type applierWatch struct {
	stuck atomic.Bool
	// The indexes as they were when the applier was last seen to move, or to have no work.
	applied, committed uint64
	seen               time.Time
}

func (w *applierWatch) look(applied, committed uint64) {
	if applied != w.applied || w.committed <= applied {
		w.applied, w.committed, w.seen = applied, committed, time.Now()
	}
	w.stuck.Store(time.Since(w.seen) >= checkInterval)
}

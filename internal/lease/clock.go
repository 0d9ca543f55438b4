package lease

import (
	"sync/atomic"
	"time"
)

// longestStep is the most that the clock advances between two readings. It is
// read every checkInterval, so a longer gap means that the process was not running.
const longestStep = 2 * checkInterval

// reprieve outlasts what a holder may still need after a long write: a login, or a vote on its token.
const reprieve = 5 * time.Second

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
//
// Some holders cannot even ask meanwhile: their login waits, or an earlier answer on their
// stream. So what leases aged is excused for a reprieve after the entry. Only one entry is
// excused at a time, or a run of them would keep abandoned leases for ever.
type applierWatch struct {
	stuck atomic.Bool
	// The indexes as they were when the applier was last seen to move, or to have no work.
	applied, committed uint64
	seen               time.Time
	// These are on the lease clock.
	stuckSince, excused, excusedUntil time.Duration
}

// look returns the time by which leases are judged, given the lease clock's.
func (w *applierWatch) look(applied, committed uint64, now time.Duration) time.Duration {
	if applied != w.applied || w.committed <= applied {
		w.applied, w.committed, w.seen = applied, committed, time.Now()
	}
	if now >= w.excusedUntil {
		w.excused = 0
	}
	if wasStuck := w.stuck.Swap(time.Since(w.seen) >= checkInterval); !wasStuck {
		w.stuckSince = now
	} else if aged := now - w.stuckSince; aged >= w.excused {
		w.excused, w.excusedUntil = aged, now+reprieve
	}
	return now - w.excused
}

package lease

import (
	"sync/atomic"
	"time"
)

// clock measures the time during which clients could have renewed: it stands
// still without a leader and across a pause, and runs slow while renewals are
// held up. It never runs ahead of real time.
//
// An outage is noticed up to blindness after it began. So the clock runs backwards at
// the start of one, until it has given back what it gained in that time. Each span of service
// still counts for a tenth of its length, so the clock gains however often outages come.
type clock struct {
	hasLeader func() bool
	slowdown  func() int
	blindness time.Duration
	lastRead  time.Time
	// held is set while a hold has stopped it.
	held bool
	// stoppedAt is the last reading that found no leader.
	stoppedAt time.Time
	elapsed   time.Duration
	// floor is the reading at the start of this span of service, plus a tenth of the span.
	floor time.Duration
	// recent is the end of the span, up to blindness of real time, oldest first.
	recent []stretch
	// owed is what the running outage has yet to give back.
	owed time.Duration
	// missed adds up the real time for which the clock has stood still.
	missed time.Duration
}

// A stretch is real time in which the clock ran at one speed.
type stretch struct {
	length   time.Duration
	slowdown int
}

func (c *clock) now() time.Duration {
	read := time.Now()
	gap := read.Sub(c.lastRead)
	step := min(gap, longestStep)
	if c.lastRead = read; c.held {
		return c.elapsed
	}
	if c.hasLeader() {
		c.missed += gap - step
		c.advance(stretch{step, c.slowdown()})
	} else {
		c.stoppedAt, c.missed = read, c.missed+gap
		c.giveBack(step)
	}
	return c.elapsed
}

func (c *clock) advance(by stretch) {
	last := len(c.recent) - 1
	if last < 0 {
		c.floor, c.owed = c.elapsed, 0
	}
	c.elapsed += by.gain()
	c.floor += by.length / MostSlowdown
	if last >= 0 && c.recent[last].slowdown == by.slowdown {
		c.recent[last].length += by.length
	} else {
		c.recent = append(c.recent, by)
	}
	room := c.blindness
	for i := len(c.recent) - 1; i >= 0; i-- {
		if c.recent[i].length >= room {
			c.recent[i].length = room
			c.recent = c.recent[i:]
			break
		}
		room -= c.recent[i].length
	}
}

func (c *clock) giveBack(most time.Duration) {
	for _, s := range c.recent {
		c.owed += s.gain()
	}
	back := min(most, c.owed, c.elapsed-c.floor)
	c.recent, c.elapsed, c.owed = nil, c.elapsed-back, c.owed-back
}

func (s stretch) gain() time.Duration { return s.length / time.Duration(s.slowdown) }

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

package lease

import "time"

// longestStep is the most that the clock advances between two readings. It is
// read every checkInterval, so a longer gap means that the process was not running.
const longestStep = 2 * checkInterval

// clock measures the time during which clients could have renewed: it stands
// still without a leader and across a pause, and runs slow while renewals are
// held up. It never runs ahead of real time.
type clock struct {
	hasLeader func() bool
	slowdown  func() int
	lastRead  time.Time
	elapsed   time.Duration
}

func (c *clock) now() time.Duration {
	read := time.Now()
	if c.hasLeader() {
		c.elapsed += min(read.Sub(c.lastRead), longestStep) / time.Duration(c.slowdown())
	}
	c.lastRead = read
	return c.elapsed
}

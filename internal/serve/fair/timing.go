package fair

import "time"

// Deadline is the longest that a write waits outside the log: in a Queue and for the leader's room together.
// Most clients allow 5 s, and so learn that it had no effect.
const Deadline = 3 * time.Second

// For queue.go.
const (
	// pollPause is how often waiting writes look for room. A throttle that has stood for lastingTime is no burst.
	pollPause   = 2 * time.Millisecond
	lastingTime = 3 * time.Second
	// askPause is how long the time of a commit is taken to hold, or that a user is alone.
	askPause = 50 * time.Millisecond
	// A window that has had no lasting backlog for idleTime is taken away.
	idleTime = time.Second
)

// For window.go.
const (
	// The least target is a commit and a half, and leastDelay.
	leastDelay = 2 * time.Millisecond
	// Levels multiply no more of a commit than quickCommit.
	quickCommit = 5 * time.Millisecond
	// Writes are slow if they take twice the target and slowMargin. Those of a user with a small share of all writes
	// may take up to sharedMargin more, since holding it back would gain the others little.
	slowMargin   = 2 * time.Millisecond
	sharedMargin = 25 * time.Millisecond
	// A queue stands after floodTime. A burst, or the backlog of a stall, is over sooner.
	floodTime = 200 * time.Millisecond
	// reviewTime is the least time between two looks at a backlog.
	reviewTime = 100 * time.Millisecond
	// A backlog that has neither grown nor shrunk for standingTime is a flood's.
	standingTime = 600 * time.Millisecond
	// rateTime is the least time over which a rate is counted.
	rateTime = 500 * time.Millisecond
	// overloadTime is how long the rate that the cluster could carry is taken to hold.
	overloadTime = 10 * time.Second
	// trustTime is how long a load is spared from showing again that it is one.
	trustTime = 5 * time.Minute
)

package guard

import "time"

// For bound.go.
const (
	// A flood may make writes take slowdown times as long as without it, or leastDelay longer.
	slowdown   = 2
	leastDelay = 2 * time.Millisecond
	// Probes are probeSpacing apart, or the least power of two times that which fits basesPerProbe writes in a row.
	probeSpacing  = 500 * time.Millisecond
	basesPerProbe = 32
	// A probe gives the other replicas drainTime or more to finish their writes, and then measures for at least drainTime.
	drainTime = 12 * time.Millisecond
	// A bound that has kept nobody waiting for idleTime is lifted.
	idleTime = time.Second
)

// For flood.go.
const (
	// A flood is a queue that stands: for floodTime, most writes that find floodUnits of their user's under way take over slowWrite.
	floodUnits = 64
	floodTime  = 200 * time.Millisecond
	slowWrite  = 10 * time.Millisecond
)

// For load.go.
const (
	// settleTime after a flood has begun to be held back, all of its writes have left their sockets.
	settleTime = 50 * time.Millisecond
	// A credit lasts for creditTime. Earning the next delays a tenth of a second of the user's writes.
	creditTime = time.Minute
	// overloadTime is how long the gate remembers the rate that the cluster could carry.
	overloadTime = 10 * time.Second
)

// For gate.go.
const (
	// longestWait is past most clients' deadlines.
	longestWait = 5 * time.Second
	// companyTime is how long a request shows that its user is there.
	companyTime = 10 * time.Second
)

// For lists.go.
const (
	// A bound is reviewed every reviewTime. A review that is lateReview late has had to wait for a processor.
	reviewTime = 5 * time.Millisecond
	lateReview = 2 * time.Millisecond
	// After longestStall with no start, one more list starts unless the replica is full. The others may only be waiting for their clients.
	longestStall = 25 * time.Millisecond
)

// For suspects.go.
const (
	// A name is suspect for between one and two suspicionTimes after it was last added.
	suspicionTime = 5 * time.Second
)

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
	// hearingTime is enough for the first probe, unless any write is slow.
	hearingTime = 120 * time.Millisecond
	// A bound that has kept nobody waiting for idleTime is lifted.
	idleTime = time.Second
)

// For flood.go.
const (
	// A flood is a queue that stands: for floodTime, most writes that find floodUnits of their user's under way take over slowWrite.
	floodUnits = 64
	floodTime  = 200 * time.Millisecond
	slowWrite  = 10 * time.Millisecond
	// smallShare is the time that a user's writes under way must be worth, at the rate of all other users'.
	smallShare = 25 * time.Millisecond
	// pardonTime, or that of basesPerProbe writes in a row, follows a bound that proved to hold back no flood.
	pardonTime = time.Second
)

// For load.go.
const (
	// A pile is first measured once its oldest write has waited for settleTime.
	settleTime = 50 * time.Millisecond
	// standingTime outlasts a wave of a load, in which its pile may not shrink either.
	standingTime = 2 * time.Second
	// creditTime is how long a credit lasts, and how long after a heap more are given. The next heap delays 2,048 writes.
	creditTime = 5 * time.Minute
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

package region

import "time"

// For agent.go.
const (
	// A replica looks at its file every stepInterval, or every idleInterval if it has no region.
	stepInterval = 100 * time.Millisecond
	idleInterval = time.Second
	// complaintInterval is how often the log names a step that keeps failing.
	complaintInterval = 5 * time.Second
)

// For card.go.
const (
	// A card is given at once, perhaps on a new connection whose round trip is not yet known.
	cardTimeout = time.Second
	cardTrips   = 4
)

// For orphan.go.
const (
	// orphanInterval is long, since every read replica of a cluster with no leader asks that often.
	orphanInterval = 10 * time.Second
)

// For pledge.go.
const (
	// pledgeTimeout allows for two syncs of a busy disk.
	pledgeTimeout = 20 * time.Second
)

// For switch.go.
const (
	// Replicas change their roles one at a time, so that each region's clients always have the others. These bound the wait for one.
	voteTimeout   = 10 * time.Second
	returnTimeout = 5 * time.Second
)

// For yield.go.
const (
	// patrolInterval is how often a replica of either region asks the standby whether it has taken over.
	patrolInterval = 250 * time.Millisecond
	// callerWait is how long such a replica may take to reach one that has just started: a round that waits out a
	// silent replica, the pause, and the resending of a lost SYN.
	callerWait = cardTimeout + 2*patrolInterval + time.Second
	// Any other asks one of them every glanceInterval. It asks all only once it has had no upstream for orphanedAfter, so that an election brings no crowd.
	glanceInterval = 2 * time.Second
	orphanedAfter  = 2 * time.Second
)

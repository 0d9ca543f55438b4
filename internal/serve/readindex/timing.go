package readindex

import "time"

const (
	// cutOffTimeout is all that a read index is waited for once the replica has had no
	// leader for longer than an election takes. Its clients are then better off elsewhere.
	cutOffTimeout = 20 * time.Millisecond
	// landingLimit is about how long a read waits for its index, so a partial replica's milestone is of no use later.
	landingLimit = 450 * time.Millisecond

	// shortcutGap bounds what a voter is asked. Only the replicas two hops below it
	// may, so that is at most 500 calls a second from each of 128, however large the tree is.
	shortcutGap = 2 * time.Millisecond
	// shortcutLimit, or a round trip if that is longer, leaves time to ask the upstream after all.
	shortcutLimit = 100 * time.Millisecond
	// shortcutRest spares a voter that was slow, and the reads, if it is out of reach.
	shortcutRest = 2 * time.Second
)

// For congestion.go and roundtimes.go.
const (
	// A round is late if it takes lateRound longer than twice the quickest of the
	// last one or two quickestPeriods, under this leader. So distance is no congestion.
	lateRound      = 100 * time.Millisecond
	quickestPeriod = 5 * time.Minute
	// Rounds are reported once all have been late for lateBeats heartbeats. A
	// leader that has stopped is out of touch before that.
	lateBeats = 3
)

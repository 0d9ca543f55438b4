package congestion

import "time"

const (
	// A round is late if it takes lateRound longer than twice the quickest of the
	// last one or two quickestPeriods, under this leader. So distance is no congestion.
	lateRound      = 100 * time.Millisecond
	quickestPeriod = 5 * time.Minute
	// Rounds are reported once all have been late for lateBeats heartbeats. A
	// leader that has stopped is out of touch before that.
	lateBeats = 3
)

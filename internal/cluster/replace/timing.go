package replace

import "time"

const (
	// A member looks at the others every idleInterval, and every stepInterval during a replacement.
	idleInterval = time.Second
	stepInterval = 100 * time.Millisecond
	// longestTick is the most silence that one look can count. The member itself may have been paused.
	longestTick = 2 * idleInterval

	// A spare offers itself every offerInterval, and the leader remembers that for offerLifetime.
	offerInterval = time.Second
	offerLifetime = 3 * offerInterval
	// A new leader collects offers for offerWindow, so that the first to call does not pass for the best.
	offerWindow = 2 * offerInterval

	// callTimeout bounds a call or a change of members, besides callTrips round trips.
	callTimeout = 5 * time.Second
	callTrips   = 6
	// searchElections is how many election timeouts a call looks for a leader that takes it.
	searchElections = 3
	// complaintInterval is how often the log names a step that keeps failing.
	complaintInterval = 5 * time.Second
)

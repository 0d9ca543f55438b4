package store

import "time"

// For forks.go.
const (
	// forkReminder is how often the log names a fork that lasts.
	forkReminder = 10 * time.Second
)

// For swap.go.
const (
	// A donor whose connection has broken is dialled every redialPause for at least
	// redialTime and redialTrips round trips, before another starts afresh. With the
	// silence before it, that is long enough for its reports on its health to lapse too.
	redialPause = 50 * time.Millisecond
	redialTime  = 600 * time.Millisecond
	redialTrips = 5
	// fullDiskRetry is how often a log write that found no room is tried again.
	fullDiskRetry = 100 * time.Millisecond
)

// For trim.go.
const (
	// measureInterval is how often trimming measures the log anew.
	measureInterval = time.Second
)

// For scrub.go.
const (
	// logScrubInterval is that of the storage file's scrub.
	logScrubInterval = 4 * time.Second
	// damageReminder is how often a sole voter says that its log is damaged.
	damageReminder = time.Minute
)

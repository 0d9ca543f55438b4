package archive

import "time"

// For archiver.go.
const (
	// openPatience is how long a start waits for the directory.
	openPatience = 5 * time.Second
)

// For disk.go.
const (
	// closePatience is how long a replica that closes waits for the last file of changes.
	closePatience = 3 * time.Second
)

// For bases.go.
const (
	// The directory is looked through every reviewInterval, and sooner after a failure.
	reviewInterval = time.Minute
	failurePause   = 5 * time.Second
	// changesTimeout is how long a finished base waits for each file of the changes before it.
	changesTimeout = 5 * closeInterval
)

// For head.go.
const (
	// currentFor is how long a head shows that the archive has not gone on without it.
	currentFor = 2 * idleInterval
)

// For prune.go.
const (
	// longestStep is the most that the dates of two files differ while the archiver runs and its clock is left alone.
	longestStep = idleInterval + 5*closeInterval
)

// For recorder.go.
const (
	// pointInterval is how closely a restore can meet a time.
	pointInterval = 100 * time.Millisecond
	// A file is closed after closeInterval, or at fullBytes. With no entries, one is written every idleInterval.
	closeInterval = 2 * time.Second
	fullBytes     = 32 << 20
	idleInterval  = 30 * time.Second
	// confirmedFor allows for the time between two confirmations that the replica is current.
	confirmedFor = closeInterval + time.Second
	// recallTries searches, recallPause apart, that find every other log trimmed make a gap.
	// So do those that find some trimmed, and the rest silent or busy, for recallPatience.
	recallPatience = 30 * time.Second
	recallTries    = 4
	recallPause    = 250 * time.Millisecond
	// retryPause follows a failure to record.
	retryPause = time.Second
	// complaintInterval keeps one that lasts from filling the log.
	complaintInterval = time.Minute
)

package raftlog

import "time"

// For index.go.
const (
	// The committed entries of about the last tailTime stay in memory, within these bounds,
	// and all later ones. So healthy followers never cause a read, whatever the load.
	tailTime = 200 * time.Millisecond
	// loadTime is how long the load is averaged over, so that a short burst keeps no more.
	loadTime = 10 * tailTime
)

// For keeper.go.
const (
	// A freed file waits this long to be used again, but for the last, which waits for good. So as many wait as the load needs.
	reuseWithin = 5 * time.Second
	// freeRest spreads out removals, whose discards delay other syncs.
	freeRest = 10 * time.Millisecond
	// retryRest is the wait after a failure, such as a full disk.
	retryRest = time.Second
)

// For prepare.go.
const (
	// fillRest follows each fillBytes of zeros in a new file, which keeps them out of the way of batches.
	fillRest = 25 * time.Millisecond
	// leastLife is the time that a segment should last.
	leastLife = 200 * time.Millisecond
)

// For summary.go.
const (
	// checkRest follows each checkBytes, which leaves a slow disk to the replica.
	checkRest = 50 * time.Millisecond
)

package guard

import "time"

// For company.go.
const (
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
	// A bound that has kept nobody waiting for idleTime is lifted.
	idleTime = time.Second
)

// For suspects.go.
const (
	// A name is suspect for between one and two suspicionTimes after it was last added.
	suspicionTime = 5 * time.Second
)

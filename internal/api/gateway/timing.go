package gateway

import "time"

// For client.go.
const (
	// memoryWait is how long a reply waits for memory.
	memoryWait = 3 * time.Second
)

// For exchange.go.
const (
	// piece is how much of a reply a client must take in stallTime, while memory is short.
	piece     = 64 << 10
	stallTime = time.Second
)

// For pace.go.
const (
	// startTime is how long a call counts as starting. One that lasts longer is waiting, and not computing.
	// At ten times this, writes that wait for the disk hold every start (journal/decisions/api/gateway.md).
	startTime = 500 * time.Microsecond
	// longestWait for a start is that of other calls in a burst.
	longestWait = time.Second
)

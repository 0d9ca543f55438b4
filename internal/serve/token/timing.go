package token

import "time"

// For keeper.go.
const (
	// longestPause caps the pause between reports, which is otherwise half a period.
	longestPause = 5 * time.Second
	// startPause is the pause until the first report after a start.
	startPause = 20 * time.Millisecond
	// retryPause follows a report of uses that failed, so that the next falls within an [auth.Hearing].
	retryPause = 250 * time.Millisecond
	// lagPause caps the pause while the file lacks a token that is in use.
	lagPause = 500 * time.Millisecond
	// wakePause is the least time between reports that are made before they are due.
	wakePause = 50 * time.Millisecond
	// openWait is how long a login waits for a new session, if another will do.
	openWait = 300 * time.Millisecond
)

// For slots.go.
const (
	// Closed slots open rampStep apart, so that reads can tell of their wait before all have.
	rampStep = 10 * time.Millisecond
)

// For proofs.go.
const (
	// sharePeriod is how often replicas compare their keys unasked.
	sharePeriod = 10 * time.Second
	// keyWait is how long a login waits for the peers' keys, and askPause is how long their answer stands.
	keyWait  = 300 * time.Millisecond
	askPause = time.Second
)

package role

import "time"

const (
	// A read replica looks for a place every placeInterval.
	// One with a region looks sooner, since a switch moves many in turn.
	placeInterval       = time.Second
	regionPlaceInterval = 100 * time.Millisecond
	// complaintInterval is how often the log says that it cannot take that place.
	complaintInterval = 5 * time.Second
	// drainTimeout bounds the wait for a member to send its clients away.
	drainTimeout = 30 * time.Second
	// RemovalTimeout is how long that member then waits to be removed, before it serves again.
	RemovalTimeout = 5 * time.Second
)

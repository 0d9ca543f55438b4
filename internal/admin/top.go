package admin

import (
	"errors"
	"time"

	"github.com/swapline/swapline/internal/activity"
)

// Both need the root role, or the power to monitor.
const (
	// Top counts one replica's traffic for a while.
	Top Method[TopRequest, TopReply] = "Top"
	// ListEndpoints returns a client URL of each member and read replica.
	ListEndpoints Method[None, []string] = "ListEndpoints"
)

// Bounds on a TopRequest.
const (
	MinSample, MaxSample = 100 * time.Millisecond, 5 * time.Minute
	MaxDepth             = 16
)

// A TopRequest asks one replica to count its clients' traffic for a while.
type TopRequest struct {
	For   time.Duration `json:"for"`
	Depth int           `json:"depth"` // see [activity.Prefix]
}

// Validate returns what is wrong with a request.
func (r TopRequest) Validate() error {
	if r.For < MinSample || r.For > MaxSample || r.Depth < 1 || r.Depth > MaxDepth {
		return errors.New("a sample lasts from 100ms to 5m, and has a depth of 1 to 16")
	}
	return nil
}

// A TopReply has the requests and bytes during the sample, and the watches that were open at its end.
type TopReply struct {
	Replica   string         `json:"replica"` // unique to the process that answered
	Total     activity.Usage `json:"total"`
	Users     []activity.Row `json:"users"`
	Addresses []activity.Row `json:"addresses"`
	Prefixes  []activity.Row `json:"prefixes"`
}

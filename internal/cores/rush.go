package cores

import "time"

// Rushing reports whether a fleet is connecting. That lasts a few seconds, and needs every processor that reads
// leave free. So work that can be put off for that long should be.
func Rushing() bool { return int64(time.Since(epoch)) < requests.rushEnds.Load() }

// Tight reports whether so many of the processors are in use that a wait is probably for one of them.
func Tight() bool { return requests.busy(time.Now()) > tightShare }

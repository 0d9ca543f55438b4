package cores

import "time"

// Rushing reports whether a fleet is connecting. That lasts a few seconds, and needs every processor that reads
// leave free. So work that can be put off for that long should be.
func Rushing() bool { return requests.rushing(time.Now()) }

// rushing takes no end that is far ahead for a rush. A simulated clock starts years before the epoch.
func (m *rateMeter) rushing(now time.Time) bool {
	left := time.Duration(m.rushEnds.Load()) - now.Sub(epoch)
	return left > 0 && left <= 2*rushLasts
}

// Tight reports whether so many of the processors are in use that a wait is probably for one of them.
func Tight() bool { return requests.busy(time.Now()) > tightShare }

package raftnode

import "time"

// quietBeats heartbeats without a byte make a link silent. While any member is
// out of touch, all that hear it report at every heartbeat.
const quietBeats = 6

// lively reports whether bytes have come lately, read or not. The inlet may be nil.
func (in *inlet) lively(heartbeat time.Duration) bool {
	return in != nil && (time.Since(in.pulse.last()) < quietBeats*heartbeat || in.backlogged())
}

package raftnode

import (
	"time"

	"github.com/swapline/swapline/internal/cluster/health"
)

// quietBeats heartbeats without a byte make a link silent.
const quietBeats = 6

// CutOff reports whether this member hears too few others for any commit. The judge's
// verdict is only a suspicion: it goes by whole messages, and can be a heartbeat old.
// So the links are asked too, which know of a slow message, a backlog or a return.
func (n *Node) CutOff() bool {
	if !n.Health.CutOff() {
		return false
	}
	if way, _ := n.Routes.Get(); n.inlet(way.Leader).lively(quietBeats * n.HeartbeatInterval) {
		return false
	}
	roster, reports := n.peers.membership.Load(), n.peers.recent(health.ReportLifetime)
	return roster == nil || !hasMajority(confState(roster.members).GetVoters(), func(id uint64) bool {
		// A voter that waits for an election has nothing new to report, and may be silent for a second.
		last, known := reports[id]
		return id == n.id || known && last.Vitals.Measured && !last.Vitals.InTouch || n.inlet(id).lively(quietBeats*n.HeartbeatInterval)
	})
}

// lively reports whether bytes have come within a limit, read or not. The inlet may be nil.
func (in *inlet) lively(limit time.Duration) bool {
	return in != nil && (time.Since(in.pulse.last()) < limit || in.backlogged())
}

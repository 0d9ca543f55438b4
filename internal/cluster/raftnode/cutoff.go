package raftnode

import (
	"time"

	"github.com/swapline/swapline/internal/cluster/health"
)

const (
	// quietBeats heartbeats without a byte make a link silent.
	quietBeats = 6
	// newsBeats heartbeats after an election, every voter's reports know of it.
	newsBeats = 2
)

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
	return !n.mayHearMajority()
}

// mayHearMajority counts the voters whose links are lively, and those that have a reason to be silent.
func (n *Node) mayHearMajority() bool {
	newsKnown := n.silence.ledSince.last().Add(newsBeats * n.HeartbeatInterval)
	roster, reports := n.peers.membership.Load(), n.peers.recent(health.ReportLifetime)
	return roster != nil && hasMajority(confState(roster.members).GetVoters(), func(id uint64) bool {
		// A voter that waits for an election has nothing new to report, and may be silent for a second.
		last, known := reports[id]
		waits := known && last.Vitals.Measured && !last.Vitals.InTouch && last.at.After(newsKnown)
		return id == n.id || waits || n.inlet(id).lively(quietBeats*n.HeartbeatInterval)
	})
}

// lively reports whether bytes have come within a limit, read or not. The inlet may be nil.
func (in *inlet) lively(limit time.Duration) bool {
	return in != nil && (time.Since(in.pulse.last()) < limit || in.backlogged())
}

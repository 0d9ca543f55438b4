package raftnode

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/state"
)

// A Standing is what this node knows of one member, which may be itself.
type Standing struct {
	state.Member
	// Heard is set while its reports arrive here.
	Heard, Proven, Fit bool
	// CaughtUp is set by a leader, for a learner that it could promote.
	CaughtUp bool
	// Saved is how far a leader knows its log to have been saved.
	Saved uint64
}

// Standings returns those of all members, or none while raft does not run.
func (n *Node) Standings() (all []Standing) {
	reports := n.peers.recent(health.ReportLifetime)
	n.drive(func() {
		leads := n.raft.BasicStatus().RaftState == raft.StateLeader
		saved := map[uint64]uint64{}
		n.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) { saved[id] = p.Match })
		for _, m := range n.members {
			report, heard := reports[m.ID]
			s := Standing{Member: m, Heard: heard, Proven: heard && !report.Unproven, Fit: n.Health.IsFit(m.ID)}
			if m.ID == n.id {
				s.Heard, s.Proven, s.Fit = true, n.Proven(), n.Health.Fit() && !n.Health.Leaving()
			}
			s.CaughtUp = leads && m.Learner && n.changes.fitToVote(m)
			s.Saved = saved[m.ID]
			all = append(all, s)
		}
	})
	return all
}

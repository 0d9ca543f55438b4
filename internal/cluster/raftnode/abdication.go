package raftnode

// Heartbeats touch neither the disk nor the applier, so raft keeps a leader in office that cannot serve.
// It also elects one, since it compares only logs. Such a leader passes the lead on by itself.

import (
	"go.etcd.io/raft/v3"

	"github.com/swapline/swapline/internal/cluster/health"
)

// abdication decides when a leader cannot serve. It is used inside drive.
type abdication struct {
	node *Node
	// probe is the index of an entry that this leader has appended since it stalled, or zero.
	probe uint64
	// backlogged counts the reviews in a row that have found it behind with entries from before its term.
	backlogged int
}

// review is called about once a heartbeat.
func (a *abdication) review(status raft.BasicStatus) {
	n, probe := a.node, a.probe
	a.probe = 0
	a.backlogged++
	if status.RaftState != raft.StateLeader || status.Applied >= n.termStart || !n.Health.Behind() {
		a.backlogged = 0
	}
	if status.RaftState != raft.StateLeader || status.LeadTransferee != raft.None || !n.Health.CanElect() {
		return
	}
	reason, needs := a.reason()
	if reason == "" {
		return
	}
	next := n.Succession.successor()
	if next.prospect < needs {
		return
	}
	// A hung disk that has had nothing to sync looks sound. If most are like that, nobody can be elected,
	// and this leader still answers reads. So the others first show that they can save an entry.
	if n.Health.Stalled() != health.NoPart && (probe == 0 || status.GetCommit() < probe) {
		a.probe = probe
		if probe == 0 {
			a.appendProbe(status)
		}
		return
	}
	n.Logger.Warn("handing over the lead", "reason", reason, "stalled", n.Health.Stalled().String(), "to", hexID(next.id))
	n.Succession.begin(next.id)
}

// reason returns why this leader should go, if it should, and the least prospect that makes a successor worth while.
func (a *abdication) reason() (_ string, needs health.Prospect) {
	n := a.node
	switch {
	case n.Health.Stalled() != health.NoPart:
		return "it has stalled", health.Doubtful
	case n.Store.Disputed():
		return "its state is in dispute", health.Doubtful
	case a.backlogged > backlogBeats:
		return "it was elected with a backlog", health.Doubtful
	case n.Health.Leaving():
		return "it is leaving", health.Ready
	}
	return "", health.Unfit
}

func (a *abdication) appendProbe(status raft.BasicStatus) {
	n := a.node
	if index := n.Store.LastIndex() + 1; n.changes.admitWrites(status) == nil && n.changes.appendMarker() == nil {
		a.probe = index
	}
}

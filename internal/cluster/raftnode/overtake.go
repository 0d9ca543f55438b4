package raftnode

// Raft sends no file to a follower that saves entries in time, however slowly it applies them,
// and the log cannot be trimmed past the applier. So once the unapplied log outweighs a file:
//
//  1. The follower fetches one, and goes on saving and acknowledging entries.
//  2. It waits until it knows that the file's entries are committed, and so has them itself.
//  3. The file overtakes the applier. The log stays, and raft only hears that those entries are applied.

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// An overtaker takes those steps. Its methods are called inside drive.
type overtaker struct{ node *Node }

// consider starts a fetch if a peer has applied enough to make that worth while.
func (o overtaker) consider(status raft.BasicStatus) {
	n := o.node
	if needs := min(status.GetCommit(), n.Health.Newest()); o.allowed(status) && n.Store.OutweighsFile(needs) {
		n.Logger.Warn("the unapplied log outweighs a file, as this replica applies too slowly: fetching a file", "have", n.Store.Applier.Applied(), "need", needs)
		n.transfer.unasked = true
		n.transfer.startFetch(needs)
	}
}

// allowed spares a leader, whose proposals need their results, and a state in dispute, which may be the only right one.
func (o overtaker) allowed(status raft.BasicStatus) bool {
	return status.RaftState != raft.StateLeader && !o.node.Store.Disputed()
}

func (o overtaker) steer(status raft.BasicStatus) {
	n, t := o.node, &o.node.transfer
	switch wanted := o.allowed(status) && n.Store.Applier.Applied() < t.needs; {
	case t.cancel != nil && !wanted:
		t.cancel()
	case t.staged == nil:
	case !wanted:
		n.transfer.dropStaged()
	case status.GetCommit() >= t.staged.Mark().Index:
		o.begin()
	}
}

func (o overtaker) begin() {
	n, file := o.node, o.node.transfer.staged
	index := file.Mark().Index
	n.transfer.staged, n.transfer.overtaking = nil, true
	n.abandonRequests()
	// Raft may campaign as soon as it hears that the changes of members are applied, and the applier passes over them in silence.
	n.reconfigure(file.members, index)
	n.tasks.Go(func() {
		defer file.Discard()
		err := n.Store.Overtake(n.ctx, file.Staged, file.origin)
		n.drive(func() {
			if n.transfer.overtaking = false; err != nil {
				n.Logger.Warn("the fetched file was not swapped in", "index", index, "error", err)
				return
			}
			n.backlog.handed = max(n.backlog.handed, index)
			n.noteApplied([]*raftpb.Entry{{Index: &index}})
		})
	})
}

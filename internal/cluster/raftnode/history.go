package raftnode

// Raft takes for granted that a leader has every committed entry, and compares
// nothing below a follower's commit index. But voters whose disks were rolled back,
// with no witness in reach, can elect a leader that lacks some. The member that has
// them cannot follow it, and its disk is then the only copy of acknowledged writes.

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/storage/store"
)

// position names an entry. Two logs that have it are the same up to there.
type position struct{ Index, Term uint64 }

// checkHistory returns a doubt if a message shows that its leader has another history.
func (n *Node) checkHistory(m *raftpb.Message) error {
	switch m.GetType() {
	case raftpb.MsgSnap:
		oldest := m.GetSnapshot().GetMetadata()
		return n.checkLeaderHas(position{oldest.GetIndex(), oldest.GetTerm()})
	case raftpb.MsgApp:
		last, commit := position{m.GetIndex(), m.GetLogTerm()}, n.raft.BasicStatus().GetCommit()
		for _, e := range m.GetEntries() {
			if e.GetIndex() > commit {
				break
			}
			last = position{e.GetIndex(), e.GetTerm()}
		}
		return n.checkLeaderHas(last)
	}
	return nil
}

// sharesHistory reports whether an answer to a poll may confirm a read from this file. It
// can come before any append. A leader's read index is that of an entry of its own term, unless
// a barrier holds it lower. Then the file is not past it, and the leader's later entries are committed here.
func (n *Node) sharesHistory(t testimony) bool {
	if t.Commit == 0 || n.checkLeaderHas(position{t.Commit, t.Term}) == nil {
		return true
	}
	term, err := n.Store.Log.Term(n.raft.BasicStatus().GetCommit())
	return err == nil && term == t.Term && n.Store.Applier.Applied() <= t.Commit
}

// checkLeaderHas compares an entry of the leader's with what is committed here.
func (n *Node) checkLeaderHas(theirs position) error {
	commit := n.raft.BasicStatus().GetCommit()
	if theirs.Index > commit || n.transfer.swapping {
		return nil
	}
	// Terms never fall along a log, so the oldest that is left bounds those that were trimmed.
	compared := max(theirs.Index, n.Store.FirstIndex()-1)
	own, err := n.Store.Log.Term(compared)
	if err == nil && (theirs.Term > own || theirs.Term < own && compared == theirs.Index) {
		return &store.Doubt{Keep: true, Reason: fmt.Sprintf("the leader's history differs at index %d from what this replica has committed: "+
			"other voters' disks were rolled back, and the cluster has lost acknowledged writes that this disk still holds", theirs.Index)}
	}
	return nil
}

package raftnode

// Raft takes for granted that a leader has every committed entry, and compares
// nothing below a follower's commit index. But voters whose disks were rolled back,
// with no witness in reach, can elect a leader that lacks some. The member that has
// them cannot follow it, and its disk is then the only copy of acknowledged writes.

import (
	"encoding/binary"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/storage/raftlog"
	"github.com/swapline/swapline/internal/storage/store"
)

// position names an entry. Two logs that have it are the same up to there.
type position struct{ Index, Term uint64 }

// checkHistory returns a doubt if a message shows that its leader has another history.
func (n *Node) checkHistory(m *raftpb.Message) error {
	switch m.GetType() {
	case raftpb.MsgSnap:
		for _, landmark := range landmarksOf(m) {
			if err := n.checkLeaderHas(position(landmark)); err != nil {
				return err
			}
		}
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

// addLandmarks lets an offer speak for the entries that the leader has trimmed. Earlier releases pass over them.
func (n *Node) addLandmarks(offer *raftpb.Message) {
	offer.Snapshot.Data, _ = binary.Append(nil, binary.BigEndian, n.Store.Landmarks()) // fixed-size fields cannot fail
}

// landmarksOf returns the committed entries that an offer names, the offered one last.
func landmarksOf(offer *raftpb.Message) []raftlog.Position {
	data, oldest := offer.GetSnapshot().GetData(), offer.GetSnapshot().GetMetadata()
	landmarks := make([]raftlog.Position, len(data)/binary.Size(raftlog.Position{}))
	_, _ = binary.Decode(data, binary.BigEndian, landmarks) // there is enough for each
	return append(landmarks, raftlog.Position{Index: oldest.GetIndex(), Term: oldest.GetTerm()})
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
	if n.transfer.swapping {
		return nil
	}
	// The nearest committed entry that the log still has bounds those before it, or after.
	compared := min(max(theirs.Index, n.Store.FirstIndex()-1), n.raft.BasicStatus().GetCommit())
	own, err := n.Store.Log.Term(compared)
	if err == nil && raftlog.Position(theirs).Contradicts(raftlog.Position{Index: compared, Term: own}) {
		return &store.Doubt{Keep: true, Reason: fmt.Sprintf("the leader's history differs at index %d from what this replica has committed: "+
			"other voters' disks were rolled back, and the cluster has lost acknowledged writes that this disk still holds", compared)}
	}
	return nil
}

package raftnode

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

// follow gives the node an entry 2 and then last, both from the leader of term 1.
func (r *rig) follow(last *raftpb.Entry, commit uint64) {
	m := entriesAfter(1, r.Store.Backend.Flushed().Term, 1, 1, commit)
	last.Index, last.Term = new(uint64(3)), new(uint64(1))
	m.Entries = append(m.Entries, last)
	r.hear(raftpb.MsgApp, 2, 1, m)
}

func TestEntriesThatLostAreNotCommittedDuringASwap(t *testing.T) {
	r := newRig(t)
	r.follow(&raftpb.Entry{Data: state.KeepAlives(nil)}, 1)
	r.hear(raftpb.MsgHeartbeat, 3, 2, &raftpb.Message{})
	r.showStaged(3, 2, 2, r.trio...)
	storetest.Equal(t, "raft's commit index", r.Status().Committed, 3)
	lost, err := r.Store.Log.Committed(2, searchBytes)
	must(t, err)
	storetest.Equal(t, "entries that pass for committed", len(lost), 0)
}

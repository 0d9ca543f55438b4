package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/state"
)

func (u upstream) LastWide() (index uint64) {
	for next, last := u.store.Applier.Applied()+1, u.store.LastIndex(); next <= last; {
		entries, _ := u.store.Log.Entries(next, last+1, backlogPiece) // raft reads them too, and reports a failure
		if len(entries) == 0 {
			break
		}
		for _, e := range entries {
			if next = e.GetIndex() + 1; e.GetType() == raftpb.EntryNormal && state.Command(e.GetData()).Wide() {
				index = e.GetIndex()
			}
		}
	}
	return index
}

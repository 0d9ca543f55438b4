package raftnode

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/node/store/storetest"
)

func TestAFileOvertakesOnlyEntriesThatAreKnownToBeCommitted(t *testing.T) {
	r := newRig(t)
	r.hear(raftpb.MsgApp, 2, 2, entriesAfter(1, 1, 2, 29, 1))
	r.sync()
	r.drive(func() { r.transfer.unasked, r.transfer.needs = true, 15 })
	r.showStaged(20, 2, 2, r.trio[:2]...)
	r.drive(func() {
		storetest.Equal(t, "the file waits", r.transfer.staged != nil, true)
		storetest.Equal(t, "commit index", r.raft.BasicStatus().GetCommit(), 1)
		storetest.Equal(t, "the log that peers hold", r.transfer.needsLogAfter(), 30)

		r.step(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(2)), To: &r.id, Term: new(uint64(2)), Commit: new(uint64(30))})
		r.transfer.steer(r.raft.BasicStatus())
		storetest.Equal(t, "voters before raft hears that anything is applied", r.raft.Status().Config.Voters.String(), "(1 2)")
	})
	r.await(func() bool { return r.raft.BasicStatus().Applied == 30 && !r.transfer.busy() })
	storetest.Equal(t, "applied, first and last", [...]uint64{r.Store.Applier.Applied(), r.Store.FirstIndex(), r.Store.LastIndex()}, [...]uint64{30, 2, 30})
}

func TestAnUnaskedFileIsDroppedOnceTheApplierHasCaughtUp(t *testing.T) {
	r := newRig(t)
	r.hear(raftpb.MsgApp, 2, 2, entriesAfter(1, 1, 2, 29, 15))
	r.await(func() bool { return r.raft.BasicStatus().Applied == 15 })
	r.drive(func() { r.transfer.unasked, r.transfer.needs = true, 15 })
	r.showStaged(20, 2, 2, r.trio...)
	r.drive(func() { storetest.Equal(t, "the log that peers hold", r.transfer.needsLogAfter(), 0) })
}

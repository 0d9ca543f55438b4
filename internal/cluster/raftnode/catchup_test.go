package raftnode

import (
	"context"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

// backlogEnd is the last index of a log of which the first half has left memory.
const backlogEnd = 61

// takeBacklog has member 2, in term 1, send the node entries that each fill an append of a catch-up.
func (r *rig) takeBacklog(commit uint64) {
	command, err := state.Internal(&pb.DeleteRangeRequest{Key: make([]byte, 1), RangeEnd: make([]byte, catchUpBytes*2/3)})
	must(r.t, err)
	m := entriesAfter(1, 1, 1, backlogEnd-1, commit)
	for _, e := range m.Entries {
		e.Data = command
	}
	r.hear(raftpb.MsgApp, 2, 1, m)
	r.sync()
}

// leadWithBacklog makes the node lead in term 2, and learn that member 3 has only the first entry.
func (r *rig) leadWithBacklog() {
	r.takeBacklog(backlogEnd)
	r.await(func() bool { return r.raft.BasicStatus().Applied == backlogEnd })
	r.stand()
	r.sync()
	r.hear(raftpb.MsgVoteResp, 2, 2, &raftpb.Message{})
	r.expectSent(3, raftpb.MsgApp, "term 2, index 61")
	r.hear(raftpb.MsgAppResp, 3, 2, &raftpb.Message{Index: new(uint64(backlogEnd)), Reject: new(true), RejectHint: new(uint64(1)), LogTerm: new(uint64(1))})
	r.hear(raftpb.MsgAppResp, 3, 2, &raftpb.Message{Index: new(uint64(1))})
}

// expectRefilled takes a catch-up's appends until it falls back to nudging, and returns the last index in them.
func (r *rig) expectRefilled(after uint64) uint64 {
	for m := <-r.refilled; len(m.GetEntries()) > 0 || m.GetIndex() > after; m = <-r.refilled {
		storetest.Equal(r.t, "the index that an append follows", m.GetIndex(), after)
		after += uint64(len(m.GetEntries()))
	}
	return after
}

func TestOldEntriesTravelApartAndWithinAWindow(t *testing.T) {
	r := newRig(t)
	r.leadWithBacklog()
	storetest.Equal(t, "refilled before any acknowledgement", r.expectRefilled(1), 1+catchUpWindow)
	r.links.sendMessage(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), To: new(uint64(3))})
	for m := <-r.heard[3]; m.GetType() != raftpb.MsgTimeoutNow; m = <-r.heard[3] {
		storetest.Equal(t, "entries on the link", len(m.GetEntries()), 0)
	}

	r.hear(raftpb.MsgAppResp, 3, 2, &raftpb.Message{Index: new(uint64(2))})
	m := <-r.refilled
	for len(m.GetEntries()) == 0 {
		m = <-r.refilled
	}
	storetest.Equal(t, "the entry that one acknowledgement frees", m.GetEntries()[0].GetIndex(), 2+catchUpWindow)

	r.hear(raftpb.MsgAppResp, 3, 2, &raftpb.Message{Index: new(uint64(backlogEnd - 1))})
	r.expectSent(3, raftpb.MsgApp, "term 2, index 60")
	r.drive(func() { storetest.Equal(t, "refills once raft can send", len(r.catchUps.running), 0) })
}

func TestADeposedLeaderRefillsNothing(t *testing.T) {
	r := newRig(t)
	r.leadWithBacklog()
	var f *catchUp
	r.drive(func() { f = r.catchUps.running[3] })
	r.hear(raftpb.MsgHeartbeat, 2, 3, &raftpb.Message{})
	storetest.Equal(t, "an append after the term has moved", len(r.catchUps.appendsOf(f, 1, nil)), 0)
}

func TestTheApplierReadsItsBacklogAhead(t *testing.T) {
	r := newRig(t)
	r.takeBacklog(backlogEnd)
	r.await(func() bool { return r.raft.BasicStatus().Applied == backlogEnd })

	r.drive(func() {
		r.backlog.handed = 1
		entries, err := r.storage.forApplier(2, backlogEnd)
		must(t, err)
		storetest.Equal(t, "entries read inside drive", len(entries), 1)
		r.backlog.tend()
	})
	r.await(func() bool { return r.backlog.page != nil })
	r.drive(func() {
		entries, err := r.storage.forApplier(3, 6)
		must(t, err)
		storetest.Equal(t, "entries read ahead, and the first", [...]uint64{uint64(len(entries)), entries[0].GetIndex()}, [...]uint64{3, 3})
	})
}

func TestABacklogIsReadWhileTheApplierIsBusy(t *testing.T) {
	r := newRig(t)
	stall := func() (resume func()) {
		ctx, resume := context.WithCancel(t.Context())
		r.Store.Applier.Enqueue(nil, func([]state.Member) { <-ctx.Done() })
		return resume
	}
	resume := stall()
	r.takeBacklog(backlogEnd) // whose first entries are handed over from memory
	r.drive(func() {
		pagePastThem := r.backlog.handed + backlogPageBytes/(catchUpBytes*2/3) + 2
		storetest.Equal(t, "over a page is on disk", r.Store.Log.OnDiskOnly(pagePastThem), true)
	})
	resumeAgain := stall()
	resume()
	r.await(func() bool { return !r.Store.Log.OnDiskOnly(r.backlog.handed + 1) })
	resumeAgain()
	r.await(func() bool { return r.raft.BasicStatus().Applied == backlogEnd })
}

// The catch-up's appends and raft's first ones overlap, and end at different entries.
func TestAnAppendThatStraddlesTheCommitIndexIsTaken(t *testing.T) {
	r := newRig(t)
	r.hear(raftpb.MsgApp, 2, 1, entriesAfter(1, 1, 1, 5, 6))
	r.hear(raftpb.MsgApp, 2, 1, entriesAfter(3, 1, 1, 7, 6))
	storetest.Equal(t, "last index", r.Store.LastIndex(), 10)
	r.hear(raftpb.MsgApp, 2, 1, entriesAfter(2, 1, 1, 4, 6))
	storetest.Equal(t, "last index after an append that has nothing new", r.Store.LastIndex(), 10)
}

package raftnode

import (
	"context"
	"errors"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/store/storetest"
)

// inheritChange has the node lead in term 3, with a change from term 2 at index 2 and its own first entry after that.
func (r *rig) inheritChange(commit uint64) {
	change, err := packMemberChange(state.ChangeMembers(state.Server, state.MemberChange{Kind: state.MemberPublish, ID: 1, Member: state.Member{Name: "one"}}))
	must(r.t, err)
	change.Index, change.Term = new(uint64(2)), new(uint64(2))
	r.hear(raftpb.MsgApp, 2, 2, &raftpb.Message{Index: new(uint64(1)), LogTerm: new(uint64(1)), Commit: &commit, Entries: []*raftpb.Entry{change}})
	r.await(func() bool { return r.raft.BasicStatus().Applied == commit })
	r.drive(func() { _ = r.raft.Campaign() })
	r.hear(raftpb.MsgPreVoteResp, 3, 3, &raftpb.Message{})
	r.sync()
	r.hear(raftpb.MsgVoteResp, 3, 3, &raftpb.Message{})
	r.sync()
}

// expectReportOnlyAfterAMarker commits the leader's first entry, and then the marker that must follow it.
func (r *rig) expectReportOnlyAfterAMarker() {
	r.hear(raftpb.MsgAppResp, 3, 3, &raftpb.Message{Index: new(uint64(3))})
	r.await(func() bool { return r.Store.Applier.Applied() == 3 })
	impatient, cancel := context.WithCancel(r.t.Context())
	cancel()
	if awaitMarker(impatient, r.Store, 3) == nil {
		r.t.Error("a leader's first entry passed for a marker")
	}
	storetest.Equal(r.t, "last index", r.Store.LastIndex(), 4)
	r.sync()
	r.hear(raftpb.MsgAppResp, 3, 3, &raftpb.Message{Index: new(uint64(4))})
	must(r.t, awaitMarker(r.t.Context(), r.Store, 2))
}

func TestAChangeThatALaterLeaderCommitsGetsAMarkerBeforeAnyWrite(t *testing.T) {
	r := newRig(t)
	r.inheritChange(1)
	if _, err := r.Propose(t.Context(), []state.Command{storetest.Put(1)}); !errors.Is(err, ErrNotLeader) {
		t.Errorf("a write that would pass for the marker gave %v", err)
	}
	r.expectReportOnlyAfterAMarker()
}

func TestAChangeWhoseMarkerWasLostWithItsLeaderGetsAnother(t *testing.T) {
	r := newRig(t)
	r.inheritChange(2)
	r.expectReportOnlyAfterAMarker()
}

func TestNoChangePassesForTheMarkerOfOneThatWasGivenUp(t *testing.T) {
	r := newRig(t)
	r.lead()
	change := func(ctx context.Context, kind state.MemberChangeKind, id uint64) error {
		_, err := r.ChangeMembers(ctx, state.ChangeMembers(state.Server, state.MemberChange{Kind: kind, ID: id}))
		return err
	}
	ctx, giveUp := context.WithCancel(t.Context())
	first := make(chan error)
	go func() { first <- change(ctx, state.MemberRemove, 3) }()
	r.await(func() bool { return r.Store.LastIndex() == 3 })
	r.acknowledge(3)
	r.await(func() bool { return r.Store.LastIndex() == 4 })
	giveUp()
	if err := <-first; !errors.Is(err, errUnknown) {
		t.Fatalf("the first change gave %v", err)
	}
	for _, kind := range []state.MemberChangeKind{state.MemberRemove, state.MemberPublish} {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		err := change(ctx, kind, 2)
		if cancel(); !errors.Is(err, ErrNotLeader) || r.Store.LastIndex() != 4 {
			t.Errorf("change %v gave %v, and the log ends at %d", kind, err, r.Store.LastIndex())
		}
	}
}

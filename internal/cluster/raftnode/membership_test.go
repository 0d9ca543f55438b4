package raftnode

import (
	"context"
	"errors"
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

func memberChange(kind state.MemberChangeKind, id uint64) state.Command {
	return state.ChangeMembers(state.Server, state.MemberChange{Kind: kind, ID: id})
}

// hearChange has member 2 send a change as entry 2 of term 2, with this commit index.
func (r *rig) hearChange(command state.Command, commit uint64) {
	change, err := packMemberChange(command)
	must(r.t, err)
	change.Index, change.Term = new(uint64(2)), new(uint64(2))
	r.hear(raftpb.MsgApp, 2, 2, &raftpb.Message{Index: new(uint64(1)), LogTerm: new(uint64(1)), Commit: &commit, Entries: []*raftpb.Entry{change}})
	r.await(func() bool { return r.raft.BasicStatus().Applied == commit })
}

// inheritChange has the node lead in term 3, with a change at index 2 and its own first entry after that.
func (r *rig) inheritChange(commit uint64) {
	must(r.t, r.Store.NoteVersion(compat.Third))
	r.hearChange(memberChange(state.MemberPublish, 1), commit)
	r.drive(func() {
		r.elections.chosenTerm = 3
		_ = r.raft.Campaign()
	})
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
	if r.Store.AwaitMarker(impatient, 3) == nil {
		r.t.Fatal("a leader's first entry passed for a marker")
	}
	storetest.Equal(r.t, "last index", r.Store.LastIndex(), 4)
	r.sync()
	r.hear(raftpb.MsgAppResp, 3, 3, &raftpb.Message{Index: new(uint64(4))})
	must(r.t, r.Store.AwaitMarker(r.t.Context(), 2))
}

// Promises: member-5.
func TestAChangeThatALaterLeaderCommitsGetsAMarkerBeforeAnyWrite(t *testing.T) {
	r := newRig(t)
	r.inheritChange(1)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := r.Propose(ctx, []state.Command{storetest.Put(1)}); !errors.Is(err, ErrNotLeader) {
		t.Fatalf("a write that would pass for the marker gave %v", err)
	}
	r.expectReportOnlyAfterAMarker()
}

func TestAChangeWhoseMarkerWasLostWithItsLeaderGetsAnother(t *testing.T) {
	r := newRig(t)
	r.inheritChange(2)
	r.expectReportOnlyAfterAMarker()
}

// beginRemoval has the leader remove a voter, and returns once the first marker, entry 3, is committed.
func (r *rig) beginRemoval(ctx context.Context, id uint64) <-chan error {
	r.lead()
	outcome := make(chan error, 1)
	go func() {
		_, err := r.ChangeMembers(ctx, memberChange(state.MemberRemove, id))
		outcome <- err
	}()
	r.await(func() bool { return r.Store.LastIndex() == 3 })
	r.acknowledge(3)
	return outcome
}

func TestNoChangePassesForTheMarkerOfOneThatWasGivenUp(t *testing.T) {
	r := newRig(t)
	ctx, giveUp := context.WithCancel(t.Context())
	first := r.beginRemoval(ctx, 3)
	r.await(func() bool { return r.Store.LastIndex() == 4 })
	giveUp()
	storetest.Equal(t, "the first change's outcome", <-first, errUnknown)
	for _, kind := range []state.MemberChangeKind{state.MemberRemove, state.MemberPublish} {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		_, err := r.ChangeMembers(ctx, memberChange(kind, 2))
		if cancel(); !errors.Is(err, ErrNotLeader) || r.Store.LastIndex() != 4 {
			t.Errorf("change %v gave %v, and the log ends at %d", kind, err, r.Store.LastIndex())
		}
	}
}

// Promises: member-5.
func TestAMarkerThatAFailedHandOverDroppedIsAppendedAfterIt(t *testing.T) {
	r := newRig(t)
	outcome := r.beginRemoval(t.Context(), 3)
	r.await(func() bool { return r.Store.LastIndex() == 4 })
	r.drive(func() { r.raft.TransferLeader(2) })
	r.acknowledge(4)
	storetest.Equal(t, "last index during the hand-over", r.Store.LastIndex(), 4)
	r.await(func() bool {
		r.step(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: new(uint64(2)), To: &r.id, Term: new(uint64(2))})
		r.raft.Tick()
		return r.raft.BasicStatus().LeadTransferee == raft.None
	})
	r.drive(r.ticker.upkeep)
	if last := r.Store.LastIndex(); last != 5 {
		t.Fatalf("after the hand-over the log ends at %d, with no marker", last)
	}
	r.acknowledge(5)
	must(t, <-outcome)
}

func TestALeaderLeavesItsOwnRemovalToItsSuccessor(t *testing.T) {
	r := newRig(t)
	outcome := r.beginRemoval(t.Context(), 1)
	var successor uint64
	r.await(func() bool {
		successor = r.raft.BasicStatus().LeadTransferee
		return successor != raft.None || r.Store.LastIndex() > 3
	})
	if successor == raft.None {
		t.Fatal("it proposed its own removal")
	}
	r.hear(raftpb.MsgHeartbeat, successor, 3, &raftpb.Message{})
	storetest.Equal(t, "outcome", <-outcome, ErrNotLeader)
}

package raftnode

import (
	"context"
	"errors"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

func TestAFollowerAppliesBeforeItsSyncAndAcknowledgesAfter(t *testing.T) {
	r := newRig(t)
	r.hear(raftpb.MsgApp, 2, 2, entriesAfter(1, 1, 2, 2, 3))
	r.hear(raftpb.MsgApp, 2, 2, entriesAfter(3, 2, 2, 1, 3))
	r.await(func() bool { return r.Store.Applier.Applied() == 3 })
	r.expectSent(2, raftpb.MsgAppResp)
	r.sync()
	r.expectSent(2, raftpb.MsgAppResp, "term 2, index 4")
}

func TestNoVoteIsAskedForOrGivenBeforeItsSync(t *testing.T) {
	r := newRig(t)
	r.stand()
	r.expectSent(2, raftpb.MsgVote)
	r.sync()
	r.expectSent(2, raftpb.MsgVote, "term 2, index 1")

	r.hear(raftpb.MsgVote, 3, 3, &raftpb.Message{Index: new(uint64(1)), LogTerm: new(uint64(1))})
	r.expectSent(3, raftpb.MsgVoteResp)
	r.sync()
	r.expectSent(3, raftpb.MsgVoteResp, "term 3, index 0")
}

func TestALeaderDoesNotCountItsOwnUnsyncedLog(t *testing.T) {
	r := newRig(t)
	r.lead()
	outcome := r.write()
	r.hear(raftpb.MsgAppResp, 2, 2, &raftpb.Message{Index: new(uint64(3))})
	storetest.Equal(t, "committed with one synced copy", r.Status().Committed, 2)
	r.sync()
	must(t, <-outcome)
}

// The leader sends an empty append for each heartbeat that is answered, and so for each read round.
func TestAStalledDiskHoldsFewMessages(t *testing.T) {
	r := newRig(t)
	r.hear(raftpb.MsgApp, 2, 2, entriesAfter(1, 1, 2, 2, 1))
	for range 1000 {
		r.hear(raftpb.MsgApp, 2, 2, entriesAfter(2, 2, 2, 0, 1))
		r.hear(raftpb.MsgApp, 2, 2, entriesAfter(9, 2, 2, 0, 1))
	}
	r.drive(func() {
		if len(r.writer.held) > 10 {
			t.Errorf("%d messages wait for the disk", len(r.writer.held))
		}
	})
	r.sync()
	r.expectSent(2, raftpb.MsgAppResp, "term 2, index 3")
}

func TestANodeInDoubtTakesNoFurtherPart(t *testing.T) {
	r := newRig(t)
	r.hear(raftpb.MsgHeartbeat, 2, 2, &raftpb.Message{Commit: new(uint64(9))})
	if cause := context.Cause(r.ctx); !store.Doubted(cause) {
		t.Fatalf("a heartbeat past the log's end gave %v, want doubt", cause)
	}
	r.hear(raftpb.MsgVote, 3, 3, &raftpb.Message{Index: new(uint64(1)), LogTerm: new(uint64(1))})
	storetest.Equal(t, "vote", r.Store.Log.HardState().GetVote(), 0)
}

func TestADeposedLeadersWritesEndAsTheLogDecides(t *testing.T) {
	r := newRig(t)
	r.lead()
	kept, overwritten, pastTheEnd := r.write(), r.write(), r.write()
	r.hear(raftpb.MsgApp, 3, 3, entriesAfter(3, 2, 3, 1, 4))
	must(t, <-kept)
	for _, outcome := range []<-chan error{overwritten, pastTheEnd} {
		if err := <-outcome; !errors.Is(err, ErrNotLeader) {
			t.Errorf("a write that can never commit gave %v, want a definite refusal", err)
		}
	}
}

func TestADeposedLeaderConfirmsNoRead(t *testing.T) {
	r := newRig(t)
	r.lead()
	outcome := make(chan error)
	go func() {
		_, err := r.ReadIndex(t.Context())
		outcome <- err
	}()
	r.awaitQuestion()
	r.hear(raftpb.MsgHeartbeat, 3, 3, &raftpb.Message{})
	storetest.Equal(t, "outcome", <-outcome, ErrNotLeader)
}

func TestAPollThatIsConfirmedWhenItsTimeIsUpGivesItsIndex(t *testing.T) {
	r := newRig(t)
	late, cancel := context.WithCancel(t.Context())
	cancel()
	for range 100 {
		confirmed := make(chan uint64, 1)
		confirmed <- 7
		index, err := r.awaitPoll(late, 1, confirmed, time.Hour)
		must(t, err)
		storetest.Equal(t, "index", index, 7)
	}
}

func TestASwapIsAcknowledgedOnlyOnceItIsDurableAndPublished(t *testing.T) {
	r := newRig(t)
	r.hear(raftpb.MsgApp, 2, 2, entriesAfter(1, 1, 2, 3, 1)) // entries that will lose
	r.hear(raftpb.MsgHeartbeat, 3, 3, &raftpb.Message{})
	r.showStaged(20, 3, 3, r.trio...)
	for range 1000 {
		r.hear(raftpb.MsgApp, 3, 3, entriesAfter(20, 3, 3, 1, 21))
	}
	r.drive(func() {
		if len(r.deferred) > 10 {
			t.Errorf("%d appends wait for the swap", len(r.deferred))
		}
	})
	r.expectSent(3, raftpb.MsgAppResp)
	storetest.Equal(t, "commit index beside the old log", r.Store.Log.HardState().GetCommit(), 1)

	r.sync()
	storetest.Equal(t, "applied", r.Store.Applier.Applied(), 20)
	r.expectSent(3, raftpb.MsgAppResp, "term 3, index 20")
	r.hear(raftpb.MsgApp, 3, 3, entriesAfter(20, 3, 3, 1, 21))
	r.await(func() bool { return r.Store.Applier.Applied() == 21 })
}

func TestAVoteDuringASwapWaitsForItsOwnSync(t *testing.T) {
	r := newRig(t)
	r.hear(raftpb.MsgHeartbeat, 2, 2, &raftpb.Message{})
	r.showStaged(20, 2, 2, r.trio...)
	r.drive(func() { r.elections.peerHungUp(2) })
	r.hear(raftpb.MsgVote, 3, 3, &raftpb.Message{Index: new(uint64(20)), LogTerm: new(uint64(2))})
	r.sync()
	r.expectSent(3, raftpb.MsgVoteResp)
	r.sync()
	r.expectSent(3, raftpb.MsgVoteResp, "term 3, index 0")
}

func TestAFileIsNotShownToALeaderOlderThanItsDonor(t *testing.T) {
	r := newRig(t)
	r.hear(raftpb.MsgHeartbeat, 2, 2, &raftpb.Message{})
	r.showStaged(20, 2, 3, r.trio...)
	r.sync()
	r.expectSent(2, raftpb.MsgAppResp)
	r.hear(raftpb.MsgHeartbeat, 3, 3, &raftpb.Message{})
	r.drive(func() { r.transfer.steer(r.raft.BasicStatus()) })
	r.sync()
	r.expectSent(3, raftpb.MsgAppResp, "term 3, index 20")
}

func TestAFileOverrulesWhatWasKnownOfMembersBeforeIt(t *testing.T) {
	r := newRig(t)
	passing := r.play(4) // it joins and leaves while this node is behind
	r.links.introduce(peer.Sighting{Member: passing.ID, Since: 10, PeerURLs: passing.PeerURLs})
	r.hear(raftpb.MsgHeartbeat, 2, 2, &raftpb.Message{})
	r.showStaged(20, 2, 2, r.trio[:2]...)
	r.drive(func() {
		r.reconfigure(append(r.trio, state.Member{ID: 5}), 5) // the applier reports late
		storetest.Equal(t, "voters", r.raft.Status().Config.Voters.String(), "(1 2)")
	})
	for _, gone := range []uint64{3, passing.ID} {
		storetest.Equal(t, "link to a former member", r.links.get(gone), nil)
	}
}

// The leader's answer to a poll would wait behind megabytes of entries.
func TestAFollowerThatIsBeingFedLeavesItsPollToTheLeader(t *testing.T) {
	r := newRig(t)
	r.hear(raftpb.MsgApp, 2, 2, entriesAfter(1, 1, 2, 2, 3))
	r.reporter.hear(3, report{Applied: 9})
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	_, err := r.ReadIndex(ctx)
	storetest.Equal(t, "outcome", err, ErrAskLeader)
}

func TestNewsOfACommitIsAcknowledgedOnlyIfRepeated(t *testing.T) {
	r := newRig(t)
	r.hear(raftpb.MsgApp, 2, 2, entriesAfter(1, 1, 2, 2, 1))
	r.sync()
	r.expectSent(2, raftpb.MsgAppResp, "term 2, index 3")
	r.hear(raftpb.MsgApp, 2, 2, entriesAfter(3, 2, 2, 0, 9))
	storetest.Equal(t, "committed", r.Status().Committed, 3)
	r.expectSent(2, raftpb.MsgAppResp)
	r.hear(raftpb.MsgApp, 2, 2, entriesAfter(3, 2, 2, 0, 10))
	r.expectSent(2, raftpb.MsgAppResp, "term 2, index 3")
}

func TestEachFollowerGetsTheEntriesMeantForIt(t *testing.T) {
	r := newRig(t)
	entries := entriesAfter(1, 1, 2, 3, 1).Entries
	for _, sent := range [][]*raftpb.Entry{entries, entries, entries[1:], entries[1:2], nil} {
		m := &raftpb.Message{Type: raftpb.MsgApp.Enum(), To: new(uint64(2)), Entries: sent}
		r.drive(func() { r.send(m) })
		got := <-r.heard[2]
		for got.GetType() != raftpb.MsgApp { // the node may have stood for election
			got = <-r.heard[2]
		}
		if !proto.Equal(got, m) {
			t.Errorf("sent %v, got %v", m, got)
		}
	}
}

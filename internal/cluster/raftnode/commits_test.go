package raftnode

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

// Promises: disk-17.
func TestAMemberWithNoLeaderLearnsOfACommittedChangeFromAnyPeer(t *testing.T) {
	r := newRig(t)
	r.hearChange(memberChange(state.MemberRemove, 2), 1)
	r.sync()
	r.expectSent(2, raftpb.MsgAppResp, "term 2, index 2")
	r.drive(func() { _ = r.raft.ForgetLeader() })

	r.reporter.hear(3, report{Committed: position{3, 3}, Term: 3})
	storetest.Equal(t, "committed on the word of a log that may differ", r.Status().Committed, 1)
	r.reporter.hear(2, report{Committed: position{3, 2}, Term: 4})
	r.await(func() bool { return len(r.voters) == 2 })
	r.drive(func() {
		storetest.Equal(t, "leader", r.raft.BasicStatus().Lead, raft.None)
		storetest.Equal(t, "term", r.raft.BasicStatus().GetTerm(), 4)
		storetest.Equal(t, "acknowledgements", len(r.writer.held), 0)
	})
}

func TestARemovedMemberStaysAndReportsItsRemoval(t *testing.T) {
	r := newRig(t)
	r.hearChange(memberChange(state.MemberRemove, 1), 2)
	select {
	case <-r.ctx.Done():
		t.Fatal("it stopped before any peer had saved its removal")
	case <-time.After(1500 * time.Millisecond):
	}
	r.drive(func() { storetest.Equal(t, "reported", r.reporter.report().Committed, position{2, 2}) })
}

func TestAMemberIsToldOfItsRemovalOnlyOnceAMajorityHasSavedThat(t *testing.T) {
	r := newRig(t)
	close(r.joined)
	listener, err := r.Network.Listen("http://127.0.0.1:0")
	must(t, err)
	go func() { _ = r.Network.Serve(t.Context(), listener) }()
	removed := newNetwork(t, 3)
	greet := func() greetingReply {
		conn, err := removed.Dial(t.Context(), peer.Address{URL: "http://" + listener.Addr().String()}, peer.Raft)
		must(t, err)
		defer conn.Close()
		must(t, peer.WriteJSON(conn, greeting{Since: 1}))
		answer, _ := peer.ReadJSON[greetingReply](conn)
		return answer
	}
	r.hearChange(memberChange(state.MemberRemove, 3), 2)
	storetest.Equal(t, "verdict before the sync", greet(), "")
	r.sync()
	storetest.Equal(t, "verdict before the next entry is committed", greet(), "")
	r.hear(raftpb.MsgApp, 2, 2, entriesAfter(r.Store.LastIndex(), 2, 2, 1, r.Store.LastIndex()+1))
	must(t, r.Store.Applier.Await(t.Context(), r.Store.LastIndex()))
	storetest.Equal(t, "verdict after it", greet(), replyRemoved)
}

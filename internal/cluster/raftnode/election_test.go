package raftnode

import (
	"context"
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/witness"
	"github.com/swapline/swapline/internal/node/store/storetest"
)

// timeOut ticks for longer than any election timeout, and returns the node's role then.
func (r *rig) timeOut() (role raft.StateType) {
	r.drive(func() {
		clear(r.lastHeard)
		for range 3 * r.ElectionTimeout / r.HeartbeatInterval {
			r.ticker.tickClocks()
		}
		role = r.raft.BasicStatus().RaftState
	})
	return role
}

// fallBehindWith leaves a frame from a peer unhandled.
func (r *rig) fallBehindWith(id uint64) {
	in := new(inlet)
	in.handling.Store(true)
	r.inlets.newest.Store(id, in)
}

func TestAFollowerThatIsBehindWithItsLeadersMessagesDoesNotCampaign(t *testing.T) {
	r := newRig(t)
	r.hear(raftpb.MsgHeartbeat, 2, 2, &raftpb.Message{})
	r.expectSent(2, raftpb.MsgHeartbeatResp, "term 2, index 0")
	r.fallBehindWith(2)
	r.drive(func() { clear(r.lastHeard); r.ticker.tickClocks() })
	r.expectSent(2, raftpb.MsgHeartbeatResp, "term 2, index 0")
	storetest.Equal(t, "role while behind with the leader", r.timeOut(), raft.StateFollower)

	r.inlets.newest.Clear()
	r.fallBehindWith(3)
	storetest.Equal(t, "role once the leader is silent", r.timeOut(), raft.StatePreCandidate)
}

func TestALeaderThatIsBehindWithItsFollowersMessagesStays(t *testing.T) {
	r := newRig(t)
	r.lead()
	r.fallBehindWith(2)
	storetest.Equal(t, "role while behind with a follower", r.timeOut(), raft.StateLeader)
	r.inlets.newest.Clear()
	storetest.Equal(t, "leads once all are silent", r.timeOut() == raft.StateLeader, false)
}

// The rig's election timeout is ten minutes.
func TestASplitVoteIsTriedAgainWithoutWaitingForTheTimeout(t *testing.T) {
	r := newRig(t)
	r.stand()
	r.sync()
	r.hear(raftpb.MsgVoteResp, 2, 2, &raftpb.Message{Reject: new(true)})
	r.await(func() bool {
		status := r.raft.BasicStatus()
		return status.GetTerm() == 2 && status.RaftState == raft.StatePreCandidate
	})
}

func TestASplitVoteAfterAStartInALateTermIsTriedAgainToo(t *testing.T) {
	const term = 10
	r := newRig(t)
	r.hear(raftpb.MsgVoteResp, 2, term, &raftpb.Message{Reject: new(true)})
	r.drive(r.elections.start)
	r.hear(raftpb.MsgVoteResp, 2, term+1, &raftpb.Message{Reject: new(true)})
	r.sync()
	r.await(func() bool { return r.raft.BasicStatus().RaftState == raft.StatePreCandidate })
}

func TestAVoterThatStartsFirstKeepsStandingForOthersThatStartLater(t *testing.T) {
	r := newRig(t)
	for stood, late := 0, time.After(20*time.Second); stood <= campaignRounds; {
		select {
		case m := <-r.heard[2]:
			if m.GetType() == raftpb.MsgPreVote {
				stood++
			}
		case <-late:
			t.Fatalf("it stood %d times", stood)
		}
	}
}

// link opens a link to the node as a member would, and returns what closes it and waits for the node to notice.
func (r *rig) link(from uint64, hello greeting) (hangUp func()) {
	network, served := newNetwork(r.t, r.id), make(chan struct{})
	network.Handle(peer.Raft, func(ctx context.Context, conn *peer.Conn) {
		defer close(served)
		r.inlets.serve(ctx, conn)
	})
	listener, err := network.Listen("http://127.0.0.1:0")
	must(r.t, err)
	go func() { _ = network.Serve(r.t.Context(), listener) }()
	before := r.inlet(from)
	conn, err := newNetwork(r.t, from).Dial(r.t.Context(), peer.Address{URL: "http://" + listener.Addr().String()}, peer.Raft)
	must(r.t, err)
	must(r.t, peer.WriteJSON(conn, hello))
	_, err = peer.ReadJSON[greetingReply](conn)
	must(r.t, err)
	r.await(func() bool { return hello.CatchUp || r.inlet(from) != before })
	return func() {
		_ = conn.Close()
		<-served
	}
}

func TestOnlyTheEndOfItsNewestLinkSaysThatTheLeaderIsGone(t *testing.T) {
	r := newRig(t)
	close(r.joined)
	r.hear(raftpb.MsgHeartbeat, 2, 2, &raftpb.Message{})
	leader := func() uint64 { way, _ := r.Routes.Get(); return way.Leader }
	endOld, endNew, endRefill := r.link(2, greeting{}), r.link(2, greeting{}), r.link(2, greeting{CatchUp: true})
	endOld()
	storetest.Equal(t, "leader after the old link", leader(), 2)
	endRefill()
	storetest.Equal(t, "leader after a refill", leader(), 2)
	endNew()
	storetest.Equal(t, "leader after the newest link", leader(), raft.None)
}

func TestALinkFromTheLeadersNextRunSaysThatItLeadsNoMore(t *testing.T) {
	r := newRig(t)
	close(r.joined)
	defer r.link(2, greeting{CounterReport: witness.CounterReport{Boot: 1}})()
	r.hear(raftpb.MsgHeartbeat, 2, 2, &raftpb.Message{})
	defer r.link(2, greeting{CounterReport: witness.CounterReport{Boot: 2}})()
	r.await(func() bool { return r.raft.BasicStatus().RaftState == raft.StatePreCandidate })
}

// The rig's election timeout is ten minutes.
func TestAnElectionWhoseVotesAreLostWithALinkIsTriedAgainSoon(t *testing.T) {
	r := newRig(t)
	close(r.joined)
	hangUp := r.link(2, greeting{})
	r.stand()
	r.sync()
	hangUp()
	r.await(func() bool {
		status := r.raft.BasicStatus()
		return status.GetTerm() == 2 && status.RaftState == raft.StatePreCandidate
	})
}

func TestALeaderThatStandsAgainLeadsNoMore(t *testing.T) {
	r := newRig(t)
	leader := func() uint64 { way, _ := r.Routes.Get(); return way.Leader }
	r.hear(raftpb.MsgHeartbeat, 2, 2, &raftpb.Message{})
	r.hear(raftpb.MsgPreVote, 3, 3, &raftpb.Message{})
	storetest.Equal(t, "leader after another has stood", leader(), 2)
	r.hear(raftpb.MsgPreVote, 2, 2, &raftpb.Message{})
	storetest.Equal(t, "leader after a late request for its own term", leader(), 2)
	r.hear(raftpb.MsgPreVote, 2, 3, &raftpb.Message{})
	storetest.Equal(t, "leader after it has stood again", leader(), raft.None)
}

package raftnode

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/node/store/storetest"
)

func TestAPollWaitsNeitherForRaftsLockNorAmongItsMessages(t *testing.T) {
	r := newRig(t)
	r.lead()
	// Member 2 has opened a link to the node, and answers at the end of the node's own link.
	listener, err := r.Network.Listen("http://127.0.0.1:0")
	must(t, err)
	close(r.joined)
	go func() { _ = r.Network.Serve(t.Context(), listener) }()
	conn, err := newNetwork(t, 2).Dial(t.Context(), peer.Address{URL: "http://" + listener.Addr().String()}, peer.Raft)
	must(t, err)
	defer conn.Close()
	must(t, peer.WriteJSON(conn, greeting{PollsBack: true}))
	r.await(func() bool { return r.inlet(2) != nil })

	r.mu.Lock()
	defer r.mu.Unlock()
	outcome := make(chan uint64, 1)
	go func() {
		index, _ := r.ReadIndex(t.Context())
		outcome <- index
	}()
	must(t, conn.SetReadDeadline(time.Now().Add(20*time.Second)))
	var frame []byte
	for kindOf(frame) != frameQuestion {
		frame, err = conn.ReadFrame()
		must(t, err)
	}
	asked, err := decodeQuestion(frame[1:])
	must(t, err)
	must(t, r.links.hearBack(t.Context(), r.links.get(2), pollReply{question: asked, Term: 2}.frame()))
	storetest.Equal(t, "read index", <-outcome, 2)
}

func TestPollsKnowOfACommitBeforeAFollowerIsToldOfIt(t *testing.T) {
	r := newRig(t)
	r.lead()
	r.write()
	r.sync()
	r.drive(func() {
		r.receive(&raftpb.Message{
			Type: raftpb.MsgAppResp.Enum(), From: new(uint64(2)), To: &r.id, Term: new(uint64(2)), Index: new(uint64(3)),
		})
		told := r.reporter.report().Committed.Index
		reply, _ := r.polls.reply(question{})
		storetest.Equal(t, "commit index in a report", told, 3)
		storetest.Equal(t, "commit index in an answer", reply.Commit, 3)
	})
}

func TestAPollNeedsAFreshClaimAndAFreshMajorityAtItsTerm(t *testing.T) {
	const self, leader, number, term, commit = 1, 2, 10, 5, 99
	voters := []uint64{1, 2, 3, 4, 5}
	claim := func(number uint64, voters []uint64) pollReply {
		return pollReply{question: question{Number: number}, Term: term, Commit: commit, voters: voters}
	}
	says := func(number, term uint64) pollReply { return pollReply{question: question{Number: number}, Term: term} }

	for name, c := range map[string]struct {
		heard   map[uint64]pollReply
		ownTerm uint64
		proven  bool
	}{
		"the leader, one more and itself":     {map[uint64]pollReply{leader: claim(number, voters), 3: says(number, term)}, term, true},
		"answers to later questions count":    {map[uint64]pollReply{leader: claim(number+2, voters), 3: says(number+1, term)}, term, true},
		"a voter at an earlier term counts":   {map[uint64]pollReply{leader: claim(number, voters), 3: says(number, term-1)}, term, true},
		"the leader and itself are too few":   {map[uint64]pollReply{leader: claim(number, voters)}, term, false},
		"a voter has moved to a later term":   {map[uint64]pollReply{leader: claim(number, voters), 3: says(number, term+1)}, term, false},
		"it has moved to a later term itself": {map[uint64]pollReply{leader: claim(number, voters), 3: says(number, term)}, term + 1, false},
		"a voter answered before the read":    {map[uint64]pollReply{leader: claim(number, voters), 3: says(number-1, term)}, term, false},
		"the leader answered before the read": {map[uint64]pollReply{leader: claim(number-1, voters), 3: says(number, term), 4: says(number, term)}, term, false},
		"the leader has not committed yet":    {map[uint64]pollReply{leader: says(number, term), 3: says(number, term), 4: says(number, term)}, term, false},
		"a stranger is no voter":              {map[uint64]pollReply{leader: claim(number, voters), 6: says(number, term)}, term, false},
		"as a learner it does not count":      {map[uint64]pollReply{leader: claim(number, []uint64{2, 3, 4}), 5: says(number, term)}, term, false},
	} {
		p := &polls{heard: c.heard}
		if index, proven := p.decide(number, leader, self, c.ownTerm); proven != c.proven || proven && index != commit {
			t.Errorf("%s: got index %d, proven %v; want proven %v", name, index, proven, c.proven)
		}
	}
}

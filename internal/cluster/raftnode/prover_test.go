package raftnode

import (
	"math"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/cluster/proof"
	"github.com/swapline/swapline/internal/state"
)

func (r *rig) expectState(want raft.StateType) {
	r.t.Helper()
	var got raft.StateType
	if r.drive(func() { got = r.raft.BasicStatus().RaftState }); got != want {
		r.t.Fatalf("the node is in %v, want %v", got, want)
	}
}

func (r *rig) counter() proof.Reading { return r.Counter.Read(r.prover.key) }

// A hand-over has no pre-vote, so the rule must hold for the vote itself.
func TestAnUnprovenGrantMakesNoMajorityInAHandOver(t *testing.T) {
	r := newRig(t)
	r.hear(raftpb.MsgTimeoutNow, 3, 1, &raftpb.Message{})
	r.sync()
	term := r.Store.Log.HardState().GetTerm()
	r.hear(raftpb.MsgVoteResp, 2, term, &raftpb.Message{RejectHint: new(hintUnproven)})
	r.expectState(raft.StateCandidate)
	r.hear(raftpb.MsgVoteResp, 3, term, &raftpb.Message{RejectHint: new(hintUnproven)})
	r.expectState(raft.StateLeader)
}

func TestAnUnprovenCandidateNeedsEveryVoterOfThree(t *testing.T) {
	r := startRig(t, false)
	r.winPreVote()
	r.expectState(raft.StatePreCandidate)
	r.hear(raftpb.MsgPreVoteResp, 3, 2, &raftpb.Message{})
	r.sync()
	term := r.Store.Log.HardState().GetTerm()
	r.hear(raftpb.MsgVoteResp, 2, term, &raftpb.Message{})
	if r.expectState(raft.StateCandidate); r.counter().Exact {
		t.Fatal("an unproven disk has a counter")
	}
	r.hear(raftpb.MsgVoteResp, 3, term, &raftpb.Message{})
	r.expectState(raft.StateLeader)
	if r.sync(); !r.counter().Proves(r.Store.Log.Counter()) {
		t.Error("the winner has no counter")
	}
}

// The first voter may since have been reverted, and have heard from the second that nobody was standing.
func TestABareMajorityOfFiveElectsOnlyIfItsFirstVoteStillStands(t *testing.T) {
	r := newRig(t)
	r.drive(func() { r.reconfigure(append(r.trio, state.Member{ID: 4}, state.Member{ID: 5}), r.membersIndex+1) })
	r.hear(raftpb.MsgTimeoutNow, 4, 1, &raftpb.Message{})
	r.sync()
	term := r.Store.Log.HardState().GetTerm()
	answer := func() {
		r.drive(func() { r.inquiry.hear(2, pollReply{question: question{r.inquiry.boot, r.inquiry.last}, Term: term}) })
	}
	r.hear(raftpb.MsgVoteResp, 2, term, &raftpb.Message{})
	answer()
	r.hear(raftpb.MsgVoteResp, 3, term, &raftpb.Message{})
	r.expectState(raft.StateCandidate)
	answer()
	r.expectState(raft.StateLeader)
}

// The learner may have been promoted, and have saved writes with the unproven voter alone.
func TestUnprovenVotersWaitForALearnerWhosePromotionMayHaveCommitted(t *testing.T) {
	r := newRig(t)
	r.trio[2].Learner = true
	change := entriesAfter(1, 1, 2, 1, 1)
	change.Entries[0].Type = raftpb.EntryConfChange.Enum()
	r.drive(func() { r.members, r.voters = r.trio, []uint64{1, 2} })
	expect := func(when string, want bool) {
		t.Helper()
		r.drive(func() {
			if r.suffices(func(id uint64) proof.Voice { return voiceOf(id == 2) }) != want {
				t.Errorf("%s, both voters suffice: %v", when, !want)
			}
		})
	}
	expect("with no change", true)
	r.hear(raftpb.MsgApp, 2, 2, change)
	expect("with the learner absent", false)
	r.inlets.newest.Store(uint64(3), new(inlet))
	defer r.inlets.newest.Delete(uint64(3))
	r.peers.record(3, report{Committed: position{2, 2}})
	expect("if the learner knows of the commit", false)
	r.peers.record(3, report{Committed: position{1, 1}})
	expect("if the learner knows of none", false) // nor has the other voter said so
	r.inlets.newest.Store(uint64(2), new(inlet))
	defer r.inlets.newest.Delete(uint64(2))
	r.peers.record(2, report{})
	expect("if nobody knows of one", true)
}

func TestACandidateThatHasForgottenATermGetsNoSecondVoteInIt(t *testing.T) {
	r := newRig(t)
	for range 2 {
		r.hear(raftpb.MsgVote, 2, 2, entriesAfter(1, 1, 0, 0, 0))
		r.sync()
	}
	r.expectSent(2, raftpb.MsgVoteResp, "term 2, index 0")
}

func TestAnUnprovenVoterHelpsOnlyAConfirmedLeaderAndIsProvenByAllOfItsLog(t *testing.T) {
	r := startRig(t, false)
	polledTerm := func() uint64 {
		reply, _ := r.polls.reply(question{})
		return reply.Term
	}
	r.prover.hear(2, report{Term: 2, Last: 4})
	r.hear(raftpb.MsgApp, 2, 2, entriesAfter(1, 1, 2, 1, 1))
	r.drive(func() {
		r.inquiry.hear(2, pollReply{question: question{Boot: r.inquiry.boot}, Term: 2, voters: r.voters})
	})
	r.sync()
	if r.expectSent(2, raftpb.MsgAppResp); polledTerm() != math.MaxUint64 {
		t.Error("it would confirm a read before it has heard the third voter")
	}

	r.prover.hear(3, report{Term: 2})
	r.drive(func() { r.prover.trace.told[2] = true })
	if polledTerm() != math.MaxUint64 {
		t.Error("it would confirm a read before the third voter knows of this run")
	}
	r.drive(func() { r.prover.trace.told[3] = true })
	r.hear(raftpb.MsgApp, 2, 2, entriesAfter(2, 2, 2, 1, 3))
	r.sync()
	if r.expectSent(2, raftpb.MsgAppResp, "term 2, index 3"); polledTerm() != 2 || r.prover.proven.Load() {
		t.Error("at the commit index it must count for reads, and not yet be proven")
	}

	r.hear(raftpb.MsgApp, 2, 2, entriesAfter(3, 2, 2, 1, 3))
	if !r.prover.proven.Load() || r.counter().Exact {
		t.Error("with the leader's last entry it must be proven, and have no counter before the sync")
	}
	if r.sync(); r.counter().Value != r.Store.Log.Counter() || !r.counter().Exact {
		t.Errorf("the counter is %+v", r.counter())
	}
}

func TestAnIdleRunLeavesTheCounterOfAnotherMachineBehind(t *testing.T) {
	r := startRig(t, false)
	home := proof.Reading{Value: r.Store.Log.Counter(), Exact: true}
	r.hear(raftpb.MsgHeartbeat, 2, 2, &raftpb.Message{})
	r.sync()
	r.prover.hear(2, report{Term: 1})
	if r.sync(); home.Proves(r.Store.Log.Counter()) {
		t.Error("a counter from before this run still proves the disk")
	}
	r.drive(func() {
		if r.reporter.sent.Counter != r.Store.Log.Counter() {
			t.Error("the peers have not been told")
		}
	})
}

// It stood just as another won, and that one's followers ignore it. Only its term can end that leader's.
func TestAnUnprovenVoterTellsAnEarlierLeaderOfItsTerm(t *testing.T) {
	r := startRig(t, false)
	r.hear(raftpb.MsgVote, 3, 3, &raftpb.Message{RejectHint: new(hintWeighsGrants)})
	r.sync()
	r.hear(raftpb.MsgHeartbeat, 2, 2, &raftpb.Message{})
	r.sync()
	r.expectSent(2, raftpb.MsgAppResp, "term 3, index 0")
}

package raftnode

import (
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/cluster/proof"
	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/state"
)

// connect has the node hear a peer's report, as on a link.
func (r *rig) connect(id uint64, heard report) {
	r.inlets.newest.Store(id, new(inlet))
	r.t.Cleanup(func() { r.inlets.newest.Delete(id) })
	r.reporter.hear(id, heard)
}

// Two of the three may have been reverted to before a write that they saved with the learner.
func TestAllThreeUnprovenVotersWaitForALearnerThatMayHaveBeenPromoted(t *testing.T) {
	r := newRig(t)
	r.drive(func() { r.members = append(r.trio, state.Member{ID: 4, Learner: true}) })
	change := entriesAfter(1, 1, 2, 1, 1)
	change.Entries[0].Type = raftpb.EntryConfChange.Enum()
	r.hear(raftpb.MsgApp, 2, 2, change)
	r.connect(2, report{})
	r.connect(3, report{})
	suffice := func() (ok bool) {
		r.drive(func() { ok = r.suffices(func(uint64) proof.Voice { return proof.Unproven }) })
		return ok
	}
	if suffice() {
		t.Error("they do not wait for the learner")
	}
	r.connect(4, report{})
	if !suffice() {
		t.Error("they wait, though nobody knows of the commit")
	}
}

func TestAVoterAppliesTheRuleForACandidateOfRelease5(t *testing.T) {
	r := startRigAt(t, compat.Fifth, false)
	r.drive(func() { r.reconfigure(append(r.trio, state.Member{ID: 4}, state.Member{ID: 5}), r.membersIndex+1) })
	expect := func(when string, want bool) {
		t.Helper()
		r.drive(func() {
			request := &raftpb.Message{From: new(uint64(2)), Index: new(uint64(7)), LogTerm: new(uint64(1))}
			if r.tally.admits(request) != want {
				t.Errorf("%s, it may grant the vote: %v", when, !want)
			}
		})
	}
	level := report{Unproven: true, Last: 7, LastTerm: 1}
	for id := uint64(2); id <= 4; id++ {
		r.connect(id, level)
	}
	expect("with four of five", false)
	r.connect(3, report{Unproven: true, Waiver: 2})
	expect("with a waiver that no operator need have given", false)
	r.connect(3, report{Unproven: true, Waiver: 2, WaitsForAll: true})
	expect("with an operator's waiver", true)
	r.connect(3, level)
	r.connect(5, report{Unproven: true, Last: 8, LastTerm: 1})
	expect("if the fifth has more than the candidate", false)
	r.connect(5, level)
	expect("with all five", true)
}

// The other two may be a reverted voter and one that was behind.
func TestAWaiverElectsNobodyWhoLacksWhatAConnectedVoterHas(t *testing.T) {
	r := startRig(t, false)
	r.connect(2, report{Unproven: true, Waiver: 2, WaitsForAll: true})
	r.connect(3, report{Unproven: true, Last: 5, LastTerm: 1, WaitsForAll: true})
	r.winPreVote()
	r.expectState(raft.StatePreCandidate)

	t.Log("the third voter is out of this one's reach, but took part when the waiver was given")
	r.inlets.newest.Delete(uint64(3))
	r.connect(2, report{Unproven: true, Waiver: 2, WaiverFloor: position{Index: 5, Term: 1}, WaitsForAll: true})
	r.winPreVote()
	r.expectState(raft.StatePreCandidate)

	r.connect(2, report{Unproven: true, Waiver: 2, WaitsForAll: true})
	r.winPreVote()
	r.expectState(raft.StateCandidate)
}

package state

import "testing"

func TestAJoiningMemberIsNotListedAsAVoter(t *testing.T) {
	added := Member{ID: 1, Learner: true, WantsVote: true}
	if added.Proto().IsLearner {
		t.Error("a member that was added as a voter, and has not started, is listed as a learner")
	}
	added.Claim = 7
	if !added.Proto().IsLearner {
		t.Error("a member that has joined, with no name or vote yet, is listed as a voter")
	}
}

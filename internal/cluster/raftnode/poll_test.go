package raftnode

import "testing"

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
		p := polls{heard: c.heard}
		if index, proven := p.decide(number, leader, self, c.ownTerm); proven != c.proven || proven && index != commit {
			t.Errorf("%s: got index %d, proven %v; want proven %v", name, index, proven, c.proven)
		}
	}
}

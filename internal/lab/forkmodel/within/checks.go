package within

// The checks read the tree, and use none of the rules' own tests.
const (
	checkPrevented = "1: an answer lacks a committed entry, inside the fault model"
	checkQuiet     = "2: a replica has stopped, inside the fault model"
	checkInReach   = "3: an answer lacks an entry that a replica in reach knows to be committed"
	checkSpread    = "4: a replica serves, though it or one that it reaches has met a conflict"
	checkKept      = "5: a replica has dropped a committed entry that no operator gave up"
	checkEnds      = "6: a choice with all replicas in reach has not ended the stop"
)

// Check implements [search.Model].
func (m *model) Check(s *state) {
	forked := false
	for i := range m.Replicas {
		m.checkReplica(s, &s.replicas[i])
		m.checkAnswers(s, i)
		for j := range i {
			forked = forked || s.diverge(s.replicas[i].commit, s.replicas[j].commit)
		}
	}
	if forked && !s.healed {
		for a := range m.Replicas {
			for b := range a {
				m.checkSpreadAround(*s, only(a)|only(b))
			}
		}
	}
}

func (m *model) checkReplica(s *state, r *replica) {
	if s.stopped(r) && !s.outsideFaultModel {
		m.fail(checkQuiet)
	}
	if !s.stopped(r) && s.diverge(r.commit, r.met) && !s.givesUp(r.commit, r.met) {
		m.fail(checkSpread)
	}
	if r.dropped != root && !s.givenUpAnywhere(r.dropped) {
		m.fail(checkKept)
	}
	justChosen := s.calm && r.leads && s.tree[r.commit].kind == operatorsChoice && r.commit == s.size-1
	if justChosen && !m.allFit(s, r) {
		m.fail(checkEnds)
	}
}

func (m *model) checkAnswers(s *state, i int) {
	mayBeWrong := s.outsideFaultModel && !s.healed
	if mayBeWrong || !m.answers(s, i) {
		return
	}
	answer := s.replicas[i].commit
	for e := range s.size {
		if !s.outsideFaultModel && s.committed(e) && s.loses(answer, e) {
			m.fail(checkPrevented)
		}
	}
	for j := range m.Replicas {
		if s.healed && s.loses(answer, s.replicas[j].commit) {
			m.fail(checkInReach)
		}
	}
}

// checkSpreadAround cuts one link, and lets all others carry what they can.
// If a fork still shows on one of them, nobody may serve who has no choice about it.
func (m *model) checkSpreadAround(s state, cut group) {
	m.meetAll(&s, cut)
	for i := range m.Replicas {
		for j := range i {
			one, other := s.replicas[i].commit, s.replicas[j].commit
			if cut == only(i)|only(j) || !s.diverge(one, other) {
				continue
			}
			for k := range m.Replicas {
				r := &s.replicas[k]
				chosen := s.givesUp(r.commit, one) && s.givesUp(r.commit, other)
				if !s.stopped(r) && !chosen {
					m.fail(checkSpread)
				}
			}
		}
	}
}

// allFit reports whether a leader serves, and no replica has another history.
func (m *model) allFit(s *state, leader *replica) bool {
	for j := range m.Replicas {
		if s.diverge(leader.commit, s.replicas[j].commit) {
			return false
		}
	}
	return !s.stopped(leader)
}

// givesUp reports whether a choice in this log was shown a history with the entry e, or with e's epoch.
// No choice gives up what was written on top of it.
func (s *state) givesUp(log, e entryID) bool {
	for choice := log; s.tree[choice].givenUp != 0; choice = s.tree[choice].parent {
		if s.tree[choice].kind != operatorsChoice || s.contains(e, choice) {
			continue
		}
		for epoch := range s.size {
			if s.tree[choice].givenUp.has(epoch) && (s.tree[e].epoch == epoch || s.contains(epoch, e)) {
				return true
			}
		}
	}
	return false
}

func (s *state) givenUpAnywhere(e entryID) bool {
	for log := range s.size {
		if s.committed(log) && s.givesUp(log, e) {
			return true
		}
	}
	return false
}

// loses reports whether a log lacks an entry of another, which no choice in it has given up.
func (s *state) loses(log, other entryID) bool {
	for e := other; !s.contains(log, e); e = s.tree[e].parent {
		if !s.givesUp(log, e) {
			return true
		}
	}
	return false
}

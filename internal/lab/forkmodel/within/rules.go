package within

// suffices is rule 1: it takes a majority of proven voters, or all voters.
func (m *model) suffices(s *state, present, voters group) bool {
	proven := s.those(func(r *replica) bool { return r.proven })
	if (present & proven).hasMajorityOf(voters) {
		return true
	}
	switch m.bug {
	case AnyMajoritySuffices:
		return present.hasMajorityOf(voters)
	case AnEmptyDiskCountsAsPresent:
		empty := s.those(func(r *replica) bool { return r.setAside })
		return present.hasMajorityOf(voters) && (present | empty).hasAll(voters)
	case FourOfFiveSuffice: // any set that shares two voters with every majority
		minority := (voters.size() - 1) / 2
		return (present & voters).size() >= min(voters.size(), minority+2)
	default:
		return present.hasAll(voters)
	}
}

// has is how a replica tells whether a log has an entry: by the epoch and the digest at that index.
func (m *model) has(s *state, log, e entryID) bool {
	own := s.at(log, s.tree[e].index)
	if s.tree[own].index != s.tree[e].index {
		return false
	}
	if m.bug == NoDigests {
		return s.tree[own].epoch == s.tree[e].epoch
	}
	return own == e
}

// conflict is rule 2: neither has the other's commits, or one leads and lacks what a leader must have.
func (m *model) conflict(s *state, a, b *replica) bool {
	ours, theirs := a.commit, b.commit
	if m.bug == UncommittedEndsAreCompared {
		ours, theirs = a.last, b.last
	}
	if !m.has(s, ours, theirs) && !m.has(s, theirs, ours) {
		return true
	}
	return m.leadsWithout(s, a, b) || m.leadsWithout(s, b, a)
}

// leadsWithout reports whether a leader lacks an entry that the other knows to be committed, or has from its term.
func (m *model) leadsWithout(s *state, leader, other *replica) bool {
	if !leader.leads || m.bug == OnlyCommittedPrefixesAreCompared {
		return false
	}
	if other.term > leader.term && m.bug != ADeposedLeaderIsCompared {
		return false
	}
	if !m.has(s, leader.last, other.commit) {
		return true
	}
	return s.tree[other.last].term == leader.term && !m.has(s, leader.last, other.last)
}

// takeCommit is the rest of rule 2.
// Without it, a leader that was reverted with its memory reads below what it once committed.
func (m *model) takeCommit(s *state, leader, other *replica) {
	if !leader.leads || m.bug == ALeaderKeepsALowerCommit {
		return
	}
	if !s.contains(leader.last, other.commit) || !s.contains(other.commit, leader.commit) {
		return
	}
	leader.commit = other.commit
	if leader.commit == leader.last {
		leader.acks = 0
	}
}

// stopped is rule 3: a replica refuses clients while it has a mark that no choice in its own history has named.
func (s *state) stopped(r *replica) bool { return r.marks&^s.tree[r.commit].givenUp != 0 }

// nameOf returns what marks and choices call a replica's history: the epoch of its last commit.
func (s *state) nameOf(r *replica) entryID { return s.tree[r.commit].epoch }

// givesWay is rule 4: of two replicas in conflict, one gives up its disk only if the other has a choice that names it.
func (m *model) givesWay(s *state, own, other *replica) bool {
	givenUp := s.tree[other.commit].givenUp
	switch m.bug {
	case TheYoungerHistoryGivesWay: // entries are numbered as they are made, so these clocks are perfect
		forked := s.diverge(own.commit, other.commit)
		if forked && s.firstOwn(own.commit, other.commit) > s.firstOwn(other.commit, own.commit) {
			return true
		}
	case AReplicaGivesWayToALeader:
		if other.leads && !own.leads {
			return true
		}
	case AChoiceCoversLaterForks:
		return givenUp != 0 && s.tree[own.commit].givenUp == 0
	case NobodyGivesWayToAChoice:
		return false
	default:
	}
	return givenUp.has(s.nameOf(own))
}

// choose is the operator's part of rule 4: a leader's entry names all that it has marks of, and opens an epoch.
func (m *model) choose(s *state, leader int) {
	id := s.size
	choice := s.add(leader, operatorsChoice)
	choice.givenUp |= s.replicas[leader].marks
	if m.bug != AChoiceOpensNoEpoch {
		choice.epoch = id
	}
	s.calm = s.healed
	s.tryCommit(leader)
}

// meet applies rules 2 to 4 to two replicas, as before every message. It reports whether they may work together.
func (m *model) meet(s *state, i, j int) bool {
	a, b := &s.replicas[i], &s.replicas[j]
	if s.diverge(a.commit, b.commit) {
		a.met, b.met = b.commit, a.commit
	}
	if !m.conflict(s, a, b) {
		m.passMarks(a, b)
		a.hearTerm(b.term)
		b.hearTerm(a.term)
		m.takeCommit(s, a, b)
		m.takeCommit(s, b, a)
		return true
	}
	aGivesWay, bGivesWay := m.givesWay(s, a, b), m.givesWay(s, b, a)
	if aGivesWay {
		*a = replica{setAside: true, dropped: a.commit}
	}
	if bGivesWay {
		*b = replica{setAside: true, dropped: b.commit}
	}
	if !aGivesWay && !bGivesWay {
		both := entrySet(0).with(s.nameOf(a)).with(s.nameOf(b))
		a.marks |= both
		b.marks |= both
		m.passMarks(a, b)
	}
	return false
}

// leave has a replaced voter keep its disk where no replica looks,
// unless its history conflicts with the one that refuses it.
func (m *model) leave(s *state, old, by int) {
	if m.bug != AReplacedVoterLeavesUntested && !m.meet(s, old, by) {
		return
	}
	r := &s.replicas[old]
	if s.diverge(r.commit, s.replicas[by].commit) {
		m.fail(checkKept)
	}
	*r = replica{setAside: true, marks: r.marks, dropped: r.dropped}
}

func (m *model) passMarks(a, b *replica) {
	if m.bug != MarksAreNotPassedOn {
		a.marks |= b.marks
		b.marks = a.marks
	}
}

// meetAll has the replicas meet until nothing changes, but for the two ends of a link that is cut.
func (m *model) meetAll(s *state, cut group) {
	for {
		before := s.replicas
		for i := range m.Replicas {
			for j := range i {
				if cut != only(i)|only(j) {
					m.meet(s, i, j)
				}
			}
		}
		if s.replicas == before {
			return
		}
	}
}

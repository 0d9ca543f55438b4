package within

// hearTerm ends the replica's lead if the term is later than its own.
func (r *replica) hearTerm(term uint8) {
	if r.term < term {
		r.term, r.leads, r.acks = term, false, 0
	}
}

// add appends an entry to a leader's log.
func (s *state) add(leader int, kind entryKind) *entry {
	r, id := &s.replicas[leader], s.size
	parent := s.tree[r.last]
	s.tree[id] = entry{
		parent: r.last, index: parent.index + 1, term: r.term, kind: kind, leader: uint8(leader),
		epoch: parent.epoch, voters: parent.voters, givenUp: parent.givenUp,
	}
	if kind == leadersFirst {
		s.tree[id].epoch = id
	}
	s.size++
	r.last, r.acks = id, only(leader)
	return &s.tree[id]
}

// tryCommit commits a leader's whole log, if a majority has saved it.
func (s *state) tryCommit(leader int) {
	r := &s.replicas[leader]
	if r.commit == r.last || !r.acks.hasMajorityOf(s.votersOf(leader)) {
		return
	}
	r.commit, r.acks = r.last, 0
	s.calm = s.calm && s.tree[r.last].kind == operatorsChoice
	for e := r.last; !s.committed(e); e = s.tree[e].parent {
		s.tree[e].committedIn = r.term
	}
}

// wouldVoteFor is raft's rule: the candidate's log is at least as new.
func (s *state) wouldVoteFor(voter, candidate *replica) bool {
	own, theirs := &s.tree[voter.last], &s.tree[candidate.last]
	return !voter.setAside && (theirs.term > own.term || theirs.term == own.term && theirs.index >= own.index)
}

// elect reports whether these voters can elect the candidate. If not, the state must be thrown away.
func (m *model) elect(s *state, candidate int, grants group) bool {
	r, voters := &s.replicas[candidate], s.votersOf(candidate)
	for i := range m.Replicas {
		if !grants.has(i) {
			continue
		}
		if !s.wouldVoteFor(&s.replicas[i], r) || !m.meet(s, candidate, i) {
			return false
		}
	}
	if !m.suffices(s, grants, voters) {
		return false
	}
	m.noteIfAllForgot(s, voters)
	term := r.term + 1
	for i := range m.Replicas {
		if grants.has(i) {
			s.replicas[i].hearTerm(term)
		}
	}
	r.leads, r.proven = true, true
	s.calm = false
	s.add(candidate, leadersFirst)
	s.tryCommit(candidate)
	return true
}

// replicate sends a leader's log to one replica, and takes its answer.
func (m *model) replicate(s *state, from, to int) {
	leader, r := &s.replicas[from], &s.replicas[to]
	if !m.meet(s, from, to) || !leader.leads {
		return
	}
	if s.tree[r.commit].index < s.tree[leader.commit].index {
		if !s.contains(leader.commit, r.commit) {
			m.fail(checkKept)
		}
		r.commit = leader.commit
	}
	if m.isReadReplica(to) { // it takes only what is committed
		r.last = r.commit
		return
	}
	r.last, r.leads, r.acks = leader.last, false, 0
	if !s.contains(r.last, r.commit) {
		m.fail(checkKept)
	}
	if !r.proven && !r.setAside {
		m.tryToProve(s, from, r)
	}
	if r.proven && leader.commit != leader.last {
		leader.acks |= only(to)
		s.tryCommit(from)
	}
}

// tryToProve lets an unproven follower count again, if those who back its leader suffice by rule 1.
func (m *model) tryToProve(s *state, leader int, follower *replica) {
	if m.bug == AnUnprovenFollowerCounts {
		follower.proven = true
		return
	}
	voters := s.votersOf(leader)
	if m.suffices(s, m.backers(s, leader), voters) {
		m.noteIfAllForgot(s, voters)
		follower.proven = true
	}
}

// backers returns the replicas that would now work with a leader in its term.
func (m *model) backers(s *state, leader int) (found group) {
	for i := range m.Replicas {
		trial := *s
		if !s.replicas[i].setAside && m.meet(&trial, leader, i) && trial.replicas[leader].leads {
			found |= only(i)
		}
	}
	return found
}

// answers reports whether a replica can now confirm a linearizable read.
func (m *model) answers(s *state, leader int) bool {
	r := &s.replicas[leader]
	if !r.leads || s.tree[r.commit].term != r.term || s.stopped(r) {
		return false
	}
	var confirming group
	for i := range m.Replicas {
		trial := *s
		after := &trial.replicas[leader]
		if s.replicas[i].proven && m.meet(&trial, leader, i) && after.leads && !trial.stopped(after) {
			confirming |= only(i)
		}
	}
	return confirming.hasMajorityOf(s.votersOf(leader))
}

package within

// restart is a crash of the process. A reboot also loses the counter, which is in memory.
func (m *model) restart(s *state, i int, reboot bool) {
	r := &s.replicas[i]
	r.leads, r.acks = false, 0
	if reboot {
		r.proven = false
	}
	if m.bug == MarksAreNotSynced {
		r.marks = 0
	}
}

// A Revert says what becomes of a replica's counter when its disk is rolled back.
type Revert uint8

const (
	// CounterStays is a revert of the volume alone. The counter exposes it.
	CounterStays Revert = iota
	// CounterIsLost is one with a reboot, which looks like a power cut.
	CounterIsLost
	// CounterIsReverted is one of the whole machine with its memory, which looks like a pause.
	CounterIsReverted
)

func (r Revert) String() string { return [...]string{"stays", "is lost", "is reverted too"}[r] }

// revert gives a replica an earlier log, of which it knows this much to be committed.
func (m *model) revert(s *state, i int, last, commit entryID, how Revert) {
	r := &s.replicas[i]
	term := max(s.tree[last].term, s.tree[commit].committedIn)
	*r = replica{last: last, commit: commit, term: term, dropped: r.dropped}
	switch how {
	case CounterStays:
		if m.bug == TheCounterIsNotRead {
			r.proven = true
		} else {
			*r = replica{setAside: true, dropped: r.dropped}
		}
	case CounterIsLost:
	case CounterIsReverted:
		s.outsideFaultModel = true
		r.proven = true
		r.leads = s.tree[last].leader == uint8(i) && s.tree[last].term == r.term
		if r.leads && last != commit {
			r.acks = only(i)
		}
	}
}

// noteIfAllForgot is called as voters go on together. The run leaves the fault model if none of them remembers some
// committed entry, or an election in which an outsider took part. To them, that looks like a power cut.
func (m *model) noteIfAllForgot(s *state, voters group) {
	if s.left.Reverts == m.Budget.Reverts {
		return // with no revert, raft has no excuse
	}
	var (
		remembered                entrySet
		votersTerm, outsidersTerm uint8
	)
	for i := range m.Replicas {
		r := &s.replicas[i]
		if !voters.has(i) {
			outsidersTerm = max(outsidersTerm, r.term)
			continue
		}
		votersTerm = max(votersTerm, r.term)
		for e := r.last; e != root; e = s.tree[e].parent {
			remembered = remembered.with(e)
		}
	}
	if outsidersTerm > votersTerm {
		s.outsideFaultModel = true
	}
	for e := root + 1; e < s.size; e++ {
		if s.committed(e) && !remembered.has(e) {
			s.outsideFaultModel = true
		}
	}
}

package proof

import (
	"flag"
	"fmt"
	"strings"
	"testing"
)

// The model is raft in steps that each deliver one message and its answer, with any voter
// paused or cut off for any time. Once, voter 0 restarts unproven on any disk that it has had.
// Every order of steps is tried, with one write and a few candidacies.

const (
	mostVoters, mostTerms, mostEntries = 5, 4, 5
	victim                             = 0
)

// entries holds the term of each entry, and then zeros.
type entries [mostEntries]uint8

func (e entries) last() (index, term uint8) {
	for index < mostEntries && e[index] != 0 {
		term = e[index]
		index++
	}
	return index, term
}

func (e entries) upTo(index uint8) (prefix entries) {
	copy(prefix[:], e[:index])
	return prefix
}

func (e entries) has(prefix entries) bool {
	index, _ := prefix.last()
	return e.upTo(index) == prefix
}

type disk struct {
	term, vote uint8 // the vote is a voter's number plus one
	log        entries
}

type voter struct {
	disk
	leads  bool
	grants [mostVoters]Voice // of a candidate
	match  [mostVoters]uint8 // of a leader
}

type world struct {
	voters [mostVoters]voter
	// The victim's picture, and what it has learned since its restart.
	picture                          disk
	restarted, unproven, unconfirmed bool
	reports                          [mostVoters]struct{ term, last uint8 }
	candidacies                      uint8
	// What must never be contradicted.
	committed  entries
	commitTerm uint8
	wins       [mostTerms + 1]uint8
}

// A flaw leaves out one part of the rule.
type flaw string

const (
	anyMajorityElects   flaw = "any majority elects"
	anyLeaderIsHelped   flaw = "any leader is helped"
	commitIndexWillDo   flaw = "catching up ends at the commit index"
	grantsOutliveVoters flaw = "a grant stays proven after its voter has gone"
	votesAreRepeated    flaw = "a candidate gets one vote twice"
)

type model struct {
	size        int
	candidacies uint8
	flaw        flaw
	// narrow has the victim start as a follower, and go back only to its first disk.
	narrow bool
}

// explore returns how many worlds it has seen, and the first broken promise.
func (m model) explore() (int, error) {
	var queue []world
	seen := map[world]struct{}{}
	reach := func(w world) {
		if _, known := seen[w]; !known {
			seen[w], queue = struct{}{}, append(queue, w)
		}
	}
	for leader := range 2 {
		if m.narrow && leader == victim {
			continue
		}
		w := world{picture: disk{term: 1, vote: uint8(leader + 1), log: entries{1}}, committed: entries{1}, commitTerm: 1}
		for i := range m.size {
			w.voters[i] = voter{disk: w.picture, leads: i == leader}
		}
		reach(w)
	}
	for len(queue) > 0 {
		w := queue[0]
		if err := w.check(); err != nil {
			return len(seen), err
		}
		queue = queue[1:]
		m.steps(w, reach)
	}
	return len(seen), nil
}

func (w world) check() error {
	for i, v := range w.voters {
		if v.leads && w.wins[v.term] > 1 {
			return fmt.Errorf("term %d was won twice", v.term)
		}
		if v.leads && v.term >= w.commitTerm && !v.log.has(w.committed) {
			return fmt.Errorf("leader %d has %v, and lacks a committed entry of %v", i, v.log, w.committed)
		}
	}
	return nil
}

// steps calls reach with the world after each step. One that is not possible changes nothing.
func (m model) steps(w world, reach func(world)) {
	try := func(next world) {
		if next != w {
			reach(next)
		}
	}
	if !m.narrow {
		try(w.takePicture())
	}
	try(m.revert(w))
	for i := range m.size {
		try(m.report(w, i))
	}
	for i := range min(m.size, 3) { // the victim, the first leader and one of the rest, which are alike
		try(m.stand(w, i))
		if w.voters[i].log == (entries{1}) {
			try(w.write(i))
		}
		for j := range m.size {
			try(m.grant(w, i, j))
			for index := range uint8(mostEntries) {
				try(m.replicate(w, i, j, index+1))
			}
		}
	}
}

func (w world) takePicture() world {
	if !w.restarted {
		w.picture = w.voters[victim].disk
	}
	return w
}

func (m model) revert(w world) world {
	if w.restarted {
		return w
	}
	w.voters[victim], w.picture = voter{disk: w.picture}, disk{}
	w.restarted, w.unproven, w.unconfirmed = true, true, m.flaw != anyLeaderIsHelped
	for i := range w.voters {
		if grant := &w.voters[i].grants[victim]; m.flaw != grantsOutliveVoters {
			*grant = min(*grant, Unproven)
		}
	}
	return w
}

func (m model) report(w world, from int) world {
	if r := &w.reports[from]; w.unproven && from != victim && r.term == 0 {
		r.term = w.voters[from].term
		if w.voters[from].leads && m.flaw == commitIndexWillDo {
			r.last, _ = w.committed.last()
		} else if w.voters[from].leads { // no other's is looked at
			r.last, _ = w.voters[from].log.last()
		}
	}
	return w
}

func (w world) voice(i int) Voice {
	if i == victim && w.unproven {
		return Unproven
	}
	return Proven
}

func (w world) prove() world {
	w.unproven, w.unconfirmed = false, false
	clear(w.reports[:])
	return w
}

func (m model) stand(w world, i int) world {
	if v := &w.voters[i]; w.candidacies < m.candidacies {
		w.candidacies++
		*v = voter{disk: disk{v.term + 1, uint8(i + 1), v.log}}
		v.grants[i] = w.voice(i)
	}
	return w
}

// hear moves a voter to a sender's term, and reports whether the sender is in its own.
func (v *voter) hear(term uint8) bool {
	if term > v.term {
		*v = voter{disk: disk{term: term, log: v.log}}
	}
	return term == v.term
}

func (m model) grant(w world, i, j int) world {
	candidate, v := &w.voters[i], &w.voters[j]
	if candidate.grants[i] == Absent || candidate.grants[j] != Absent || !v.hear(candidate.term) {
		return w
	}
	index, term := candidate.log.last()
	ownIndex, ownTerm := v.log.last()
	free := v.vote == 0 || m.flaw == votesAreRepeated && v.vote == uint8(i+1)
	if !free || term < ownTerm || term == ownTerm && index < ownIndex {
		return w
	}
	v.vote, candidate.grants[j] = uint8(i+1), w.voice(j)
	voice := func(id uint64) Voice { return candidate.grants[id] }
	if present, _ := count(numbered(m.size), voice); !Suffices(numbered(m.size), voice) && (m.flaw != anyMajorityElects || present <= m.size/2) {
		return w
	}
	*candidate = voter{disk: candidate.disk, leads: true}
	if w.wins[candidate.term]++; i == victim {
		w = w.prove()
	}
	return w.write(i)
}

func (w world) write(i int) world {
	v := &w.voters[i]
	if index, _ := v.log.last(); v.leads && index < mostEntries {
		v.log[index], v.match[i] = v.term, index+1
	}
	return w
}

func (m model) replicate(w world, i, j int, index uint8) world {
	leader, v := &w.voters[i], &w.voters[j]
	if i == j || !leader.leads || leader.log[index-1] == 0 || !v.hear(leader.term) {
		return w
	}
	if v.grants = [mostVoters]Voice{}; !v.log.has(leader.log.upTo(index)) {
		v.log = leader.log.upTo(index)
	}
	if j == victim && w.unproven {
		if w = m.recover(w, i); w.unconfirmed {
			return w
		}
	}
	if leader.log[index-1] != leader.term || w.committed.has(leader.log.upTo(index)) {
		return w
	}
	leader.match[j] = max(leader.match[j], index)
	saved := 0
	for _, match := range leader.match {
		if match >= index {
			saved++
		}
	}
	if saved > m.size/2 {
		w.committed, w.commitTerm = leader.log.upTo(index), leader.term
	}
	return w
}

func (m model) recover(w world, leader int) world {
	r := Recovery{}
	for id, heard := range w.reports {
		if heard.term != 0 {
			r.Hear(uint64(id), Report{Term: uint64(heard.term), Last: uint64(heard.last), Voice: Proven})
		}
	}
	term := uint64(w.voters[leader].term)
	w.unconfirmed = w.unconfirmed && !r.Confirms(victim, uint64(leader), term, numbered(m.size))
	if index, lastTerm := w.voters[victim].log.last(); !w.unconfirmed && r.CaughtUp(uint64(leader), term, uint64(index), uint64(lastTerm)) {
		return w.prove()
	}
	return w
}

var deep = flag.Bool("deep", false, "widen the model, which then takes minutes and some GB")

// Promises: reboot-2.
func TestNoOrderOfStepsLosesAWriteToOneRevertedDisk(t *testing.T) {
	t.Parallel()
	more := uint8(0)
	if *deep {
		more = 1
	}
	for _, m := range []model{{size: 2, candidacies: 3}, {size: 3, candidacies: 2 + more}, {size: 4, candidacies: 1 + more}, {size: 5, candidacies: 1, narrow: !*deep}} {
		t.Run(fmt.Sprint(m.size, " voters"), func(t *testing.T) {
			t.Parallel()
			worlds, err := m.explore()
			if t.Log(worlds, "worlds"); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestEachPartOfTheRuleIsNeeded(t *testing.T) {
	t.Parallel()
	for flaw, c := range map[flaw]struct {
		size        int
		candidacies uint8
		want        string
	}{
		anyMajorityElects:   {3, 1, "lacks a committed entry"},
		anyLeaderIsHelped:   {3, 1, "lacks a committed entry"},
		commitIndexWillDo:   {5, 1, "lacks a committed entry"},
		grantsOutliveVoters: {5, 1, "lacks a committed entry"},
		votesAreRepeated:    {3, 2, "won twice"},
	} {
		t.Run(string(flaw), func(t *testing.T) {
			t.Parallel()
			worlds, err := model{size: c.size, candidacies: c.candidacies, flaw: flaw, narrow: c.size == 5}.explore()
			if t.Log(worlds, "worlds:", err); err == nil || !strings.Contains(err.Error(), c.want) {
				t.Errorf("the model found %v, want a failure with %q", err, c.want)
			}
		})
	}
}

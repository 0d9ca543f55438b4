package within

import (
	"fmt"
	"slices"
)

type verb uint8

const (
	isElected verb = iota
	sendsLog
	meets
	takesWrite
	changesVoters
	hearsOfItsHeir
	isChosen
	crashes
	reboots
	isReverted
	networkHeals
)

// A step is a line of a run that is printed. Each verb uses only some of the fields.
type step struct {
	verb           verb
	replica, other int
	group          group
	last, commit   entryID
	revert         Revert
}

func (p step) String() string {
	return [...]string{
		isElected:      fmt.Sprintf("%d is elected by %05b", p.replica, p.group),
		sendsLog:       fmt.Sprintf("%d sends its log to %d", p.replica, p.other),
		meets:          fmt.Sprintf("%d meets %d", p.replica, p.other),
		takesWrite:     fmt.Sprintf("%d takes a write", p.replica),
		changesVoters:  fmt.Sprintf("%d sets the voters to %05b", p.replica, p.group),
		hearsOfItsHeir: fmt.Sprintf("%d hears from %d that it was replaced", p.replica, p.other),
		isChosen:       fmt.Sprintf("an operator chooses %d", p.replica),
		crashes:        fmt.Sprintf("%d crashes", p.replica),
		reboots:        fmt.Sprintf("%d reboots", p.replica),
		isReverted: fmt.Sprintf("%d is reverted to entry %d with commit %d, and its counter %v",
			p.replica, p.last, p.commit, p.revert),
		networkHeals: "the network heals",
	}[p.verb]
}

// A stepper tries each step from one state.
type stepper struct {
	*model
	from  *state
	next  state
	visit func(*state, step)
}

// begin returns a copy of the state to take a step in, and done hands that to the search.
func (t *stepper) begin() *state {
	t.next = *t.from
	return &t.next
}

func (t *stepper) done(taken step) {
	if t.next.healed {
		t.meetAll(&t.next, 0)
	}
	if t.next != *t.from || t.broken != "" {
		t.visit(&t.next, taken)
	}
}

// Steps implements [search.Model].
func (m *model) Steps(from *state, visit func(*state, step)) {
	t := &stepper{model: m, from: from, visit: visit}
	for i := range m.Replicas {
		t.elections(i)
		t.messages(i)
		t.proposals(i)
		if !from.healed {
			t.restarts(i)
			t.reverts(i)
		}
	}
	// Inside the fault model, the checks hold with or without a sound network.
	if from.outsideFaultModel && !from.healed {
		s := t.begin()
		s.healed = true
		s.left = Budget{Elections: s.left.Elections, Choices: s.left.Choices}
		t.done(step{verb: networkHeals})
	}
}

func (t *stepper) elections(candidate int) {
	if t.from.left.Elections == 0 {
		return
	}
	voters := t.from.votersOf(candidate)
	for grants := voters; grants != 0; grants = (grants - 1) & voters { // each subset of the voters
		if !grants.has(candidate) || !grants.hasMajorityOf(voters) {
			continue
		}
		s := t.begin()
		if t.elect(s, candidate, grants) {
			s.left.Elections--
			t.done(step{verb: isElected, replica: candidate, group: grants})
		}
	}
}

func (t *stepper) messages(i int) {
	for j := range t.Replicas {
		if t.from.replicas[i].leads && j != i {
			t.replicate(t.begin(), i, j)
			t.done(step{verb: sendsLog, replica: i, other: j})
		}
		if j < i && !t.from.healed {
			t.meet(t.begin(), i, j)
			t.done(step{verb: meets, replica: i, other: j})
		}
		if t.Replacements && t.from.wasReplaced(i, j) {
			t.leave(t.begin(), i, j)
			t.done(step{verb: hearsOfItsHeir, replica: i, other: j})
		}
	}
}

func (t *stepper) proposals(i int) {
	r, left := &t.from.replicas[i], t.from.left
	if !r.leads {
		return
	}
	stopped, allCommitted := t.from.stopped(r), r.commit == r.last
	if !stopped && left.Writes > 0 {
		s := t.begin()
		s.left.Writes--
		s.add(i, write)
		s.tryCommit(i)
		t.done(step{verb: takesWrite, replica: i})
	}
	if !stopped && allCommitted && left.Changes > 0 {
		t.changes(i)
	}
	if stopped && allCommitted && left.Choices > 0 {
		s := t.begin()
		s.left.Choices--
		t.choose(s, i)
		t.done(step{verb: isChosen, replica: i})
	}
}

// changes has a leader add or remove each other replica.
func (t *stepper) changes(leader int) {
	for j := range t.Replicas {
		if j == leader || t.isReadReplica(j) {
			continue
		}
		s := t.begin()
		s.left.Changes--
		s.add(leader, changeOfVoters).voters ^= only(j)
		s.tryCommit(leader)
		t.done(step{verb: changesVoters, replica: leader, group: s.votersOf(leader)})
	}
}

func (t *stepper) restarts(i int) {
	if t.from.left.Restarts == 0 {
		return
	}
	for _, how := range [...]verb{crashes, reboots} {
		s := t.begin()
		s.left.Restarts--
		t.restart(s, i, how == reboots)
		if s.replicas != t.from.replicas {
			t.done(step{verb: how, replica: i})
		}
	}
}

func (t *stepper) reverts(i int) {
	if t.from.left.Reverts == 0 || t.isReadReplica(i) {
		return
	}
	for last := range t.from.size {
		for _, commit := range slices.Compact([]entryID{root, t.from.newestCommit(last)}) {
			for _, how := range t.Reverts {
				if how == CounterStays && last != root {
					continue // the disk is set aside, whatever it has
				}
				s := t.begin()
				s.left.Reverts--
				t.revert(s, i, last, commit, how)
				t.done(step{verb: isReverted, replica: i, last: last, commit: commit, revert: how})
			}
		}
	}
}

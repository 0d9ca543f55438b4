package raftnode

import (
	"fmt"
	"slices"
	"time"
)

// pollState is where one poll stands. Its listener hears of each move to confirmed or unconfirmed.
type pollState int

const (
	// unasked has yet to wait for answers.
	unasked pollState = iota
	// timed has asked just enough voters. It has no goroutine, so the node finds out when it is overdue.
	timed
	// repeated has a goroutine that keeps the time, and asks every voter again and again.
	repeated
	// confirmed has its index, which a majority has vouched for since the question was asked.
	confirmed
	// unconfirmed is overdue, has lost its leader or was given up. The answers so far still count if it is resumed.
	unconfirmed
)

var pollStates = [...]struct {
	name string
	next []pollState
}{
	unasked:     {"unasked", []pollState{timed, repeated}},
	timed:       {"timed", []pollState{confirmed, unconfirmed}},
	repeated:    {"repeated", []pollState{confirmed, unconfirmed}},
	confirmed:   {"confirmed", nil},
	unconfirmed: {"unconfirmed", []pollState{repeated}},
}

func (s pollState) String() string { return pollStates[s].name }

// A pending poll waits for answers.
type pending struct {
	state    pollState
	number   uint64
	listener PollListener
	began    time.Time
	due      time.Time // when a timed poll is overdue
	index    uint64    // once it is confirmed
}

// enter is the only way in which a poll's state changes.
func (poll *pending) enter(next pollState) {
	if !slices.Contains(pollStates[poll.state].next, next) || next == confirmed && poll.index == 0 {
		panic(fmt.Sprintf("poll %d went from %v to %v, with the index %d", poll.number, poll.state, next, poll.index))
	}
	poll.state = next
}

// begin numbers a new poll, whose question the caller must then ask.
func (p *polls) begin(state pollState, listener PollListener, now time.Time) (number uint64) {
	p.last++
	p.await(pending{number: p.last, listener: listener, began: now, due: now.Add(p.pause())}, state)
	return p.last
}

// resume lets an unconfirmed poll wait again. It has been going for about one pause.
func (p *polls) resume(earlier Poll, listener PollListener, now time.Time) {
	p.await(pending{state: unconfirmed, number: uint64(earlier), listener: listener, began: now.Add(-p.pause())}, repeated)
}

func (p *polls) await(poll pending, state pollState) {
	// An answer to an older question says nothing of the time since the read began.
	if poll.number == 0 || poll.number > p.last {
		panic(fmt.Sprintf("poll %d waits, but the last question is %d", poll.number, p.last))
	}
	poll.enter(state)
	p.waiting = append(p.waiting, poll)
}

// hearAnswer notes an answer to a question that this run has asked, unless the sender has answered a later one.
func (p *polls) hearAnswer(from uint64, t pollAnswer) {
	if t.Boot == p.boot && t.Number <= p.last && t.Number >= p.heard[from].Number {
		t.at = time.Now()
		p.heard[from] = t
	}
}

// takeProved appends the polls that the answers now confirm. The caller tells their listeners, outside the lock.
func (p *polls) takeProved(proved []pending, leader, self, ownTerm uint64) []pending {
	p.waiting = slices.DeleteFunc(p.waiting, func(poll pending) (ok bool) {
		if poll.index, ok = p.decide(poll.number, leader, self, ownTerm); ok {
			poll.enter(confirmed)
			proved = append(proved, poll)
			p.usual += (min(time.Since(poll.began), maxPollPause) - p.usual) / 16
		}
		return ok
	})
	return proved
}

// decide returns the read index for a poll, if the answers so far prove one.
func (p *polls) decide(number, leader, self, ownTerm uint64) (uint64, bool) {
	claim := p.heard[leader]
	if claim.Number < number || claim.Commit == 0 {
		return 0, false
	}
	return claim.Commit, hasMajority(claim.voters, func(id uint64) bool {
		if id == self {
			return ownTerm <= claim.Term
		}
		return p.heard[id].Number >= number && p.heard[id].Term <= claim.Term
	})
}

func (p *polls) dismissOverdue(now time.Time) {
	p.dismiss(func(poll pending) bool { return poll.state == timed && !now.Before(poll.due) })
}

// abandon ends the polls that wait, so that their readers start again.
func (p *polls) abandon() { p.dismiss(func(pending) bool { return true }) }

func (p *polls) dismiss(which func(pending) bool) {
	p.waiting = slices.DeleteFunc(p.waiting, func(poll pending) (dismissed bool) {
		if dismissed = which(poll); dismissed {
			poll.enter(unconfirmed)
			poll.listener.Unconfirmed(Poll(poll.number))
		}
		return dismissed
	})
}

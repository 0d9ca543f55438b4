package raftnode

// Voters tell each other what is slow for them. One that is slow alone should
// send its clients elsewhere. When most are, that would only add to the load.

import (
	"sync/atomic"
	"time"
)

// lateFor is how long a voter reports a delay after it last met it. It outlasts
// a renewal's time limit, and a client's pause before the next attempt.
const lateFor = 3 * time.Second

// A Delay is a kind of work that can be late. The numbers are part of the protocol.
type Delay int

// The kinds of delay.
const (
	LateRounds Delay = iota
	LateRenewals
	delays
)

// Extent says how many of the voters report a delay.
type Extent int32

// The extents. A voter that is not heard from reports nothing.
const (
	Nowhere Extent = iota
	AtSome
	AtMost // at a majority
)

type lateness struct {
	met    [delays]atomic.Pointer[time.Time]
	extent [delays]atomic.Int32
}

// NoteLate has this node report a delay for the next few seconds.
func (n *Node) NoteLate(d Delay) { n.lateness.met[d].Store(new(time.Now())) }

// Late returns how far a delay had spread at the last heartbeat. It never waits.
func (n *Node) Late(d Delay) Extent { return Extent(n.lateness.extent[d].Load()) }

func (l *lateness) own() (late [delays]bool) {
	for d := range late {
		met := l.met[d].Load()
		late[d] = met != nil && time.Since(*met) < lateFor
	}
	return late
}

// countLate is called inside drive.
func (n *Node) countLate() {
	reports := n.peers.recent(reportLifetime)
	reports[n.id] = heardReport{report: report{Late: n.lateness.own()}}
	for d := range delays {
		extent := Nowhere
		for _, r := range reports {
			if r.Late[d] {
				extent = AtSome
			}
		}
		if hasMajority(n.voters, func(id uint64) bool { return reports[id].Late[d] }) {
			extent = AtMost
		}
		n.lateness.extent[d].Store(int32(extent))
	}
}

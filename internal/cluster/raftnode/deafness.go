package raftnode

// A leader that hears no majority commits nothing, but its heartbeats keep its voters from electing another, and
// raft takes up to two election timeouts to depose it. So it tells them, and a voter that goes on being told does what it
// would do had the leader gone silent. The voters decide, since the leader cannot tell its own deafness from their pause.

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// unanswered counts a leader's last heartbeats since which most voters have sent no byte. It is used inside drive.
type unanswered struct {
	beats    uint32
	lastBeat time.Time
}

// tick is called just before each heartbeat.
func (u *unanswered) tick(leading bool, majorityHeard time.Time) {
	if u.beats++; !leading || !majorityHeard.Before(u.lastBeat) {
		u.beats = 0
	}
	u.lastBeat = time.Now()
}

// deafness decides when a leader has heard too few voters for too long. It is used inside drive.
type deafness struct {
	node *Node
	// leader has said so in term, last at saidAt, and for as long as lasted. It is zero while none does.
	leader, term uint64
	saidAt       time.Time
	lasted       time.Duration
	gaveUp       bool
}

// hear takes each report of a peer.
func (d *deafness) hear(from uint64, r report) {
	n, now := d.node, time.Now()
	status := n.raft.BasicStatus()
	switch known := d.leader == from && d.term == r.Term; {
	case r.Unanswered == 0 || r.Term != status.GetTerm():
		if d.leader == from {
			*d = deafness{node: n}
		}
	case !known:
		*d = deafness{node: n, leader: from, term: r.Term, saidAt: now}
	case !d.gaveUp:
		// A longer gap is a pause of either process, which shows nothing.
		d.lasted, d.saidAt = d.lasted+min(now.Sub(d.saidAt), n.HeartbeatInterval*5/4), now
		if d.lasted > n.silence.patience() && n.QuickElections && slices.Contains(n.voters, n.id) && n.Health.CanElect() {
			n.Logger.Warn("the leader hears no majority", "leader", hexID(from), "heartbeats", r.Unanswered)
			d.gaveUp = true
			n.elections.leaderGone(from)
		}
	}
}

// ignores reports whether a message is from a leader that this voter has given up. Raft would follow it again.
func (d *deafness) ignores(m *raftpb.Message) bool {
	return d.gaveUp && m.GetFrom() == d.leader && m.GetTerm() == d.term
}

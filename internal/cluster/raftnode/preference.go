package raftnode

import (
	"time"

	"go.etcd.io/raft/v3"
)

// A hand-over that fails holds up writes for an election timeout, so the next waits for this many.
const handOverRest = 20

// preference passes the lead to a voter with a higher priority, or to any while this one is leaving.
type preference struct {
	node *Node
	// outranked is since when, or zero. The next hand-over is not before rested.
	outranked, rested time.Time
	// reached is the voter that has passed a test of its calls since then, if any. The next test is not before retest.
	reached uint64
	testing bool
	retest  time.Time
}

// review is called inside drive, about once a heartbeat.
func (p *preference) review(status raft.BasicStatus) {
	n, now := p.node, time.Now()
	next := raft.None
	if status.RaftState == raft.StateLeader && status.LeadTransferee == raft.None {
		next, _ = n.Succession.successor()
	}
	priority, eligible := n.Health.Claim(next)
	switch preferred := priority > n.Health.Place.Priority && !n.Succession.prioritiesIgnored.Load(); {
	case !eligible || !preferred && !n.Health.Leaving() || !n.Health.CanElect():
		p.outranked = time.Time{}
	case p.outranked.IsZero():
		p.outranked, p.reached = now, raft.None
	case p.reached != next && !n.Health.Leaving():
		p.test(next)
	case now.Sub(p.outranked) >= outrankedBeats*n.HeartbeatInterval && now.After(p.rested):
		n.Logger.Info("handing the lead to a preferred voter", "to", hexID(next))
		p.rested = now.Add(handOverRest * n.ElectionTimeout)
		n.raft.TransferLeader(next)
	}
}

// test finds out whether large writes would reach a voter. It follows well enough without them: see blockage.go.
func (p *preference) test(voter uint64) {
	if p.testing || time.Now().Before(p.retest) {
		return
	}
	n := p.node
	p.testing = true
	n.tasks.Go(func() {
		passed := n.Network.TakesCalls(n.ctx, voter)
		n.drive(func() {
			if p.testing, p.retest = false, time.Now().Add(blockagePause); passed {
				p.reached = voter
			}
		})
	})
}

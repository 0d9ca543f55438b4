package raftnode

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// A ticker moves raft's clocks, and does the work that is due at each heartbeat. But for run, it is used inside drive.
type ticker struct {
	node       *Node
	next       *time.Timer
	lastUpkeep time.Time
}

// run ticks until the node stops. The ticks that a paused process missed
// are not made up for, so a pause does not end in an election.
func (t *ticker) run() {
	n := t.node
	t.next.Reset(n.HeartbeatInterval)
	defer t.next.Stop()
	for {
		select {
		case <-t.next.C:
			t.next.Reset(n.HeartbeatInterval)
			n.drive(func() {
				t.tickClocks()
				t.upkeep()
			})
		case <-n.ctx.Done():
			return
		}
	}
}

// followLeader lets a heartbeat stand in for a follower's tick, which halves
// its wake-ups while it is idle.
func (t *ticker) followLeader() {
	n := t.node
	t.next.Reset(n.HeartbeatInterval * 3 / 2)
	if time.Since(t.lastUpkeep) > n.HeartbeatInterval/2 {
		t.upkeep()
	}
}

// tickClocks moves raft's clocks on, but takes no silence for a peer's that is
// this node's own. In a process that is short of processors, timers fire on
// time while the goroutines that read sockets wait behind thousands of others.
// Nor does an election time out while its votes are being synced.
func (t *ticker) tickClocks() {
	n := t.node
	status := n.raft.BasicStatus()
	unheard := func(id uint64) bool {
		return time.Since(n.lastHeard[id]) > 2*n.HeartbeatInterval && n.inlet(id).backlogged()
	}
	// A response without a context tells raft only that its sender is alive.
	alive := func(from, to uint64) *raftpb.Message {
		return &raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: &from, To: &to, Term: new(status.GetTerm())}
	}
	n.unanswered.tick(status.RaftState == raft.StateLeader, n.inlets.majorityHeardAt(n.voters))
	switch {
	case status.RaftState == raft.StateLeader:
		for _, id := range n.voters {
			if id != n.id && unheard(id) {
				n.step(alive(id, n.id))
			}
		}
	case status.Lead != raft.None && unheard(status.Lead):
		n.send(alive(n.id, status.Lead))
		return
	case status.Lead == raft.None && n.elections.votesAwaitDisks(status):
		return
	}
	n.silence.suspect(status)
	n.raft.Tick()
	n.Succession.prolong(status.LeadTransferee)
}

// upkeep is the work that is due about once a heartbeat.
func (t *ticker) upkeep() {
	n := t.node
	t.lastUpkeep = time.Now()
	n.catchUps.due = n.catchUps.due || len(n.catchUps.running) > 0
	n.settle()
	status := n.raft.BasicStatus()
	n.reporter.reviewHealth(status)
	if status.RaftState == raft.StateLeader {
		n.offers.expire()
		n.changes.payMarker()
		n.changes.promoteLearners()
	}
	// Each may begin a hand-over, which the next must see.
	n.abdication.review(status)
	n.preference.review(n.raft.BasicStatus())
	n.blockage.review(n.raft.BasicStatus())
	n.transfer.steer(status)
	n.reviewSlowdown(status)
	t.trim()
	n.publishRoute()
	n.Routes.SetRoundTrip(n.prober.distance(status.Lead, n.voters))
	n.reporter.announce()
	n.greeter.saveEvidence()
	n.metrics.observe(status, n.proposals.entries(), n.isLearner())
}

func (t *ticker) trim() {
	n := t.node
	if n.transfer.swapping {
		return
	}
	n.Store.Trim(min(n.raft.BasicStatus().Applied, n.writer.synced.Load()), t.logHold(), n.peers.awaited()...)
}

// logHold returns the index after which others need this node's log.
func (t *ticker) logHold() uint64 {
	n := t.node
	hold := n.Hold()
	if n.transfer.cancel == nil { // else its own file may need the room, and it is too far behind to feed a peer
		hold = min(hold, n.peers.hold())
	}
	for _, o := range n.offers.open {
		hold = min(hold, o.index)
	}
	return hold
}

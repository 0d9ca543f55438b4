package raftnode

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// keepTime ticks until the node stops. The ticks that a paused process missed
// are not made up for, so a pause does not end in an election.
func (n *Node) keepTime() {
	n.nextTick.Reset(n.HeartbeatInterval)
	defer n.nextTick.Stop()
	for {
		select {
		case <-n.nextTick.C:
			n.nextTick.Reset(n.HeartbeatInterval)
			n.drive(func() {
				n.tickClocks()
				n.upkeep()
			})
		case <-n.ctx.Done():
			return
		}
	}
}

// tickWithLeader lets a heartbeat stand in for a follower's tick, which halves
// its wake-ups while it is idle.
func (n *Node) tickWithLeader() {
	n.nextTick.Reset(n.HeartbeatInterval * 3 / 2)
	if time.Since(n.lastUpkeep) > n.HeartbeatInterval/2 {
		n.upkeep()
	}
}

// tickClocks moves raft's clocks on, but takes no silence for a peer's that is
// this node's own. In a process that is short of processors, timers fire on
// time while the goroutines that read sockets wait behind thousands of others.
// Nor does an election time out while its votes are being synced.
func (n *Node) tickClocks() {
	status := n.raft.BasicStatus()
	unheard := func(id uint64) bool {
		return time.Since(n.lastHeard[id]) > 2*n.HeartbeatInterval && n.inlet(id).backlogged()
	}
	// A response without a context tells raft only that its sender is alive.
	alive := func(from, to uint64) *raftpb.Message {
		return &raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: &from, To: &to, Term: new(status.GetTerm())}
	}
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
}

// upkeep is the work that is due about once a heartbeat.
func (n *Node) upkeep() {
	n.lastUpkeep = time.Now()
	n.refills.due = n.refills.due || len(n.refills.running) > 0
	n.settle()
	status := n.raft.BasicStatus()
	n.reviewHealth(status)
	if status.RaftState == raft.StateLeader {
		n.offers.expire()
		n.changes.payMarker()
		n.changes.promoteLearners()
		n.Succession.handOverIfStalled(status)
	}
	n.preference.review(status)
	n.transfer.steer(status)
	n.trim()
	n.publishRoute()
	n.Routes.SetDistance(n.prober.distance(status.Lead, n.voters))
	n.announce()
	n.saveEvidence()
	n.metrics.observe(status, n.proposals.entries(), n.isLearner())
}

func (n *Node) trim() {
	if n.transfer.swapping {
		return
	}
	n.Store.Trim(min(n.raft.BasicStatus().Applied, n.writer.synced.Load()), n.logHold())
}

// logHold returns the index after which others need this node's log.
func (n *Node) logHold() uint64 {
	hold := n.Hold()
	if n.transfer.cancel == nil { // else its own file may need the room, and it is too far behind to feed a peer
		hold = min(hold, n.peers.hold())
	}
	for _, o := range n.offers.open {
		hold = min(hold, o.index)
	}
	return hold
}

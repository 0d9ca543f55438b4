package raftnode

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// clock moves raft's time on, and does what is due with each heartbeat.
type clock struct {
	node *Node
	next *time.Timer
	// lastUpkeep is used inside drive.
	lastUpkeep time.Time
}

// run ticks until the node stops. The ticks that a paused process missed
// are not made up for, so a pause does not end in an election.
func (c *clock) run() {
	n := c.node
	c.next.Reset(n.HeartbeatInterval)
	defer c.next.Stop()
	for {
		select {
		case <-c.next.C:
			c.next.Reset(n.HeartbeatInterval)
			n.drive(func() {
				c.tick()
				c.upkeep()
			})
		case <-n.ctx.Done():
			return
		}
	}
}

// tickWithLeader lets a heartbeat stand in for a follower's tick, which halves
// its wake-ups while it is idle.
func (c *clock) tickWithLeader() {
	n := c.node
	c.next.Reset(n.HeartbeatInterval * 3 / 2)
	if time.Since(c.lastUpkeep) > n.HeartbeatInterval/2 {
		c.upkeep()
	}
}

// tick moves raft's clocks on, but takes no silence for a peer's that is
// this node's own. In a process that is short of processors, timers fire on
// time while the goroutines that read sockets wait behind thousands of others.
// Nor does an election time out while its votes are being synced.
func (c *clock) tick() {
	n := c.node
	status := n.raft.BasicStatus()
	unheard := func(id uint64) bool {
		return time.Since(n.lastHeard[id]) > 2*n.HeartbeatInterval && n.inboundLink(id).backlogged()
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
func (c *clock) upkeep() {
	n := c.node
	c.lastUpkeep = time.Now()
	n.refills.due = n.refills.due || len(n.refills.byID) > 0
	n.settle()
	status := n.raft.BasicStatus()
	n.reporter.reviewHealth(status)
	if status.RaftState == raft.StateLeader {
		n.offers.expire()
		n.changes.promoteLearners()
		n.elections.handOverIfStalled(status)
	}
	n.transfers.steer(status)
	c.trim()
	n.publishRoute()
	n.Routes.SetDistance(n.prober.distance(status.Lead, n.voters))
	n.reporter.announce()
	n.vetting.saveEvidence()
	n.metrics.observe(status, len(n.proposals.byIndex), n.isLearner())
}

func (c *clock) trim() {
	n := c.node
	if n.transfers.holdsAppends() {
		return
	}
	hold := min(n.peers.hold(), n.Hold())
	for _, o := range n.offers.byID {
		hold = min(hold, o.index)
	}
	n.Store.Trim(min(n.raft.BasicStatus().Applied, n.writer.synced.Load()), hold)
}

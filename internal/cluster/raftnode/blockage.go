package raftnode

// What raft sends to a leader is small, and goes on links that are open already. So raft keeps a leader that no write
// can reach, as when the way to its machine loses full-sized packets. Its followers test that way, and report the
// outcome. The leader hands over once most voters cannot call it, and can call each other.

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/cluster/peer"
)

// blockage finds a leader that takes no calls. But for term, it is used inside drive.
type blockage struct {
	node *Node
	// term is the one whose leader has failed this node's last test, or zero.
	term     atomic.Uint64
	testing  bool
	testedAt time.Time
	// rumoured is the last term that a peer has reported since the last test.
	rumoured uint64
	// The next hand-over is not before rested.
	rested time.Time
}

// hear takes each report of a peer.
func (b *blockage) hear(r report) { b.rumoured = max(b.rumoured, r.BlockedTerm) }

// review is called about once a heartbeat.
func (b *blockage) review(status raft.BasicStatus) {
	switch n := b.node; {
	case status.RaftState == raft.StateLeader:
		b.handOver(status)
	case status.Lead == raft.None || !slices.Contains(n.voters, n.id):
		b.testedAt = time.Now()
	case !b.testing && b.due(status.GetTerm()):
		b.testing, b.rumoured = true, 0
		others := slices.DeleteFunc(slices.Clone(n.voters), func(id uint64) bool { return id == n.id || id == status.Lead })
		n.tasks.Go(func() {
			if !b.blocked(n.ctx, status.Lead, others) {
				b.term.Store(0)
			} else if b.term.Swap(status.GetTerm()) != status.GetTerm() {
				n.Logger.Warn("the leader answers on its open link, but no call of full-sized packets reaches it: check the MTU and the firewall on the way", "leader", hexID(status.Lead))
			}
			n.drive(func() { b.testing, b.testedAt = false, time.Now() })
		})
	}
}

func (b *blockage) due(term uint64) bool {
	way, _ := b.node.Routes.Get()
	age := time.Since(b.testedAt)
	return age >= blockageInterval || age >= blockagePause && (b.term.Load() == term || b.rumoured == term || b.node.Network.CallsFail(way.Upstream))
}

// blocked reports whether the leader takes no calls though it is quick on its link, and another voter does take them.
// A leader that is slow or gone is not blocked, and nor is one that is no worse than the rest.
func (b *blockage) blocked(ctx context.Context, leader uint64, others []uint64) bool {
	n := b.node
	quick := func(id uint64) bool {
		in := n.inlet(id)
		return in != nil && n.prober.provesAlive(ctx, in, n.HeartbeatInterval+2*in.conn.RoundTrip())
	}
	return len(others) > 0 && quick(leader) && !n.Network.TakesCalls(ctx, peer.Address{Member: leader}) && quick(leader) &&
		slices.ContainsFunc(others, func(id uint64) bool { return quick(id) && n.Network.TakesCalls(ctx, peer.Address{Member: id}) })
}

func (b *blockage) handOver(status raft.BasicStatus) {
	n := b.node
	if b.rumoured != status.GetTerm() || status.LeadTransferee != raft.None || time.Now().Before(b.rested) {
		return
	}
	reports := n.peers.recent(health.ReportLifetime)
	complains := func(id uint64) bool { return reports[id].BlockedTerm == status.GetTerm() }
	if !hasMajority(n.voters, complains) || !n.Health.CanElect() {
		return
	}
	sameSide := slices.DeleteFunc(slices.Clone(n.voters), complains) // of whatever is in the way
	if next := n.Succession.successor(sameSide...); next.prospect != health.Unfit {
		n.Logger.Warn("handing over the lead, since most voters' calls do not arrive here: check the MTU and the firewall",
			"to", hexID(next.id))
		b.rested = time.Now().Add(handOverRest * n.ElectionTimeout)
		n.Succession.begin(next.id)
	}
}

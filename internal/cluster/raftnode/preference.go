package raftnode

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/swapline/swapline/internal/cluster/peer"
)

// preference passes the lead to a voter with a higher priority.
type preference struct {
	node *Node
	// outranked is since when, or zero.
	outranked time.Time
	// reached is the best voter that has passed a test of its calls since then, if any. The next test is not before retest.
	reached uint64
	testing bool
	retest  time.Time
	// triedDisks is when it last appended an entry only to have the syncs timed.
	triedDisks time.Time
}

// review is called inside drive, about once a heartbeat.
func (p *preference) review(status raft.BasicStatus) {
	n, now := p.node, time.Now()
	var candidates []uint64
	if status.RaftState == raft.StateLeader && status.LeadTransferee == raft.None {
		candidates = p.candidates()
		newlyOutranked := len(candidates) > 0 && p.outranked.IsZero()
		if now.Sub(p.triedDisks) > diskTrialPause && (newlyOutranked || n.Health.OutrankedBySlow()) {
			p.tryDisks(status, now)
		}
	}
	next := p.reached
	switch {
	case len(candidates) == 0 || !n.Health.CanElect():
		p.outranked = time.Time{}
	case p.outranked.IsZero():
		p.outranked, p.reached = now, raft.None
	case !slices.Contains(candidates, next):
		p.test(candidates)
	case now.Sub(p.outranked) >= outrankedBeats*n.HeartbeatInterval:
		n.Logger.Info("handing the lead to a preferred voter", "to", hexID(next))
		n.Succession.begin(next)
	case next != candidates[0]: // a better one may pass while the hand-over waits
		p.test(candidates)
	}
}

// tryDisks has every voter time a sync, which on an idle cluster none has reason to. A preferred voter's
// disk may have turned slow since its last, or quick again.
func (p *preference) tryDisks(status raft.BasicStatus, now time.Time) {
	n := p.node
	if n.changes.admitWrites(status) == nil && n.changes.appendMarker() == nil {
		p.triedDisks = now
	}
}

// candidates returns the voters that should lead in this one's place, best first.
func (p *preference) candidates() (voters []uint64) {
	n := p.node
	for {
		next := n.Succession.successor(voters...)
		if next.priority <= n.Health.Place.Priority || n.Succession.prioritiesIgnored.Load() {
			return voters
		}
		voters = append(voters, next.id)
	}
}

// test finds the first of the voters that large writes would reach. One follows well enough without them: see blockage.go.
func (p *preference) test(voters []uint64) {
	if p.testing || time.Now().Before(p.retest) {
		return
	}
	n := p.node
	p.testing = true
	n.tasks.Go(func() {
		reached := raft.None
		if i := slices.IndexFunc(voters, func(id uint64) bool { return n.Network.TakesCalls(n.ctx, peer.Address{Member: id}) }); i >= 0 {
			reached = voters[i]
		}
		n.drive(func() { p.reached, p.testing, p.retest = reached, false, time.Now().Add(blockagePause) })
	})
}

package raftnode

// What members settle among themselves through their reports, outside raft.

import (
	"context"

	"github.com/swapline/swapline/internal/wait"
)

// Audit is the hash of a member's state at one index.
type Audit struct{ Index, Hash uint64 }

// AgreedAudit tells the peers this node's latest hash. It returns the one that
// a majority of the voters has, if any, and how many members dispute it.
func (n *Node) AgreedAudit(own Audit) (agreed Audit, disputed int) {
	n.peers.audit.Store(&own)
	known := n.peers.membership.Load()
	if known == nil {
		return Audit{}, 0
	}
	audits := map[uint64]Audit{n.Store.Identity().Member: own}
	for id, r := range n.peers.recent(reportLifetime) {
		audits[id] = r.Audit
	}
	voters := confState(known.members).GetVoters()
	for _, candidate := range audits {
		if hasMajority(voters, func(id uint64) bool { return audits[id] == candidate }) {
			agreed = candidate
		}
	}
	for _, audit := range audits {
		if audit.Index == agreed.Index && audit != agreed {
			disputed++
		}
	}
	return agreed, disputed
}

// TakeTurn claims the right to heavy disk work, unless another member has it or
// is swapping. It is a courtesy: members that cannot hear each other both get it.
func (n *Node) TakeTurn(ctx context.Context) (release func(), ok bool) {
	taken := func() bool {
		for _, r := range n.peers.recent(reportLifetime) {
			if r.HasTurn || r.NeedsLogAfter != 0 {
				return true
			}
		}
		return false
	}
	if taken() {
		return nil, false
	}
	n.peers.hasTurn.Store(true)
	release = func() { n.peers.hasTurn.Store(false) }
	// Two that claim at once hear of each other meanwhile, and both stand back.
	if wait.Sleep(ctx, 4*n.HeartbeatInterval) && !taken() {
		return release, true
	}
	release()
	return nil, false
}

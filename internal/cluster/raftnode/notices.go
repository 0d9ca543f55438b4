package raftnode

// What members settle among themselves through their reports, outside raft.

import (
	"cmp"

	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/node/store"
)

// Audit is the hash of a member's state at one index.
type Audit struct{ Index, Hash uint64 }

// A StateHash is a member's part in an audit.
type StateHash struct {
	Audit
	// Origin is the member whose applying made the state, and Build stands for the
	// code that holds it.
	Origin, Build uint64
}

// StateHashes tells the peers this node's latest hash. It returns that of each
// member that has been heard from lately, this one too, and the voters.
func (n *Node) StateHashes(own StateHash) (hashes map[uint64]StateHash, voters []uint64) {
	if *n.peers.ownHash.Swap(&own) != own {
		n.drive(n.reporter.announce) // ahead of any change of members that a dispute over it lets in
	}
	hashes = map[uint64]StateHash{n.Store.Identity().Member: own}
	for id, r := range n.peers.recent(health.ReportLifetime) {
		hashes[id] = r.Ballot
	}
	if known := n.peers.membership.Load(); known != nil {
		voters = confState(known.members).GetVoters()
	}
	return hashes, voters
}

// AnyDisputed reports whether this member's state is in dispute, or that of one heard from lately.
func (n *Node) AnyDisputed() bool { return n.PeerDisputed() != 0 || n.Store.Disputed() }

// PeerDisputed returns an index at which a member that was heard from lately is in dispute, or zero if none is.
func (n *Node) PeerDisputed() (index uint64) {
	for _, r := range n.peers.recent(health.ReportLifetime) {
		if r.Disputed {
			index = max(index, cmp.Or(r.Ballot.Index, r.Applied, 1)) // it has no hash after a restart
		}
	}
	return index
}

// Cleared returns the index of the last dispute that this member has come through, or one heard from lately.
func (n *Node) Cleared() uint64 {
	index := n.Store.Identity().Cleared
	for _, r := range n.peers.recent(health.ReportLifetime) {
		index = max(index, r.Cleared)
	}
	return index
}

// originOf returns the origin of a peer's file, which is unknown until it has reported.
func (p *peers) originOf(id uint64) uint64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return cmp.Or(p.reports[id].Origin, store.UnknownOrigin)
}

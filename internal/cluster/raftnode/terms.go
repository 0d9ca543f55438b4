package raftnode

// Terms count by ones from the fourth version on. Before that, epochs have no IDs, and replicas
// tell them apart by term alone. So a term then counts elections in its millions, and the rest of it comes from the
// voters' runs, which a rollback does not repeat. Rivals in one election know the same runs, and stand in one term.

import (
	"cmp"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/state"
)

// termsPerElection is the range of terms from which one election takes its own, before the fourth version.
const termsPerElection = 1_000_000

// ElectionsBetween counts the elections after one term, up to a later one.
func ElectionsBetween(from, to uint64) uint64 {
	return cmp.Or(to/termsPerElection-from/termsPerElection, to-from)
}

// termInPlaceOf returns the term that this node takes where raft would take this one.
func (e *elections) termInPlaceOf(term uint64) uint64 {
	n := e.node
	if n.Store.Version() >= state.EpochsSince {
		return term
	}
	runs := n.witness.Boot() + n.peers.sumOfBoots(n.voters)
	return (term/termsPerElection+1)*termsPerElection + runs%(termsPerElection-2) + 1
}

// chooseTerm has a new candidate stand in that term, in place of raft's choice, which
// must not yet have been saved or sent. It has won its pre-vote, so it needs no other.
func (e *elections) chooseTerm() {
	n := e.node
	status := n.raft.BasicStatus()
	if status.RaftState != raft.StateCandidate || status.GetTerm() == e.chosenTerm {
		return
	}
	if e.chosenTerm = e.termInPlaceOf(status.GetTerm()); e.chosenTerm != status.GetTerm() {
		n.step(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: &n.id, To: &n.id, Term: new(e.chosenTerm - 1)})
	}
}

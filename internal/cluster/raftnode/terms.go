package raftnode

// Logs are compared by terms, so no two leaders may have the same. Raft counts on
// voters to remember theirs, which those that were rolled back do not. But they have
// started again since, so a term counts elections in its millions, and the rest of it
// comes from the voters' runs. Rivals in one election know the same runs, and stand in one term.

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// TermsPerElection is the range of terms from which one election takes its own.
const TermsPerElection = 1_000_000

// electionOf returns the number of a term's election. Earlier releases count within one.
func electionOf(term uint64) uint64 { return term / TermsPerElection }

// termInPlaceOf returns the term that this node takes where raft would take this one.
func (n *Node) termInPlaceOf(term uint64) uint64 {
	runs := n.witness.Boot() + n.peers.sumOfBoots(n.voters)
	return (electionOf(term)+1)*TermsPerElection + runs%(TermsPerElection-2) + 1
}

// chooseTerm has a new candidate stand in the next election's term, in place of raft's choice,
// which must not yet have been saved or sent. It has won its pre-vote, so it needs no other.
func (n *Node) chooseTerm() {
	status := n.raft.BasicStatus()
	if status.RaftState != raft.StateCandidate || status.GetTerm() == n.chosenTerm {
		return
	}
	n.chosenTerm = n.termInPlaceOf(status.GetTerm())
	before := n.chosenTerm - 1
	n.step(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: &n.id, To: &n.id, Term: &before})
}

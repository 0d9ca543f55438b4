package raftnode

// Package proof says which sets of voters suffice. This file applies that to the members that a node knows.

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/cluster/join"
	"github.com/swapline/swapline/internal/cluster/proof"
	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/state"
)

// suffices reports whether these voices may elect a leader. It is called inside drive.
func (n *Node) suffices(voice func(id uint64) proof.Voice) bool {
	if proof.ProvenMajority(n.voters, voice) {
		return true
	}
	return proof.Suffices(n.voters, n.excusingVacant(voice)) && !n.mayLackAVoter()
}

// mayLackAVoter reports whether the log ends in a change of voters that may have committed unknown to this node.
// A learner could then have become a voter, and be the only one that remembers a write.
// It has not if no member knows of such a commit, and the voters and that learner all say so.
func (n *Node) mayLackAVoter() bool {
	index := n.Store.UnmarkedChange(n.Store.LastIndex())
	if index <= n.membersIndex {
		return false
	}
	change, known := n.changeAt(index)
	heard := n.standstill.heard()
	return slices.ContainsFunc(n.members, func(m state.Member) bool {
		if m.ID == n.id || n.vacant(m.ID) {
			return false
		}
		if report, connected := heard[m.ID]; connected {
			return report.Committed.Index >= index
		}
		// Any other learner has promised nothing, and may be a read replica that needs a leader to become one.
		return !m.Learner || !known || change.Kind == state.MemberPromote && change.ID == m.ID
	})
}

// vacant reports whether a voter is one that a forced promotion went without, and that has not joined since.
func (n *Node) vacant(id uint64) bool {
	identity := n.Store.Identity()
	return len(identity.Regions.Takeovers) > 0 && join.Vacant(identity.Cluster, id)
}

// excusingVacant counts vacant voters as present. No disk has promised anything in their name, so nobody
// need wait for them. The result must not be used to count a majority.
func (n *Node) excusingVacant(voice func(id uint64) proof.Voice) func(id uint64) proof.Voice {
	return func(id uint64) proof.Voice {
		if n.vacant(id) {
			return proof.Unproven
		}
		return voice(id)
	}
}

// after reports whether a voter whose log ends at p would refuse its vote to a log that ends at other.
func (p position) after(other position) bool {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index)) > 0
}

func (r report) logEnd() position { return position{Index: r.Last, Term: r.LastTerm} }

// mayHelpCandidate applies the rule on behalf of a candidate of release 5, which would win with four unproven
// voters of five. It reports whether the voters that could grant this request suffice. It is called inside drive.
func (n *Node) mayHelpCandidate(request *raftpb.Message) bool {
	if n.Store.Version() >= compat.Sixth {
		return true
	}
	heard := n.standstill.heard()
	log := position{Index: request.GetIndex(), Term: request.GetLogTerm()}
	if heard[request.GetFrom()].WaitsForAll || n.standstill.waivedFor(log) {
		return true
	}
	voices := map[uint64]proof.Voice{n.id: n.prover.voice()}
	allProven := n.prover.proven.Load()
	for id, report := range heard {
		allProven = allProven && !report.Unproven
		if !report.logEnd().after(log) {
			voices[id] = voiceOf(report.Unproven)
		}
	}
	// Among proven voters the two releases agree, and an election need not wait for their reports.
	return allProven || n.suffices(func(id uint64) proof.Voice { return voices[id] })
}

package raftnode

import (
	"cmp"
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/cluster/proof"
)

// Raft leaves RejectHint unused in the messages of an election, and the third release passes over it there.
const (
	// hintWeighsGrants marks a request from a candidate that tells unproven grants from others.
	hintWeighsGrants uint64 = 1
	// hintUnproven marks a grant from a voter whose disk is not proven.
	hintUnproven uint64 = 1
)

// tally keeps a candidate's grants from raft, which would take any majority, until
// they suffice (see package proof). Every election passes through it, a hand-over
// too. So does a pre-vote, so that a cluster which waits raises no terms. It is used inside drive.
type tally struct {
	node *Node
	// grants are those of the present round, by voter.
	grants map[uint64]grant
	// logs is where each peer's log ended when it last stood, since there was a leader.
	logs map[uint64]position
}

type grant struct {
	message *raftpb.Message
	// link is the one on which it came. Once that has ended, its sender may have forgotten the vote.
	link *inlet
}

func newTally(n *Node) *tally {
	return &tally{node: n, grants: map[uint64]grant{}, logs: map[uint64]position{}}
}

func asksForVote(m *raftpb.Message) bool {
	return m.GetType() == raftpb.MsgVote || m.GetType() == raftpb.MsgPreVote
}

func grantsVote(m *raftpb.Message) bool {
	return (m.GetType() == raftpb.MsgVoteResp || m.GetType() == raftpb.MsgPreVoteResp) && !m.GetReject()
}

// mark adds its hint to a message that is about to leave.
func (t *tally) mark(m *raftpb.Message) {
	switch {
	case asksForVote(m):
		m.RejectHint = new(hintWeighsGrants)
	case grantsVote(m) && !t.node.prover.proven.Load():
		m.RejectHint = new(hintUnproven)
	}
}

// count takes a grant, and hands raft all those of its round once they suffice.
func (t *tally) count(m *raftpb.Message) {
	n, status := t.node, t.node.raft.BasicStatus()
	switch {
	case status.RaftState == raft.StatePreCandidate && m.GetType() == raftpb.MsgPreVoteResp:
	case status.RaftState == raft.StateCandidate && m.GetType() == raftpb.MsgVoteResp && m.GetTerm() == status.GetTerm():
	default:
		return
	}
	maps.DeleteFunc(t.grants, func(_ uint64, g grant) bool { return !sameRound(g.message, m) })
	t.grants[m.GetFrom()] = grant{m, n.inlet(m.GetFrom())}
	if !proof.Suffices(n.voters, t.voice) && !n.standstill.waived() {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(t.grants)) {
		_ = n.raft.Step(t.grants[id].message) // it counts each voter once
	}
}

// sameRound reports whether a grant answers the same request as a later one. Rounds
// of pre-votes share a term, and each begins with the candidate's own grant.
func sameRound(earlier, later *raftpb.Message) bool {
	if later.GetType() == raftpb.MsgPreVoteResp {
		return earlier.GetType() == raftpb.MsgPreVoteResp && later.GetFrom() != later.GetTo()
	}
	return earlier.GetType() == raftpb.MsgVoteResp && earlier.GetTerm() == later.GetTerm()
}

func (t *tally) voice(id uint64) proof.Voice {
	g, granted := t.grants[id]
	if !granted {
		return proof.Absent
	}
	return voiceOf(g.message.GetRejectHint() == hintUnproven || g.link != t.node.inlet(id))
}

// admits reports whether raft may answer a request for votes.
func (t *tally) admits(m *raftpb.Message) bool {
	n, status := t.node, t.node.raft.BasicStatus()
	if m.GetType() == raftpb.MsgVote && m.GetTerm() == status.GetTerm() && m.GetFrom() == status.GetVote() {
		return false // a candidate asks once, so this one has forgotten the term, and may have led in it
	}
	t.logs[m.GetFrom()] = position{m.GetIndex(), m.GetLogTerm()}
	return n.prover.proven.Load() || m.GetRejectHint() == hintWeighsGrants || n.standstill.waived() || t.couldWin(m.GetFrom())
}

// couldWin applies the rule for a candidate of the third release, which takes any majority. It
// reports whether enough voters have stood with logs that go no further than the candidate's.
func (t *tally) couldWin(candidate uint64) bool {
	n, theirs := t.node, t.logs[candidate]
	return proof.Suffices(n.voters, func(id uint64) proof.Voice {
		if log, stood := t.logs[id]; id == n.id || stood && cmp.Or(cmp.Compare(log.Term, theirs.Term), cmp.Compare(log.Index, theirs.Index)) <= 0 {
			return proof.Unproven
		}
		return proof.Absent
	})
}

// led forgets the peers' logs, which grow while there is a leader.
func (t *tally) led() { clear(t.logs) }

package raftnode

import (
	"context"
	"slices"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/apply"
)

var (
	// ErrNotLeader is a definite refusal: nothing happened, and the request
	// may be sent again, to whoever leads by then.
	ErrNotLeader = rpctypes.ErrGRPCNotLeader
	// errUnknown means that a proposal may or may not take effect.
	errUnknown = rpctypes.ErrGRPCTimeout
)

// proposal is a request that waits for the entry at its index.
type proposal struct {
	term uint64
	done func(state.Result)
}

// Propose replicates commands in one batch, and returns their results once
// they are applied here. Both the error and a result's can be ErrNotLeader.
// The caller must finish or discard each result.
func (n *Node) Propose(ctx context.Context, commands []state.Command) ([]state.Result, error) {
	entries := make([]*raftpb.Entry, len(commands))
	for i, command := range commands {
		entries[i] = &raftpb.Entry{Data: command}
	}
	return n.propose(ctx, entries, n.changes.admitWrites)
}

// propose lets vet refuse the entries, in the very state in which the leader would take them.
func (n *Node) propose(ctx context.Context, entries []*raftpb.Entry, vet func(raft.BasicStatus) error) ([]state.Result, error) {
	results, refusal := newResults(len(entries)), ErrNotLeader
	n.drive(func() {
		status, first := n.raft.BasicStatus(), n.Store.LastIndex()+1
		if status.RaftState != raft.StateLeader {
			return
		}
		if refusal = vet(status); refusal != nil {
			return
		}
		if n.raft.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: &n.id, Entries: entries}) != nil {
			refusal = ErrNotLeader
			return
		}
		for i := range entries {
			n.await(first+uint64(i), proposal{status.GetTerm(), func(r state.Result) { results.set(i, r) }})
		}
	})
	if refusal != nil {
		return nil, refusal
	}
	select {
	case <-results.complete:
		return results.all, nil
	case <-ctx.Done():
	case <-n.ctx.Done():
	}
	results.abandon()
	n.metrics.proposalsFailed.Add(float64(len(entries)))
	return nil, errUnknown
}

func (n *Node) await(index uint64, p proposal) {
	// An entry that was overwritten here may survive on a peer, and win yet.
	if earlier, ok := n.proposals[index]; ok {
		earlier.done(state.Result{Err: errUnknown})
	}
	n.proposals[index] = p
}

// apply hands committed entries to the applier, in runs that end at each change of
// members. Raft holds no election until it hears that a change is applied, and a long
// command after the change may be waiting for one (see barrier.go).
func (n *Node) apply(m *raftpb.Message) {
	n.changes.committed(m.GetEntries())
	for rest := m.GetEntries(); len(rest) > 0; {
		end := slices.IndexFunc(rest[:len(rest)-1], isChange) + 1
		if end == 0 {
			end = len(rest)
		}
		n.applyRun(rest[:end])
		rest = rest[end:]
	}
}

func (n *Node) applyRun(run []*raftpb.Entry) {
	entries := make([]apply.Entry, len(run))
	for i, e := range run {
		entries[i] = apply.FromLog(e)
		p, ok := n.proposals[e.GetIndex()]
		if !ok {
			continue
		}
		delete(n.proposals, e.GetIndex())
		// Another leader's entry took the index, or raft blanked a second
		// membership change: the proposal can never be applied.
		if p.term != e.GetTerm() || len(e.GetData()) == 0 {
			p.done(state.Result{Err: ErrNotLeader})
		} else {
			entries[i].Done = p.done
		}
	}
	n.refuseProposalsBefore(entries[len(entries)-1].Term)
	last := entries[len(entries)-1].Index
	n.storage.handed.Store(last)
	n.Store.Applier.Enqueue(entries, func(members []state.Member) {
		n.storage.readAhead()
		n.drive(func() {
			if members != nil {
				wasLearner := n.isLearner()
				n.reconfigure(members, last)
				if wasLearner && !n.isLearner() && isChange(run[len(run)-1]) {
					n.changes.promotedAt = last
				}
			}
			n.step(&raftpb.Message{Type: raftpb.MsgStorageApplyResp.Enum(), From: new(raft.LocalApplyThread), To: &n.id, Entries: run})
		})
	})
}

// refuseProposalsBefore ends the proposals that an entry of this term has shut
// out by committing ahead of them: terms never fall along a log.
func (n *Node) refuseProposalsBefore(term uint64) {
	if term == n.committedTerm {
		return
	}
	n.committedTerm = term
	for index, p := range n.proposals {
		if p.term < term {
			delete(n.proposals, index)
			p.done(state.Result{Err: ErrNotLeader})
		}
	}
}

// abandonRequests gives up on all that waits for raft.
func (n *Node) abandonRequests() {
	n.polls.abandon()
	for _, p := range n.proposals {
		p.done(state.Result{Err: errUnknown})
	}
	clear(n.proposals)
}

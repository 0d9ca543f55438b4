package raftnode

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/node/apply"
	"github.com/swapline/swapline/internal/state"
)

var (
	// ErrNotLeader is a definite refusal: nothing happened, and the request
	// may be sent again, to whoever leads by then.
	ErrNotLeader = rpctypes.ErrGRPCNotLeader
	// errUnknown means that a proposal may or may not take effect.
	errUnknown = rpctypes.ErrGRPCTimeout
)

// Propose replicates commands in one batch, and returns their results once they are applied here. Both the error
// and a result's can be ErrNotLeader, and a result can be [state.OutOfScope]. The caller must finish or discard each.
func (n *Node) Propose(ctx context.Context, commands []state.Command) ([]state.Result, error) {
	entries, all := make([]*raftpb.Entry, len(commands)), make([]raftpb.Entry, len(commands))
	for i, command := range commands {
		all[i].Data, entries[i] = command, &all[i]
	}
	return n.propose(ctx, entries, n.changes.admitWrites)
}

// propose lets vet refuse the entries, in the very state in which the leader would take them.
func (n *Node) propose(ctx context.Context, entries []*raftpb.Entry, vet func(raft.BasicStatus) error) ([]state.Result, error) {
	var (
		refusal = ErrNotLeader
		p       *proposal
		misfits []int
		open    state.Scope
	)
	n.drive(func() {
		status, last := n.raft.BasicStatus(), n.Store.LastIndex()
		if status.RaftState != raft.StateLeader {
			return
		}
		if refusal = vet(status); refusal != nil {
			return
		}
		scopes := n.scopes // a marker that raft drops closes nothing
		entries, misfits = scopes.sift(entries, status.GetTerm(), last)
		if open = (state.Scope{Term: status.GetTerm(), After: status.GetCommit()}); len(entries) == 0 {
			return
		}
		if n.raft.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: &n.id, Entries: entries}) != nil {
			refusal = ErrNotLeader
			return
		}
		p = newProposal(status.GetTerm(), last+1, len(entries))
		n.proposals, n.scopes = append(n.proposals, p), scopes
	})
	if refusal != nil {
		return nil, refusal
	}
	results, err := n.await(ctx, p)
	if err != nil {
		return nil, err
	}
	for _, place := range misfits {
		results = slices.Insert(results, place, state.OutOfScope(open))
	}
	return results, nil
}

// await returns the results of a proposal, which may be nil.
func (n *Node) await(ctx context.Context, p *proposal) ([]state.Result, error) {
	if p == nil {
		return nil, nil
	}
	select {
	case <-p.complete:
		return p.results, nil
	case <-ctx.Done():
	case <-n.ctx.Done():
	}
	p.abandon()
	n.metrics.proposalsFailed.Add(float64(len(p.results)))
	return nil, errUnknown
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
	n.backlog.tend()
}

func (n *Node) applyRun(run []*raftpb.Entry) {
	entries, bytes := make([]apply.Entry, len(run)), 0
	for i, e := range run {
		entries[i] = apply.FromLog(e)
		bytes += len(e.GetData())
	}
	n.proposals.match(entries, &n.commitSpeed)
	last := entries[len(entries)-1].Index
	n.backlog.handed = last
	handed := time.Now()
	n.Store.Applier.Enqueue(entries, func(members []state.Member) {
		n.speed.note(len(run), handed, time.Now())
		n.drive(func() {
			if members != nil {
				wasLearner := n.isLearner()
				n.reconfigure(members, last)
				if wasLearner && !n.isLearner() && isChange(run[len(run)-1]) {
					n.changes.promotedAt = last
				}
			}
			n.appliedBytes += int64(bytes)
			n.noteApplied(run)
		})
	})
}

// abandonRequests gives up on all that waits for raft.
func (n *Node) abandonRequests() {
	n.polls.abandon()
	n.proposals.abandon()
}

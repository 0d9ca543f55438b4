package raftnode

import (
	"context"
	"slices"
	"sync/atomic"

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

// proposals pairs the leader's requests with the entries that commit. It is used inside drive, but for propose.
type proposals struct {
	node    *Node
	byIndex map[uint64]proposal
	// committedTerm is that of the last entry handed to the applier.
	committedTerm uint64
}

// proposal is a request that waits for the entry at its index.
type proposal struct {
	term uint64
	done func(state.Result)
}

// Propose replicates commands in one batch, and returns their results once
// they are applied here. Both the error and a result's can be ErrNotLeader.
func (n *Node) Propose(ctx context.Context, commands []state.Command) ([]state.Result, error) {
	entries := make([]*raftpb.Entry, len(commands))
	for i, command := range commands {
		entries[i] = &raftpb.Entry{Data: command}
	}
	return n.proposals.propose(ctx, entries, func(status raft.BasicStatus) error {
		for _, command := range commands {
			if !command.ProposableIn(status.GetTerm()) { // its sender may have sent it again
				return ErrNotLeader
			}
		}
		return n.changes.admitWrites(status)
	})
}

// propose lets vet refuse the entries, in the very state in which the leader would take them.
func (ps *proposals) propose(ctx context.Context, entries []*raftpb.Entry, vet func(raft.BasicStatus) error) ([]state.Result, error) {
	n := ps.node
	var (
		results  = make([]state.Result, len(entries))
		finished = make(chan struct{})
		missing  atomic.Int64
		refusal  = ErrNotLeader
	)
	missing.Store(int64(len(entries)))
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
			ps.await(first+uint64(i), proposal{status.GetTerm(), func(r state.Result) {
				results[i] = r
				if missing.Add(-1) == 0 {
					close(finished)
				}
			}})
		}
	})
	if refusal != nil {
		return nil, refusal
	}
	select {
	case <-finished:
		return results, nil
	case <-ctx.Done():
	case <-n.ctx.Done():
	}
	n.metrics.proposalsFailed.Add(float64(len(entries)))
	return nil, errUnknown
}

func (ps *proposals) await(index uint64, p proposal) {
	// An entry that was overwritten here may survive on a peer, and win yet.
	if earlier, ok := ps.byIndex[index]; ok {
		earlier.done(state.Result{Err: errUnknown})
	}
	ps.byIndex[index] = p
}

// apply hands committed entries to the applier, in runs that end at each change of
// members. Raft holds no election until it hears that a change is applied, and a long
// command after the change may be waiting for one (see barrier.go).
func (ps *proposals) apply(m *raftpb.Message) {
	n := ps.node
	n.changes.committed(m.GetEntries())
	for rest := m.GetEntries(); len(rest) > 0; {
		end := slices.IndexFunc(rest[:len(rest)-1], isChange) + 1
		if end == 0 {
			end = len(rest)
		}
		ps.applyRun(rest[:end])
		rest = rest[end:]
	}
}

func (ps *proposals) applyRun(run []*raftpb.Entry) {
	n := ps.node
	entries := make([]apply.Entry, len(run))
	for i, e := range run {
		entries[i] = apply.FromLog(e)
		p, ok := ps.byIndex[e.GetIndex()]
		if !ok {
			continue
		}
		delete(ps.byIndex, e.GetIndex())
		// Another leader's entry took the index, or raft blanked a second
		// membership change: the proposal can never be applied.
		if p.term != e.GetTerm() || len(e.GetData()) == 0 {
			p.done(state.Result{Err: ErrNotLeader})
		} else {
			entries[i].Done = p.done
		}
	}
	ps.refuseBefore(entries[len(entries)-1].Term)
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

// refuseBefore ends the proposals that an entry of this term has shut
// out by committing ahead of them: terms never fall along a log.
func (ps *proposals) refuseBefore(term uint64) {
	if term == ps.committedTerm {
		return
	}
	ps.committedTerm = term
	for index, p := range ps.byIndex {
		if p.term < term {
			delete(ps.byIndex, index)
			p.done(state.Result{Err: ErrNotLeader})
		}
	}
}

// abandonRequests gives up on all that waits for raft.
func (n *Node) abandonRequests() {
	n.polls.abandon()
	for _, p := range n.proposals.byIndex {
		p.done(state.Result{Err: errUnknown})
	}
	clear(n.proposals.byIndex)
}

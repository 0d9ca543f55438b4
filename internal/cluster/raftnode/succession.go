package raftnode

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/swapline/swapline/internal/cluster/health"
)

// Succession passes the lead from this node to another voter.
type Succession struct {
	node              *Node
	prioritiesIgnored atomic.Bool
	priorityWaived    atomic.Bool
}

// WaivePriority says whether a leader is to take this node's priority for zero when it passes on the lead.
func (s *Succession) WaivePriority(waive bool) { s.priorityWaived.Store(waive) }

// IgnorePriorities says whether this node keeps the lead though another voter outranks it.
func (s *Succession) IgnorePriorities(ignore bool) { s.prioritiesIgnored.Store(ignore) }

// successor returns the voter best placed to lead next, if any: of the fit ones with
// the highest priority, or else of all, the one whose log goes furthest.
func (s *Succession) successor(except ...uint64) (best uint64, fit bool) {
	n := s.node
	var match uint64
	var priority uint16
	n.raft.WithProgress(func(id uint64, kind raft.ProgressType, p tracker.Progress) {
		if id == n.id || kind != raft.ProgressTypePeer || p.State != tracker.StateReplicate || !n.justHeard(id) || slices.Contains(except, id) {
			return
		}
		rank, _ := n.Health.Claim(id)
		if isFit := n.Health.IsFit(id); isFit && !fit || isFit == fit && cmp.Or(cmp.Compare(rank, priority), cmp.Compare(p.Match, match)) > 0 {
			best, fit, priority, match = id, isFit, rank, p.Match
		}
	})
	return best, fit
}

// handOverIfStalled passes the lead to a fit voter. Heartbeats touch neither the
// disk nor the applier, so raft would keep a stalled leader in office. So it would one whose state is in dispute.
func (s *Succession) handOverIfStalled(status raft.BasicStatus) {
	n := s.node
	part, disputed := n.Health.Stalled(), n.Store.Disputed()
	if part == health.NoPart && !disputed || status.LeadTransferee != raft.None || !n.Health.CanElect() {
		return
	}
	if next, fit := s.successor(); fit {
		n.Logger.Warn("handing over the lead", "stalled", part.String(), "disputed", disputed, "to", hexID(next))
		n.raft.TransferLeader(next)
	}
}

// HandOver passes the lead, if this node has it, to any voter that can take it.
func (s *Succession) HandOver(ctx context.Context) error {
	n := s.node
	next := raft.None
	n.drive(func() {
		if n.raft.BasicStatus().RaftState == raft.StateLeader {
			next, _ = s.successor()
		}
	})
	if next == raft.None {
		return nil
	}
	return s.MoveLeader(ctx, next)
}

// MoveLeader passes the lead from this node to a voter, and waits until it has it.
func (s *Succession) MoveLeader(ctx context.Context, to uint64) error {
	n := s.node
	err := ErrNotLeader
	n.drive(func() {
		if n.raft.BasicStatus().RaftState != raft.StateLeader {
			return
		}
		if m, ok := findMember(n.members, to); !ok || m.Learner {
			err = rpctypes.ErrGRPCBadLeaderTransferee
			return
		}
		err = nil
		n.raft.TransferLeader(to)
	})
	if err != nil {
		return err
	}
	// The successor syncs the last entries and its own vote, and then the others sync theirs.
	ctx, cancel := context.WithTimeout(ctx, 2*n.ElectionTimeout+3*min(n.Health.SyncTime(), 2*n.ElectionTimeout))
	defer cancel()
	for {
		way, valid := n.Routes.Get()
		if way.Leader == to {
			return nil
		}
		select {
		case <-valid.Done():
		case <-ctx.Done():
			return rpctypes.ErrGRPCTimeout
		}
	}
}

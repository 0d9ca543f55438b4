package raftnode

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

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
	// began is when the hand-over under way was first seen, or zero. It is used inside drive.
	began time.Time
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

// SyncTime returns how long the voters' disks make a hand-over take. It is zero while they are quick.
func (s *Succession) SyncTime() time.Duration {
	n := s.node
	return handOverSyncs * min(n.Health.LastingSyncTime(), 2*n.ElectionTimeout)
}

// prolong follows each tick, before which the lead was being passed to successor, if to anyone. Raft gives
// a hand-over up after an election timeout, and takes proposals again. On slow disks the successor would then never
// have the last entry, or would stand with a log that has fallen behind. So the hand-over is begun again at once.
func (s *Succession) prolong(successor uint64) {
	n := s.node
	status := n.raft.BasicStatus()
	switch {
	case successor == raft.None || status.RaftState != raft.StateLeader:
		s.began = time.Time{}
	case s.began.IsZero():
		s.began = time.Now()
	case status.LeadTransferee != raft.None:
	case time.Since(s.began) < s.SyncTime() && n.inlet(successor) != nil: // one that stands answers no heartbeat
		n.raft.TransferLeader(successor)
	default:
		s.began = time.Time{}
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
	ctx, cancel := context.WithTimeout(ctx, 2*n.ElectionTimeout+s.SyncTime())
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

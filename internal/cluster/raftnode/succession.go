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

	// The rest is used inside drive.

	// began is when the last hand-over did.
	began    time.Time
	attempts attempts
}

// attempts has the voters that were handed the lead, and have neither led nor restarted since.
// Every voter keeps them, since a hand-over that fails can bring another leader.
type attempts map[uint64]attempt

type attempt struct {
	at   time.Time
	rest time.Duration
}

func (a attempts) resting(id uint64) bool { return time.Since(a[id].at) < a[id].rest }

func (a attempts) note(id uint64, electionTimeout time.Duration) {
	rest := a[id].rest
	if !a.resting(id) { // or else it may be the same attempt, which the leader both begins and hears of
		rest = min(max(2*rest, handOverRest*electionTimeout), longestHandOverRest*electionTimeout)
	}
	a[id] = attempt{time.Now(), rest}
}

// WaivePriority says whether a leader is to take this node's priority for zero when it passes on the lead.
func (s *Succession) WaivePriority(waive bool) { s.priorityWaived.Store(waive) }

// IgnorePriorities says whether this node keeps the lead though another voter outranks it.
func (s *Succession) IgnorePriorities(ignore bool) { s.prioritiesIgnored.Store(ignore) }

// A candidate is a voter that could be handed the lead. The zero value is nobody.
type candidate struct {
	id       uint64
	prospect health.Prospect
	priority uint16 // zero unless it is ready
	match    uint64
}

func (c candidate) beats(other candidate) bool {
	return cmp.Or(
		cmp.Compare(c.prospect, other.prospect), cmp.Compare(c.priority, other.priority), cmp.Compare(c.match, other.match),
	) > 0
}

// successor returns the voter best placed to lead next, if any: by its prospect, its priority, and how far its log
// goes.
func (s *Succession) successor(except ...uint64) (best candidate) {
	n := s.node
	n.raft.WithProgress(func(id uint64, kind raft.ProgressType, p tracker.Progress) {
		if id == n.id || kind != raft.ProgressTypePeer || p.State != tracker.StateReplicate || !n.justHeard(id) || slices.Contains(except, id) {
			return
		}
		c := candidate{id: id, match: p.Match}
		c.prospect, c.priority = n.Health.Claim(id)
		if s.attempts.resting(id) {
			c.prospect, c.priority = min(c.prospect, health.Doubtful), 0
		}
		if c.beats(best) {
			best = c
		}
	})
	return best
}

// begin starts every hand-over. It is called inside drive, on the leader.
func (s *Succession) begin(to uint64) {
	n := s.node
	if to != n.id && to != n.raft.BasicStatus().LeadTransferee {
		s.began = time.Now()
		s.attempts.note(to, n.ElectionTimeout)
	}
	n.raft.TransferLeader(to)
}

// SyncTime returns how long the disks of most voters make a hand-over take. It is zero while they are quick.
func (s *Succession) SyncTime() time.Duration { return s.syncTimeTo(raft.None) }

// syncTimeTo also allows for the successor's own disk, unless that has stalled.
func (s *Succession) syncTimeTo(successor uint64) time.Duration {
	n := s.node
	own, stalled := n.Health.SyncTimeOf(successor)
	if stalled {
		return 0
	}
	return handOverSyncs * min(max(n.Health.LastingSyncTime(), own), 2*n.ElectionTimeout)
}

// prolong follows each tick, before which the lead was being passed to successor, if to anyone. Raft gives
// a hand-over up after an election timeout, and takes proposals again. On slow disks the successor would then never
// have the last entry, or would stand with a log that has fallen behind. So the hand-over is begun again at once.
func (s *Succession) prolong(successor uint64) {
	n := s.node
	status := n.raft.BasicStatus()
	if successor == raft.None || status.RaftState != raft.StateLeader || status.LeadTransferee != raft.None {
		return
	}
	if time.Since(s.began) < s.syncTimeTo(successor) && n.inlet(successor) != nil { // one that stands answers no heartbeat
		n.raft.TransferLeader(successor)
	}
}

// HandOver passes the lead, if this node has it, to any voter that can take it.
func (s *Succession) HandOver(ctx context.Context) error {
	n := s.node
	next := raft.None
	n.drive(func() {
		if status := n.raft.BasicStatus(); status.RaftState == raft.StateLeader {
			next = cmp.Or(status.LeadTransferee, s.successor().id)
			if next != raft.None {
				s.begin(next)
			}
		}
	})
	if next == raft.None {
		return nil
	}
	return s.await(ctx, next, func(leader uint64) bool { return leader != raft.None && leader != n.id })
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
		s.begin(to)
	})
	if err != nil {
		return err
	}
	return s.await(ctx, to, func(leader uint64) bool { return leader == to })
}

// await waits for a leader that will do, for as long as a hand-over to the successor may take.
func (s *Succession) await(ctx context.Context, successor uint64, willDo func(leader uint64) bool) error {
	n := s.node
	ctx, cancel := context.WithTimeout(ctx, 2*n.ElectionTimeout+s.syncTimeTo(successor))
	defer cancel()
	for {
		way, valid := n.Routes.Get()
		if willDo(way.Leader) {
			return nil
		}
		select {
		case <-valid.Done():
		case <-ctx.Done():
			return rpctypes.ErrGRPCTimeout
		}
	}
}

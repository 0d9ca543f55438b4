// Package readindex finds the index that a linearizable read must wait for: one that covers every write acknowledged
// before the read began. A replica's own commit index will not do, since the replica may be cut off without knowing.
//
// A member asks raft. A read replica asks its upstream, whose [Server] answers many such calls with one question of its
// own, so that the voters' work does not grow with the number of reads.
package readindex

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/follow"
	"github.com/swapline/swapline/internal/cluster/fork"
	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/cluster/leader"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/raftnode"
	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/metric"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/serve/read"
)

// Options connects a Source to its replica.
type Options struct {
	Store   *store.Store
	Routes  *route.Table
	Leader  *leader.Caller
	Health  *health.Judge
	Verdict func() *health.Verdict
	// Node is nil on a read replica, and Follower on a member.
	Node     *raftnode.Node
	Follower *follow.Follower
	Mirror   Mirror
	Metrics  prometheus.Registerer
}

// A Mirror copies the writes of an etcd into this cluster, during a migration.
type Mirror interface {
	Active() bool
	// Index returns an index that covers every write that etcd has acknowledged.
	Index(context.Context) (uint64, error)
}

// A Source is the [read.Upstream] of a running replica.
type Source struct {
	Options
	shortcut  shortcut
	shortcuts prometheus.Counter
}

// NewSource declares its metrics.
func NewSource(o Options) *Source {
	shortcuts := metric.In(o.Metrics).Counter("swapline_read_round_shortcuts_total", "Read indexes that came straight from the voter above the upstream.")
	return &Source{Options: o, shortcuts: shortcuts}
}

// ReadIndex returns an index that covers every write acknowledged before the call.
func (s *Source) ReadIndex(ctx context.Context, reads int, pace batch.Pace) (uint64, error) {
	if !s.Mirror.Active() {
		return s.Committed(ctx, reads, pace)
	}
	mirrored, err := s.Mirror.Index(ctx)
	if err != nil {
		return 0, err
	}
	own, err := s.Committed(ctx, reads, pace)
	return max(mirrored, own), err
}

// Committed returns an index that covers all that this cluster has committed.
func (s *Source) Committed(ctx context.Context, reads int, pace batch.Pace) (uint64, error) {
	if index, ok := s.tryShortcut(ctx, reads, pace); ok {
		return index, nil
	}
	query := route.Query[uint64]{Lane: s.Leader.Reads, Here: s.Node.ReadIndex, There: func(ctx context.Context, to peer.Address) (uint64, error) {
		if route.Relayed(ctx) {
			return s.ask(ctx, to, 0, s.Leader.Header(pace))
		}
		if s.Node != nil {
			if index, err := s.Node.ReadIndex(ctx); !errors.Is(err, raftnode.ErrAskLeader) {
				return index, err
			}
		}
		way, _ := s.Routes.Get()
		if way.Upstream != to {
			return 0, raftnode.ErrNotLeader
		}
		return s.ask(ctx, to, way.UpstreamRun, s.Leader.Header(pace))
	}}
	if s.Verdict().ForCall(health.ReadIndex) == health.Redirect {
		query.Timeout = cutOffTimeout
	}
	return route.Ask(ctx, s.Leader.Forwarder, query)
}

// ask is refused by any other run of that replica, unless run is zero.
func (s *Source) ask(ctx context.Context, to peer.Address, run uint64, header []byte) (index uint64, err error) {
	own := s.Store.History()
	body := binary.BigEndian.AppendUint64(header, run)
	if s.Store.Partial() {
		body = binary.BigEndian.AppendUint64(body, s.Store.Identity().Member)
	}
	reply, err := s.Leader.Call(ctx, to, peer.CallReadIndex, body)
	if err == nil {
		_, err = binary.Decode(reply, binary.BigEndian, &index)
	}
	if err != nil {
		return 0, err
	}
	theirs, err := epoch.Decode(reply[8:])
	if err != nil {
		return 0, raftnode.ErrNotLeader
	}
	if !epoch.Confirms(own, theirs, index) || s.Follower != nil && !s.Follower.Promise(to.Member, theirs) {
		s.forks().Suspect(to)
		return 0, raftnode.ErrNotLeader
	}
	return index, nil
}

func (s *Source) forks() *fork.Examiner {
	if s.Follower != nil {
		return s.Follower.Forks()
	}
	return s.Node.Forks()
}

// Helper takes the helpers in turn, and the way to the leader as the last resort.
func (s *Source) Helper(turn uint64, hop int) (peer.Address, bool) {
	helpers := s.Health.Helpers(turn)
	// A leader that has gone silent passes for a fit follower until its last report is too old.
	if lost := s.Routes.LostLeader(); lost != 0 && len(helpers) > 1 {
		helpers = slices.DeleteFunc(helpers, func(helper peer.Address) bool { return helper.Member == lost })
	}
	if hop < min(len(helpers), read.MaxHops-1) {
		return helpers[hop], true
	}
	way, _ := s.Routes.Get()
	return way.Upstream, way.Upstream.URL != ""
}

func (s *Source) Following() bool {
	if s.Follower != nil {
		return s.Follower.Position().Current // which a feed that is late or silent is not
	}
	return s.Health.Following()
}

func (s *Source) RoundTrip() time.Duration { return s.Routes.RoundTrip() }

package replica

import (
	"cmp"
	"context"
	"errors"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/raftnode"
	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/lease"
	"github.com/swapline/swapline/internal/serve/read"
	"github.com/swapline/swapline/internal/serve/write"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/store"
)

// Leases connects package lease to the log and to the leader.
type Leases struct {
	store    *store.Store
	reads    *read.Reader
	writes   *write.Path
	upstream *upstream
	health   *health.Judge
	renewer  *lease.Renewer
	// node, timers and forecaster are nil on a read replica.
	node       *raftnode.Node
	timers     *lease.Timers
	forecaster *lease.Forecaster
}

func (l *Leases) wireRenewer(c *Config) {
	l.renewer = lease.NewRenewer(lease.RenewerOptions{
		Commit: l.carry, Spacing: l.upstream.spacing(renewalLingers), SlowElsewhere: l.slowElsewhere, Logger: c.Logger, Metrics: c.Metrics,
		CommitTime: func() time.Duration { return 2*l.upstream.routes.Distance() + syncsInACommit*l.health.SyncTime() },
	})
}

// wireMember adds what only a member has.
func (l *Leases) wireMember(c *Config) {
	l.timers = lease.NewTimers(lease.TimerOptions{
		Pin: l.store.Backend.Pin, HasLeader: l.health.Quorate, IsLeader: l.upstream.leading, Slowdown: func() int { return slowdown(l.health) },
		Blindness: blindBeats * c.HeartbeatInterval,
		Progress:  func() (uint64, uint64) { return l.store.Applier.Applied(), l.node.Status().Committed },
		Expire:    l.expire, Propose: l.upstream.proposeAhead, AutoHold: c.LeaseHold, Logger: c.Logger, Metrics: c.Metrics,
	})
	l.timers.Rebuild()
	l.forecaster = lease.NewForecaster(lease.ForecastOptions{Pin: l.store.Backend.Pin, LogEnd: l.logEnd, Committed: l.committed, Renewed: l.timers.Prolong})
}

// expire ends leases. It is never forwarded: only the leader's timers count.
func (l *Leases) expire(ctx context.Context, stamps []state.LeaseStamp) error {
	view := l.store.Backend.Pin()
	commands, err := state.Expiries(view, stamps, write.MaxBatchCost)
	view.Release()
	if err != nil {
		return err
	}
	for _, command := range commands {
		command.Guard(l.store.Version())
	}
	results, err := l.node.Propose(ctx, commands)
	for _, result := range results {
		err = cmp.Or(err, result.Err)
	}
	return err
}

// leaderPatience is how long TimeToLive looks for a leader: about as long as a read does.
const leaderPatience = 220 * time.Millisecond

// TimeToLive asks the leader, since only its timers count.
func (l *Leases) TimeToLive(ctx context.Context, c state.Credential, req *pb.LeaseTimeToLiveRequest) (proto.Message, error) {
	result := l.timeToLive(ctx, c, req)
	l.reads.ShowIndex(result.Index)
	return result.Reply, result.Err
}

func (l *Leases) timeToLive(ctx context.Context, c state.Credential, req *pb.LeaseTimeToLiveRequest) (result state.Result) {
	command, err := state.Request(c, req)
	if err != nil {
		return state.Result{Err: err}
	}
	err = l.upstream.courier.Run(ctx, route.LeaderRequest{
		Repeatable: true,
		Patience:   leaderPatience,
		Here: func(ctx context.Context) error {
			round := l.reads.AwaitRound(batch.Prompt)
			if !round.Here {
				return raftnode.ErrNotLeader
			}
			reply, err := l.reads.ReadAfter(ctx, round, c, req)
			result = state.Result{Index: l.store.Applier.Applied(), Reply: reply, Err: AsStatus(err)}
			if reply, ok := result.Reply.(*pb.LeaseTimeToLiveResponse); ok && reply.TTL > 0 {
				if left, timed := l.timers.Remaining(req.ID); timed {
					reply.TTL = min(reply.TTL, int64(left/time.Second))
				}
			}
			return nil
		},
		There: func(ctx context.Context, to peer.Address) (err error) {
			result, err = l.upstream.call(ctx, to, peer.CallTimeToLive, append(l.upstream.callHeader(batch.Prompt), command...))
			return err
		},
	})
	if err != nil {
		return state.Result{Err: AsStatus(err)}
	}
	return result
}

func (l *Leases) serveTimeToLive(ctx context.Context, body []byte) ([]byte, error) {
	c, req, err := state.Command(body).Decode()
	if err != nil {
		return nil, err
	}
	ttl, ok := req.(*pb.LeaseTimeToLiveRequest)
	if !ok {
		return nil, errors.New("not a request for a lease's time to live")
	}
	return l.timeToLive(ctx, c, ttl).AppendBinary(nil)
}

package replica

import (
	"context"
	"time"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/raftnode"
	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/serve/lease"
	"github.com/swapline/swapline/internal/state"
)

const (
	// lateRenewal is the slack that a lease has, and when clientv3 asks again.
	lateRenewal = 500 * time.Millisecond
	// Leases age this many times slower while the leader's renewals are late.
	slowdownForLeader = 2
	// syncsInACommit allows for the sync that is running, the commit's own, and one to spare.
	syncsInACommit = 3
	// tripsWithMove allows a read replica a commit, and a move to another upstream in the middle of it.
	tripsWithMove = 6
	// blindBeats heartbeats pass before a follower knows that its leader has lost its
	// majority: the leader misses three, reports it, and may be missed for three itself.
	blindBeats = 7
)

// renewals connects package lease to the rest of the replica.
type renewals struct{ *Replica }

func (r renewals) wireRenewer() {
	options := lease.RenewerOptions{
		Commit: r.carry, Verdict: r.Verdict, CommitTime: r.commitTime, Spacing: r.spacing(renewalLingers),
		Logger: r.config.Logger, Metrics: r.config.Metrics,
	}
	if !r.config.readReplica {
		options.LastCommit = func() time.Duration { return r.lanes.renewals.Progress().Usual }
	}
	r.renewer = lease.NewRenewer(options)
}

func (r renewals) commitTime() time.Duration {
	trips := 2 * r.routes.Distance()
	if r.follower != nil {
		trips = tripsWithMove * r.follower.Distance()
	}
	return trips + syncsInACommit*r.health.SyncTime()
}

// wireMember adds what only a member has.
func (r renewals) wireMember() {
	r.timers = lease.NewTimers(lease.TimerOptions{
		Pin: r.PinLocal, Slowdown: r.slowdown,
		HasLeader:     func() bool { return r.health.Quorate() && !r.migration.Active() }, // etcd times its own leases
		IsLeader:      func() bool { return r.leading() && !r.holders.queueing() },
		LateSomewhere: func() bool { return r.health.Late(health.LateRenewals) != health.Nowhere },
		Blindness:     blindBeats * r.config.HeartbeatInterval,
		Progress:      func() (uint64, uint64) { return r.store.Applier.Applied(), r.node.Status().Committed },
		Stamp:         r.stampLeases, Expire: r.expire, CountDown: r.proposeChore, Logger: r.config.Logger, Metrics: r.config.Metrics,
	})
	r.timers.Rebuild()
	r.heir.replica = r.Replica
}

// borrowTimers asks only the leader, so that no lease gets less time than it would have had.
func (r renewals) borrowTimers(ctx context.Context) {
	r.timers.Borrow(ctx, func(ctx context.Context, request []byte) ([]byte, error) {
		switch way, valid := r.routes.Get(); {
		case r.store.Version() < compat.Fourth:
			return nil, nil
		case way.Leading: // or it has just woken, and only thinks so
			select {
			case <-valid.Done():
			case <-ctx.Done():
			}
			return nil, raftnode.ErrNotLeader
		case way.Upstream.URL == "":
			return nil, raftnode.ErrNotLeader
		default:
			ctx, cancel := context.WithTimeout(ctx, r.config.ElectionTimeout+r.commitTime())
			defer cancel()
			return r.network.Call(ctx, way.Upstream, peer.CallTimers, request)
		}
	})
}

func (r renewals) lendTimers(ctx context.Context, request []byte) ([]byte, error) {
	if !r.leading() {
		return nil, raftnode.ErrNotLeader
	}
	return r.timers.Lend(ctx, request)
}

// carry puts a batch of keep-alives into the log. Any replica but the leader hands
// it to the next hop's renewer, so batches merge on the way up.
func (r renewals) carry(ctx context.Context, all []state.KeepAlive, due time.Time) (state.Result, error) {
	if r.node != nil {
		defer r.watchLateness()()
	} else {
		r.standby.keepOpen()
	}
	command := state.KeepAlives(all)
	return route.Ask(ctx, r.courier, route.Query[state.Result]{
		Lane: r.lanes.renewals, Due: due, Work: lease.WorkOf(len(all)),
		Here: func(ctx context.Context) (state.Result, error) {
			result := r.migration.local.Renew(ctx, all, func() state.Result { return r.heir.renew(ctx, all) })
			return result, result.Err
		},
		There: r.sending(peer.CallKeepAlives, batch.PaceOf(ctx), command),
	})
}

func (r renewals) serveKeepAlives(ctx context.Context, body []byte) ([]byte, error) {
	all, err := state.Command(body).KeepAlives()
	if err != nil {
		return nil, err
	}
	return r.relay(ctx, all)
}

func (r renewals) relay(ctx context.Context, all []state.KeepAlive) ([]byte, error) {
	outcome := make(chan state.Result, 1)
	r.renewer.Renew(lease.Caller{Pace: batch.PaceOf(ctx)}, all, func(ttls []int64, revision int64, err error) {
		outcome <- state.Result{TTLs: ttls, Revision: revision, Err: err}
	})
	select {
	case result := <-outcome:
		if result.Err != nil {
			return nil, result.Err
		}
		return result.AppendBinary(nil)
	case <-ctx.Done():
		return nil, route.ErrUnknown
	}
}

// watchLateness reports a renewal that is slow to end, for other reasons than distance.
func (r renewals) watchLateness() (ended func()) {
	return r.health.TimeRenewal(lateRenewal + r.routes.Distance())
}

// slowdown is above 1 only while a holder would do no better at another replica.
func (r renewals) slowdown() int {
	switch voters := r.health.Summary(); {
	case voters.Late[health.LateRenewals] == health.AtMost:
		return lease.MostSlowdown
	case voters.LeaderLate:
		return slowdownForLeader
	default:
		return 1
	}
}

package leasing

// A keep-alive in the log waits for up to three syncs, and for nine across a hand-over. On slow disks that is longer
// than a client waits. But all that the entry does is restart a timer on each member.
// So on slow disks the leader does that directly:
//
//  1. It restarts its own timers. That fails for a lease whose end it has already proposed.
//  2. Every other member restarts its own, unless the log has excused it (excuses.go).
//     So whoever leads next counts a full TTL from now.
//  3. A read round shows that it still leads, so no successor had proposed an end before step 2.
//  4. It judges the keep-alives by the state that the round found, as the log would have.
//
// If any step fails, the keep-alives go through the log. A timer that was restarted in vain only ends its lease later.

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/cluster/members"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/raftnode"
	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/metric"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/serve/lease"
	"github.com/swapline/swapline/internal/serve/read"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/wait"
)

var (
	errChanged   = errors.New("a lease or a right has changed meanwhile")
	errNotNeeded = errors.New("the log will do")
)

// Direct renews leases without the log, while most voters' disks are slow.
type Direct struct {
	store     *store.Store
	peers     members.Peers
	routes    *route.Table
	health    *health.Judge
	reads     *read.Reader
	migration Migration
	excuses   *Excuses
	// node and timers are nil on a read replica.
	node   *raftnode.Node
	timers *lease.Timers

	renewed prometheus.Counter
}

func newDirect(o Options, excuses *Excuses) *Direct {
	return &Direct{
		store: o.Store, peers: o.Peers, routes: o.Routes, health: o.Health, reads: o.Reads,
		migration: o.Migration, excuses: excuses, node: o.Node,
		renewed: metric.In(o.Metrics).Counter("swapline_lease_direct_renewals_total",
			"Keep-alives that this replica answered without the log, since disks were slow."),
	}
}

// renew is for the leader. It returns the result of commit, unless the direct way has one first.
func (d *Direct) renew(
	ctx context.Context, all []state.KeepAlive, commit func(context.Context) state.Result,
) state.Result {
	try := func(ctx context.Context) (state.Result, error) { return d.try(ctx, all) }
	if result, err := try(ctx); err == nil {
		return result
	}
	// The disks may turn out to be slow only now, and a stream's later answers would all wait behind these.
	return race(ctx, slowSync, commit, try)
}

// race returns the result of usual, unless try has one first. That is repeated from the end of a head start.
func race(
	ctx context.Context, headStart time.Duration,
	usual func(context.Context) state.Result, try func(context.Context) (state.Result, error),
) state.Result {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var direct atomic.Pointer[state.Result]
	beside := time.AfterFunc(headStart, func() {
		for ; ctx.Err() == nil; wait.Sleep(ctx, directPause) {
			if result, err := try(ctx); err == nil {
				direct.Store(&result)
				cancel()
			}
		}
	})
	defer beside.Stop()
	result := usual(ctx)
	if sooner := direct.Load(); sooner != nil {
		return *sooner
	}
	return result
}

func disksAreSlow(judge *health.Judge) bool { return judge.LastingSyncTime() >= slowSync }

func (d *Direct) try(ctx context.Context, all []state.KeepAlive) (state.Result, error) {
	if !disksAreSlow(d.health) {
		return state.Result{}, errNotNeeded
	}
	way, leading := d.routes.Get()
	if !way.Leading || !d.timers.InOffice(way.Term) {
		return state.Result{}, raftnode.ErrNotLeader
	}
	if _, worthAsking := d.excuses.needed(way.Term); !worthAsking {
		return state.Result{}, errBehind
	}
	before, err := d.judge(all)
	if err != nil {
		return state.Result{}, err
	}
	// The applier publishes a view before the timers hear of its grants.
	if err := d.store.Applier.Await(ctx, before.Index); err != nil {
		return state.Result{}, err
	}
	restarts := restartsFor(all, before)
	if err := d.timers.Restart(before.Index, restarts); err != nil {
		return state.Result{}, err
	}
	if err := d.tellOthers(ctx, way.Term, before.Index, restarts); err != nil {
		return state.Result{}, err
	}
	round := d.reads.AwaitRound(batch.Prompt)
	if !round.Here || leading.Err() != nil {
		return state.Result{}, raftnode.ErrNotLeader
	}
	after, err := d.judge(all)
	if err != nil {
		return state.Result{}, err
	}
	if !slices.Equal(before.TTLs, after.TTLs) {
		return state.Result{}, errChanged
	}
	d.renewed.Add(float64(len(all)))
	return after, nil
}

// restartsFor returns the restarts that a judgement of keep-alives calls for.
func restartsFor(all []state.KeepAlive, judgement state.Result) (restarts []lease.Restart) {
	for i, ttl := range judgement.TTLs {
		if ttl > 0 {
			restarts = append(restarts, lease.Restart{ID: all[i].ID, TTL: ttl, Client: all[i].Client})
		}
	}
	return restarts
}

func (d *Direct) judge(all []state.KeepAlive) (state.Result, error) {
	view := d.store.Backend.Pin()
	defer view.Release()
	return state.JudgeKeepAlives(view, all)
}

// tellOthers lists the members only now. One that joins or is readmitted later borrows timers that have been restarted.
func (d *Direct) tellOthers(ctx context.Context, term, index uint64, restarts []lease.Restart) error {
	request := schema.AppendInt(nil, int64(term))
	request = schema.AppendInt(request, int64(index))
	request = lease.AppendRestarts(request, restarts)
	needed, worthAsking := d.excuses.needed(term)
	if !worthAsking {
		return errBehind
	}
	var calls errgroup.Group
	for _, member := range needed {
		calls.Go(func() error {
			_, err := d.call(ctx, member, peer.CallRestartTimers, request)
			if err != nil && ctx.Err() == nil {
				d.excuses.noteMiss(member.ID)
			}
			return err
		})
	}
	return calls.Wait()
}

func (d *Direct) call(ctx context.Context, member state.Member, method peer.Method, request []byte) ([]byte, error) {
	to := peer.Address{Member: member.ID}
	if len(member.PeerURLs) > 0 {
		to.URL = member.PeerURLs[0]
	}
	ctx, cancel := context.WithTimeout(ctx, directTimeout+d.peers.Network.RoundTrip(to))
	defer cancel()
	return d.peers.Network.Call(ctx, to, method, request)
}

// Serve answers [peer.CallRestartTimers].
func (d *Direct) Serve(_ context.Context, request []byte) ([]byte, error) {
	decoder := schema.Decoder{Rest: request}
	term, index := decoder.Uint(), decoder.Uint()
	restarts := lease.DecodeRestarts(&decoder)
	if decoder.Bad {
		return nil, schema.ErrMalformed
	}
	if d.timers == nil {
		return nil, errNoTimers
	}
	// A member that follows an earlier leader could still borrow that one's timers.
	if way, _ := d.routes.Get(); way.Term < term {
		return nil, errBehind
	}
	// It may be behind, as a successor is while it stands. A timer that it has yet to start will only run later.
	return nil, d.timers.Restart(index, restarts)
}

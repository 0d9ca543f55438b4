package etcd

import (
	"context"
	"errors"
	"io"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/wait"
)

const (
	// etcd answers a stream's keep-alives one after another, and a follower asks its leader for each.
	// So a batch gets a stream for every keepAlivesOnStream, up to callsAtOnce.
	keepAlivesOnStream = 16
	// aloneAtOnce bounds the streams that take the place of one that is held up.
	aloneAtOnce = 128
)

var errOverdue = errors.New("etcd holds the keep-alive of an overdue lease until it has revoked the lease")

// A renewal is one batch of keep-alives. It may be sent to several members, since a second renewal does no harm.
type renewal struct {
	*Cluster
	ids []int64
	// answers counts those of all members, to show whether the batch gets anywhere.
	answers atomic.Int64
	// settled takes the first whole result.
	settled chan renewed
}

type renewed struct {
	ttls []int64
	err  error
}

// Renew sends keep-alives, and returns the TTL that answers each. An overdue lease gets 0, though it may yet live.
func (c *Cluster) Renew(ctx context.Context, ids []int64) ([]int64, error) {
	if len(ids) == 0 {
		return nil, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := &renewal{Cluster: c, ids: ids, settled: make(chan renewed, 1)}
	go func() {
		ttls := make([]int64, len(ids))
		err := c.use(ctx, func(ctx context.Context, m *member) error { return r.sendTo(ctx, m, ttls) })
		// Another member may answer where this one has failed, or has lost its leader.
		if status.Code(err) != codes.Unavailable || len(c.members) == 1 {
			r.settle(renewed{ttls, err})
		}
	}()
	for _, m := range c.members {
		go r.standBy(ctx, m)
	}
	select {
	case result := <-r.settled:
		return result.ttls, result.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (r *renewal) settle(result renewed) {
	select {
	case r.settled <- result:
	default:
	}
}

// standBy sends the batch to one member too, while it gets nowhere. The member in use may have gone dark, or the
// leader to which all members pass keep-alives. So it sends again for each leader that this member comes to have.
func (r *renewal) standBy(ctx context.Context, m *member) {
	var triedLeader uint64
	for pause := darkPause; ; {
		before := r.answers.Load()
		if !wait.Sleep(ctx, pause) {
			return
		}
		if r.answers.Load() != before {
			pause = darkPause
			continue
		}
		pause = leaderPause
		if r.greet(needingLeader(ctx), m) != nil {
			continue
		}
		leader := m.status.Load().Leader
		if leader != 0 && leader != triedLeader {
			triedLeader = leader
			go r.tryAt(ctx, m)
		}
	}
}

// tryAt sends later calls to its member too, if that succeeds.
func (r *renewal) tryAt(ctx context.Context, m *member) {
	ttls := make([]int64, len(r.ids))
	send := func(ctx context.Context, m *member) error { return r.sendTo(ctx, m, ttls) }
	for r.approve(ctx, m) != nil || r.useMember(ctx, m, send) != nil {
		if !wait.Sleep(ctx, leaderPause) {
			return
		}
	}
	r.current.Store(m.place)
	r.settle(renewed{ttls: ttls})
}

// sendTo begins with a linearizable read. Without it, a leader of etcd 3.7 renews a lease whose revocation it has
// committed and not yet applied, and a deposed leader one that its successor has revoked.
func (r *renewal) sendTo(ctx context.Context, m *member, ttls []int64) error {
	if _, err := r.readAt(ctx, m); err != nil {
		return err
	}
	streams := min((len(r.ids)+keepAlivesOnStream-1)/keepAlivesOnStream, callsAtOnce)
	return askEach(ctx, streams, func(ctx context.Context, i int) error {
		from, to := i*len(r.ids)/streams, (i+1)*len(r.ids)/streams
		return r.renewPastOverdue(ctx, m, r.ids[from:to], ttls[from:to])
	})
}

// renewPastOverdue gives each keep-alive that waits behind an overdue lease's a stream of its own.
func (r *renewal) renewPastOverdue(ctx context.Context, m *member, ids, ttls []int64) error {
	var answered atomic.Int64
	err := r.own.pass(ctx, func() error { return r.renewAt(ctx, m, ids, ttls, &answered) })
	if !errors.Is(err, errOverdue) {
		return err
	}
	var rest errgroup.Group
	rest.SetLimit(aloneAtOnce)
	for i := int(answered.Load()) + 1; i < len(ids); i++ {
		rest.Go(func() error { return r.renewPastOverdue(ctx, m, ids[i:i+1], ttls[i:i+1]) })
	}
	return rest.Wait()
}

func (r *renewal) renewAt(ctx context.Context, m *member, ids, ttls []int64, answered *atomic.Int64) error {
	streaming, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stream, err := pb.NewLeaseClient(m).LeaseKeepAlive(streaming)
	if err != nil {
		return err
	}
	for _, id := range ids { // the answers fit in the window
		if stream.Send(&pb.LeaseKeepAliveRequest{ID: id}) != nil {
			break // Recv says why
		}
	}
	_ = stream.CloseSend() // never fails
	go func() {
		for at := int64(0); wait.Sleep(streaming, overduePause) && int(at) < len(ids); at = answered.Load() {
			if at == answered.Load() && isOverdue(ctx, m, ids[at]) && at == answered.Load() {
				cancel(errOverdue)
			}
		}
	}()
	for i := 0; ; i++ {
		reply, err := stream.Recv()
		switch {
		case i == len(ids) && errors.Is(err, io.EOF):
			return nil
		case err != nil && errors.Is(context.Cause(streaming), errOverdue):
			return errOverdue
		case err != nil:
			return err
		case i == len(ids) || reply.ID != ids[i]:
			return errors.New("etcd answered keep-alives out of turn")
		}
		ttls[i] = max(reply.TTL, 0)
		answered.Add(1)
		r.answers.Add(1)
	}
}

func isOverdue(ctx context.Context, m *member, id int64) bool {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), readingLimit) // a call that is broken off upsets the tally
	defer cancel()
	reply, err := pb.NewLeaseClient(m).LeaseTimeToLive(ctx, &pb.LeaseTimeToLiveRequest{ID: id})
	return err == nil && reply.GrantedTTL > 0 && reply.TTL <= 0
}

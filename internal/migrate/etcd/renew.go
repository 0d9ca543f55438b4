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

var (
	errOverdue = errors.New("etcd holds the keep-alive of an overdue lease until it has revoked the lease")
	// errDark has the code on which [Cluster.use] leaves a member.
	errDark = status.Error(codes.Unavailable, "a member of etcd has fallen silent")
)

// Renew sends keep-alives, and returns the TTL that answers each. An overdue lease gets 0, though it may yet live.
func (c *Cluster) Renew(ctx context.Context, ids []int64) ([]int64, error) {
	ttls, streams := make([]int64, len(ids)), min((len(ids)+keepAlivesOnStream-1)/keepAlivesOnStream, callsAtOnce)
	return ttls, askEach(ctx, streams, func(ctx context.Context, i int) error {
		from, to := i*len(ids)/streams, (i+1)*len(ids)/streams
		renew := func(ctx context.Context, m *member) error {
			return c.renewUnlessDark(ctx, m, ids[from:to], ttls[from:to])
		}
		err := c.use(ctx, renew)
		for errors.Is(err, errDark) {
			clear(ttls[from:to])
			err = c.use(ctx, renew)
		}
		return err
	})
}

// renewUnlessDark gives up on a member that sends nothing, even to the question whether a lease is overdue, while another answers.
func (c *Cluster) renewUnlessDark(ctx context.Context, m *member, ids, ttls []int64) error {
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	for _, other := range c.members {
		if other == m {
			continue
		}
		go func() {
			for before := m.received.Load(); wait.Sleep(ctx, 3*overduePause); before = m.received.Load() {
				if m.received.Load() == before && c.greet(needingLeader(ctx), other) == nil && m.received.Load() == before {
					giveUp(errDark)
				}
			}
		}()
	}
	err := c.renewPastOverdue(ctx, m, ids, ttls)
	if err != nil && errors.Is(context.Cause(ctx), errDark) {
		return errDark
	}
	return err
}

// renewPastOverdue gives each keep-alive that waits behind an overdue lease's a stream of its own.
func (c *Cluster) renewPastOverdue(ctx context.Context, m *member, ids, ttls []int64) error {
	var answered atomic.Int64
	if err := c.own.pass(ctx, func() error { return renewAt(ctx, m, ids, ttls, &answered) }); !errors.Is(err, errOverdue) {
		return err
	}
	var rest errgroup.Group
	rest.SetLimit(aloneAtOnce)
	for i := int(answered.Load()) + 1; i < len(ids); i++ {
		rest.Go(func() error { return c.renewPastOverdue(ctx, m, ids[i:i+1], ttls[i:i+1]) })
	}
	return rest.Wait()
}

func renewAt(ctx context.Context, m *member, ids, ttls []int64, answered *atomic.Int64) error {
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
	}
}

func isOverdue(ctx context.Context, m *member, id int64) bool {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), readingLimit) // a call that is broken off upsets the tally
	defer cancel()
	reply, err := pb.NewLeaseClient(m).LeaseTimeToLive(ctx, &pb.LeaseTimeToLiveRequest{ID: id})
	return err == nil && reply.GrantedTTL > 0 && reply.TTL <= 0
}

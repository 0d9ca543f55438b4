package leasing

// Release 5 asks and answers about one lease at a time. Its calls are used until the cluster is at version 6.

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/refusal"
	"github.com/swapline/swapline/internal/serve/lease"
	"github.com/swapline/swapline/internal/state"
)

// mostSingleCalls from each replica leave a peer of release 5 the time for its other work.
const mostSingleCalls = 128

// singleCalls bounds the calls that each ask about one lease.
type singleCalls struct{ room *semaphore.Weighted }

func newSingleCalls() singleCalls { return singleCalls{semaphore.NewWeighted(mostSingleCalls)} }

// each stops at the first error, and returns the times that it has by then. The others are [lease.Untimed].
func (s singleCalls) each(
	ctx context.Context, ids []int64, ask func(context.Context, int64) (time.Duration, error),
) ([]time.Duration, error) {
	times := slices.Repeat([]time.Duration{lease.Untimed}, len(ids))
	calls, ctx := errgroup.WithContext(ctx)
	for i, id := range ids {
		if err := s.room.Acquire(ctx, 1); err != nil {
			return times, cmp.Or(calls.Wait(), err)
		}
		calls.Go(func() error {
			defer s.room.Release(1)
			left, err := ask(ctx, id)
			if err == nil {
				times[i] = left
			}
			return err
		})
	}
	return times, calls.Wait()
}

// callOneByOne gets the timers of a member that may be of release 5.
func (t *TimeLeft) callOneByOne(ctx context.Context, to peer.Address, q question) ([]time.Duration, error) {
	return t.singles.each(ctx, q.ids, func(ctx context.Context, id int64) (time.Duration, error) {
		times, err := t.call(ctx, to, question{ids: []int64{id}, index: q.index})
		switch {
		case err == nil:
			return times[0], nil
		case unanswered(err):
			return 0, err
		}
		return lease.Untimed, nil // release 5 refuses for a lease that it does not time
	})
}

// unanswered tells a peer's silence from its refusal.
func unanswered(err error) bool {
	timedOut := errors.Is(err, context.DeadlineExceeded) || status.Code(err) == codes.DeadlineExceeded
	return timedOut || errors.Is(err, peer.ErrNotSent)
}

// askOneByOne asks a leader that may be of release 5.
func (t *TTLs) askOneByOne(ctx context.Context, to peer.Address, q question) ([]time.Duration, error) {
	return t.singles.each(ctx, q.ids, func(ctx context.Context, id int64) (time.Duration, error) {
		return t.askAboutOne(ctx, to, id)
	})
}

func (t *TTLs) askAboutOne(ctx context.Context, to peer.Address, id int64) (time.Duration, error) {
	command, err := state.Internal(&pb.LeaseTimeToLiveRequest{ID: id})
	if err != nil {
		return 0, err
	}
	send := t.leader.Sending(peer.CallTimeToLive, batch.Prompt, command)
	result, err := send(ctx, to)
	if err != nil {
		return 0, err
	}
	reply, ok := result.Reply.(*pb.LeaseTimeToLiveResponse)
	switch {
	case !ok:
		return 0, result.Err
	case reply.GrantedTTL == 0:
		return lease.Ended, nil
	}
	return time.Duration(reply.TTL) * time.Second, nil
}

// Serve answers [peer.CallTimeToLive].
func (t *TTLs) Serve(ctx context.Context, body []byte) ([]byte, error) {
	c, message, err := state.Command(body).Decode()
	if err != nil {
		return nil, err
	}
	req, ok := message.(*pb.LeaseTimeToLiveRequest)
	if !ok {
		return nil, errors.New("not a request for a lease's time to live")
	}
	reply, err := t.timeToLive(ctx, c, req)
	result := state.Result{Index: t.reads.Index(), Reply: reply, Err: refusal.AsStatus(err)}
	return result.AppendBinary(nil)
}

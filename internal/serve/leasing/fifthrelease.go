package leasing

// Release 5 knows only a call for one lease's time to live. That call is used until the cluster is at version 6.

import (
	"context"
	"errors"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/refusal"
	"github.com/swapline/swapline/internal/serve/lease"
	"github.com/swapline/swapline/internal/state"
)

// mostSingleCalls from each replica leave a leader of release 5 the time for its other work.
const mostSingleCalls = 128

func (t *TTLs) askOneByOne(ctx context.Context, to peer.Address, q question) ([]time.Duration, error) {
	times := make([]time.Duration, len(q.ids))
	calls, ctx := errgroup.WithContext(ctx)
	for i, id := range q.ids {
		if err := t.singleCalls.Acquire(ctx, 1); err != nil {
			calls.Go(func() error { return err }) // a call that has failed comes first
			break
		}
		calls.Go(func() (err error) {
			defer t.singleCalls.Release(1)
			times[i], err = t.askAboutOne(ctx, to, id)
			return err
		})
	}
	return times, calls.Wait()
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

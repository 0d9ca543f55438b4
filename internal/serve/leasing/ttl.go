package leasing

import (
	"context"
	"errors"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/leader"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/raftnode"
	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/refusal"
	"github.com/swapline/swapline/internal/serve/read"
	"github.com/swapline/swapline/internal/state"
)

// TTLs says how long leases have left.
type TTLs struct {
	store     *store.Store
	leader    *leader.Caller
	reads     *read.Reader
	migration Migration
	left      *TimeLeft
}

// TimeToLive asks the leader, which ends leases. The lease's keys are an ordinary read, charged to the claim of ctx.
func (t *TTLs) TimeToLive(ctx context.Context, c state.Credential, req *pb.LeaseTimeToLiveRequest) (proto.Message, error) {
	if reply, taken, err := t.migration.Forward(ctx, c, req); taken {
		return reply, err
	}
	result := t.timeToLive(ctx, c, &pb.LeaseTimeToLiveRequest{ID: req.ID})
	t.reads.ShowIndex(result.Index)
	timed, _ := result.Reply.(*pb.LeaseTimeToLiveResponse)
	if !req.Keys || timed.GetGrantedTTL() == 0 {
		return result.Reply, result.Err
	}
	reply, err := t.reads.Read(ctx, c, req, read.Linearizable)
	if listed, ok := reply.(*pb.LeaseTimeToLiveResponse); ok {
		listed.TTL = min(listed.TTL, timed.TTL)
	}
	return reply, err
}

func (t *TTLs) timeToLive(ctx context.Context, c state.Credential, req *pb.LeaseTimeToLiveRequest) (result state.Result) {
	command, err := state.Request(c, req)
	if err != nil {
		return state.Result{Err: err}
	}
	result, err = route.Ask(ctx, t.leader.Forwarder, route.Query[state.Result]{
		Lane:    t.leader.Reads,
		Timeout: leaderTimeout,
		Here: func(ctx context.Context) (result state.Result, _ error) {
			round := t.reads.AwaitRound(batch.Prompt)
			if !round.Here {
				return result, raftnode.ErrNotLeader
			}
			reply, err := t.reads.ReadAfter(ctx, round, c, req)
			result = state.Result{Index: t.store.Applier.Applied(), Reply: reply, Err: refusal.AsStatus(err)}
			if reply, ok := result.Reply.(*pb.LeaseTimeToLiveResponse); ok && reply.TTL > 0 {
				reply.TTL = int64(t.left.least(ctx, req.ID, time.Duration(reply.TTL)*time.Second) / time.Second)
			}
			if ctx.Err() != nil || !t.leader.Leading() { // then the next leader's timer may have been left out
				return state.Result{}, raftnode.ErrNotLeader
			}
			return result, nil
		},
		There: t.leader.Sending(peer.CallTimeToLive, batch.Prompt, command),
	})
	if err != nil {
		return state.Result{Err: refusal.AsStatus(err)}
	}
	return result
}

// Serve answers [peer.CallTimeToLive].
func (t *TTLs) Serve(ctx context.Context, body []byte) ([]byte, error) {
	c, req, err := state.Command(body).Decode()
	if err != nil {
		return nil, err
	}
	ttl, ok := req.(*pb.LeaseTimeToLiveRequest)
	if !ok {
		return nil, errors.New("not a request for a lease's time to live")
	}
	return t.timeToLive(ctx, c, ttl).AppendBinary(nil)
}

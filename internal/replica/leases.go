package replica

import (
	"context"
	"errors"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/raftnode"
	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/serve/write"
	"github.com/swapline/swapline/internal/state"
)

func (r *Replica) stampLeases(ctx context.Context, leases []state.LeaseStamp) error {
	return r.writes.Propose(ctx, state.StampLeases(leases))
}

// expire ends leases. It is never forwarded: only the leader's timers count.
func (r *Replica) expire(ctx context.Context, stamps []state.LeaseStamp) error {
	view := r.PinLocal()
	commands, err := state.Expiries(view, stamps)
	view.Release()
	if err != nil {
		return err
	}
	err = r.writes.Propose(ctx, commands...)
	if errors.Is(err, write.ErrNeedsJobs) {
		r.hugeLease.Do(func() {
			r.config.Logger.Warn("a lease has run out, but has too many keys to end below cluster version 4: finish the upgrade, or delete its keys in parts")
		})
	}
	return err
}

// leaderPatience is how long TimeToLive looks for a leader: about as long as a read does.
const leaderPatience = 220 * time.Millisecond

// TimeToLive asks the leader, since only its timers count.
func (r *Replica) TimeToLive(ctx context.Context, c state.Credential, req *pb.LeaseTimeToLiveRequest) (proto.Message, error) {
	if reply, taken, err := r.migration.Forward(ctx, c, req); taken {
		return reply, err
	}
	result := r.timeToLive(ctx, c, req)
	r.reads.ShowIndex(result.Index)
	return result.Reply, result.Err
}

func (r *Replica) timeToLive(ctx context.Context, c state.Credential, req *pb.LeaseTimeToLiveRequest) (result state.Result) {
	command, err := state.Request(c, req)
	if err != nil {
		return state.Result{Err: err}
	}
	result, err = route.Ask(ctx, r.courier, route.Query[state.Result]{
		Lane:     r.lanes.reads,
		Patience: leaderPatience,
		Here: func(ctx context.Context) (result state.Result, _ error) {
			round := r.reads.AwaitRound(batch.Prompt)
			if !round.Here {
				return result, raftnode.ErrNotLeader
			}
			reply, err := r.reads.ReadAfter(ctx, round, c, req)
			result = state.Result{Index: r.store.Applier.Applied(), Reply: reply, Err: AsStatus(err)}
			if reply, ok := result.Reply.(*pb.LeaseTimeToLiveResponse); ok && reply.TTL > 0 {
				if left, timed := r.timers.Remaining(req.ID); timed {
					reply.TTL = min(reply.TTL, int64(left/time.Second))
				}
			}
			return result, nil
		},
		There: r.sending(peer.CallTimeToLive, batch.Prompt, command),
	})
	if err != nil {
		return state.Result{Err: AsStatus(err)}
	}
	return result
}

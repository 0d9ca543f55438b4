package replica

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

const (
	// helperLimit is how long a forwarded read waits for its index at a helper.
	helperLimit = 50 * time.Millisecond
	// hopLimit is how long a one-key read waits for one helper before it tries the next.
	hopLimit = 120 * time.Millisecond
	// maxHops is how many helpers a read is offered to before it pauses.
	maxHops = 3
	// maxForwarding bounds the calls that are out with helpers, each of which holds
	// a goroutine. Past it, clients do better to go there themselves.
	maxForwarding = 4096
)

// Consistency says how new a read's answer must be.
type Consistency int

const (
	// Linearizable reads see every write acknowledged before they began.
	Linearizable Consistency = iota
	// Serializable reads see what this replica has, and are never forwarded.
	Serializable
)

// Read answers any request that state.Query knows.
func (r *Replica) Read(ctx context.Context, c state.Credential, req proto.Message, consistency Consistency) (proto.Message, error) {
	if ttl, ok := req.(*pb.LeaseTimeToLiveRequest); ok {
		return r.timeToLive(ctx, c, ttl)
	}
	if consistency == Linearizable {
		return r.ReadAfter(ctx, r.AwaitRound(batch.Prompt), c, req)
	}
	if !r.ready.Load() {
		return nil, ErrBehind
	}
	return r.query(ctx, c, req)
}

// ReadAfter finishes a linearizable read whose round is over. It only waits for
// other replicas if the round is Cold, or neither Here nor failed.
func (r *Replica) ReadAfter(ctx context.Context, round Round, c state.Credential, req proto.Message) (proto.Message, error) {
	switch {
	case round.Err != nil:
		r.metrics.refusedReads.Inc()
		return nil, r.refusal(round.Err)
	case round.Here && !round.Cold:
		return r.query(ctx, c, req)
	case !round.Here && !IsOneKey(req) && r.soonReaches(ctx, round):
		return r.query(ctx, c, req)
	}
	return r.forwardRead(ctx, round, c, req)
}

// soonReaches waits for a round's index if this replica follows the leader closely,
// until there is just time for a helper. That spares its link a very large reply.
func (r *Replica) soonReaches(ctx context.Context, round Round) bool {
	if r.node == nil || !r.node.Current() || !r.ready.Load() || r.store.Backend.DiskBound() {
		return false
	}
	return r.awaitApplied(ctx, round.Index, forwardLimit-hopLimit-time.Since(round.opened)) && r.sound()
}

// Pin returns a view that is new enough, or ErrBehind if only another replica has one.
func (r *Replica) Pin(consistency Consistency) (*backend.View, error) {
	round := Round{Here: r.ready.Load()}
	if consistency == Linearizable {
		round = r.AwaitRound(batch.Prompt)
	}
	switch {
	case round.Err != nil:
		return nil, round.Err
	case !round.Here:
		return nil, ErrBehind
	}
	return r.PinLocal(), nil
}

func (r *Replica) query(ctx context.Context, c state.Credential, req proto.Message) (proto.Message, error) {
	if r.auditor.diverged.Load() {
		return nil, ErrBehind
	}
	view := r.PinLocal()
	defer view.Release()
	reply, err := r.budget.Query(ctx, view, c, req)
	if err != nil {
		return nil, AsStatus(err)
	}
	return reply, nil
}

// forwardRead has another replica answer at the round's index. It takes the
// index along, so the helper needs no round of its own.
func (r *Replica) forwardRead(ctx context.Context, round Round, c state.Credential, req proto.Message) (proto.Message, error) {
	command, err := state.Request(c, req)
	if err != nil {
		return nil, err
	}
	body := append(binary.BigEndian.AppendUint64(make([]byte, 0, 8+len(command)), round.Index), command...)
	r.metrics.forwardedReads.Inc()
	var result state.Result
	answered := r.askHelpers(ctx, round, IsOneKey(req), func(ctx context.Context, helper peer.Address) bool {
		result, err = r.call(ctx, helper, peer.CallRead, body)
		return err == nil
	})
	switch {
	case answered:
		return result.Reply, result.Err
	case r.store.Applier.Applied() >= round.Index:
		return r.query(ctx, c, req)
	}
	r.metrics.refusedReads.Inc()
	return nil, r.refusal(ErrBehind)
}

// askHelpers calls ask with one helper after another until it returns true. It
// gives up when time runs out, or once this replica can answer by itself.
// Unless the read is small, a helper is waited for as long as it lives.
func (r *Replica) askHelpers(ctx context.Context, round Round, small bool, ask func(context.Context, peer.Address) bool) bool {
	defer r.forwarding.Add(-1)
	if r.forwarding.Add(1) > maxForwarding {
		return false
	}
	deadline, turn := round.opened.Add(forwardLimit), r.turn.Add(1)
	try := func(helper peer.Address) bool {
		if !small {
			return ask(ctx, helper)
		}
		ctx, cancel := context.WithTimeout(ctx, min(hopLimit, time.Until(deadline)))
		defer cancel()
		return ask(ctx, helper)
	}
	for hop := 0; ctx.Err() == nil && time.Now().Before(deadline); hop++ {
		if helper, ok := r.pickHelper(turn, hop%maxHops); ok && try(helper) {
			return true
		}
		// When all have failed, perhaps all are behind, as just after a large
		// write. Or the connections to them are only now coming back.
		exhausted := hop%maxHops == maxHops-1
		if exhausted {
			r.awaitApplied(ctx, round.Index, retryPause)
		}
		if (exhausted || !round.Cold) && r.store.Applier.Applied() >= round.Index {
			break
		}
	}
	return false
}

// pickHelper takes the helpers in turn, and the upstream as the last resort.
func (r *Replica) pickHelper(turn uint64, hop int) (peer.Address, bool) {
	if helpers := r.source.Helpers(); hop < min(len(helpers), maxHops-1) {
		return helpers[(turn+uint64(hop))%uint64(len(helpers))], true
	}
	way, _ := r.routes.Get()
	return way.Upstream, way.Upstream.URL != ""
}

// IsOneKey reports whether a request is small enough to be held to the 500 ms limit.
func IsOneKey(req proto.Message) bool {
	switch req := req.(type) {
	case *pb.RangeRequest:
		return len(req.RangeEnd) == 0
	case *pb.TxnRequest:
		wide := func(op *pb.RequestOp) bool { return op.GetRequestRange() == nil || !IsOneKey(op.GetRequestRange()) }
		return !slices.ContainsFunc(req.Compare, func(c *pb.Compare) bool { return len(c.RangeEnd) > 0 }) &&
			!slices.ContainsFunc(req.Success, wide) && !slices.ContainsFunc(req.Failure, wide)
	case *pb.AlarmRequest, *pb.MemberListRequest, *pb.LeaseKeepAliveRequest:
		return true
	}
	return false
}

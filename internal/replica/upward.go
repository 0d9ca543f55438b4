package replica

import (
	"context"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/state"
)

// takes reports whether this replica takes a call that is meant for the leader. A voter
// that does not lead takes another's only as its relay, so that none goes in circles.
// One in dispute sends read replicas away, whose files may be copies of either side's.
func (r *Replica) takes(header byte) bool {
	switch {
	case header&relayed != 0 && !r.routes.MayRelay():
		return false
	case header&(fromVoter|relayed) == fromVoter:
		return r.leading()
	}
	return r.Verdict().ForCall(health.Data) != health.Redirect
}

func (r *Replica) leading() bool {
	way, _ := r.routes.Get()
	return way.Leading
}

// call makes a peer call whose reply is one Result.
func (r *Replica) call(ctx context.Context, to peer.Address, method peer.Method, body []byte) (state.Result, error) {
	var result state.Result
	reply, err := r.callUp(ctx, to, method, body)
	if err != nil {
		return result, err
	}
	return result, result.UnmarshalBinary(reply)
}

// sending returns the There of a query whose reply is one Result.
func (r *Replica) sending(method peer.Method, pace batch.Pace, body []byte) func(context.Context, peer.Address) (state.Result, error) {
	return func(ctx context.Context, to peer.Address) (state.Result, error) {
		return r.call(ctx, to, method, append(r.callHeader(pace), body...))
	}
}

// callUp makes a call for the leader, whose body starts with a callHeader. It marks one that a member sends to a relay.
// A relay of the third release takes that for a read replica's, and passes it on too. A read replica is
// nobody's relay, so its calls cannot go in circles, and its standby has no cause to refuse them.
func (r *Replica) callUp(ctx context.Context, to peer.Address, method peer.Method, body []byte) ([]byte, error) {
	if route.Relayed(ctx) {
		if r.metrics.relayed.Inc(); r.node != nil {
			body[0] = body[0]&^fromVoter | relayed
		}
	}
	return r.network.Call(ctx, to, method, body)
}

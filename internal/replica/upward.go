package replica

import (
	"context"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/state"
)

// relays reports whether this replica takes a request meant for the leader. A
// voter that does not lead sends other voters away, so that none goes in circles.
// One in dispute sends read replicas away, whose files may be copies of either side's.
func (r *Replica) relays(fromVoter bool) bool {
	if fromVoter {
		return r.leading()
	}
	return !r.store.Disputed()
}

func (r *Replica) leading() bool {
	way, _ := r.routes.Get()
	return way.Leading
}

// call makes a peer call whose reply is one Result.
func (r *Replica) call(ctx context.Context, to peer.Address, method peer.Method, body []byte) (state.Result, error) {
	var result state.Result
	reply, err := r.network.Call(ctx, to, method, body)
	if err != nil {
		return result, err
	}
	return result, result.UnmarshalBinary(reply)
}

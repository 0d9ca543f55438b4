package replica

import (
	"context"
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/raftnode"
	"github.com/swapline/swapline/internal/state"
)

// retryPause spaces the attempts at a leader that has refused or cannot be reached.
const retryPause = 10 * time.Millisecond

// errand is work that only the leader can do.
type errand struct {
	// here does it on the leader, and there asks the next hop to.
	here  func(context.Context) error
	there func(context.Context, peer.Address) error
	// repeatable work is also tried again when its outcome is unknown, and
	// is not waited for once there is a better place to ask.
	repeatable bool
	// patience, if set, limits the search for a leader that takes the work.
	patience time.Duration
}

// run tries an errand until it is done, fails or ctx ends. It returns
// ErrGRPCNoLeader only if nothing has happened, or if the work is repeatable
// and the leader has been gone for longer than an election takes.
func (r *Replica) run(ctx context.Context, e errand) error {
	for began := time.Now(); ; {
		way, valid := r.routes.Get()
		err := raftnode.ErrNotLeader
		switch {
		case way.Leading:
			err = e.here(ctx)
		case way.Upstream.URL != "":
			err = e.ask(ctx, valid, way.Upstream)
		}
		if !refused(err) {
			return err
		}
		if e.patience > 0 && time.Since(began) > e.patience {
			return r.giveUp(e)
		}
		select {
		case <-valid.Done():
		case <-time.After(retryPause):
		case <-ctx.Done():
		}
		if r.life.Err() != nil {
			return rpctypes.ErrGRPCStopped
		}
		if ctx.Err() != nil {
			return r.giveUp(e)
		}
	}
}

// giveUp returns the error for an errand that no leader took. Clients take "no leader"
// for an outage, and some rebuild their caches on it, so an election is only a time-out.
func (r *Replica) giveUp(e errand) error {
	if e.repeatable && !r.LeaderlessFor(1) {
		return errUnknown
	}
	return rpctypes.ErrGRPCNoLeader
}

func (e errand) ask(ctx, valid context.Context, upstream peer.Address) error {
	if e.repeatable {
		var cancel context.CancelFunc
		ctx, cancel = context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(valid, cancel)()
	}
	err := e.there(ctx, upstream)
	if _, answered := status.FromError(err); answered && !interrupted(err) {
		return err
	}
	if e.repeatable || errors.Is(err, peer.ErrNotSent) {
		return raftnode.ErrNotLeader
	}
	return errUnknown
}

// refused reports whether err says that nothing happened and that it is worth asking again.
func refused(err error) bool {
	return err != nil && (errors.Is(err, raftnode.ErrNotLeader) || errors.Is(err, rpctypes.ErrGRPCNoLeader) || errors.Is(err, rpctypes.ErrGRPCStopped))
}

// relays reports whether this replica takes a request meant for the leader. A
// voter that does not lead sends other voters away, so that none goes in circles.
func (r *Replica) relays(fromVoter bool) bool { return !fromVoter || r.leading() }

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

package route

import (
	"context"
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/cluster/peer"
)

// retryPause spaces the attempts at a leader that has refused or cannot be reached.
const retryPause = 10 * time.Millisecond

// ErrUnknown is the answer to work that may or may not take effect. Its code is
// one on which no client sends a write again.
var ErrUnknown = rpctypes.ErrGRPCTimeout

// An Errand is work that only the leader can do.
type Errand struct {
	// Here does it on the leader, and There asks the next hop to.
	Here  func(context.Context) error
	There func(context.Context, peer.Address) error
	// Repeatable work is also tried again when its outcome is unknown, and
	// is not waited for once there is a better place to ask.
	Repeatable bool
	// Patience, if set, limits the search for a leader that takes the work.
	Patience time.Duration
}

// A Courier takes errands to whoever leads.
type Courier struct {
	Routes *Table
	// Life ends when the replica stops.
	Life            context.Context
	ElectionTimeout time.Duration
}

// Run tries an errand until it is done, fails or ctx ends. It returns
// ErrGRPCNoLeader only if nothing has happened, or if the work is repeatable
// and the leader has been gone for longer than an election takes.
func (c Courier) Run(ctx context.Context, e Errand) error {
	for began := time.Now(); ; {
		way, valid := c.Routes.Get()
		err := rpctypes.ErrGRPCNotLeader
		switch {
		case way.Leading:
			err = e.Here(ctx)
		case way.Upstream.URL != "":
			err = e.ask(ctx, valid, way.Upstream)
		}
		if !Refused(err) {
			return err
		}
		if !e.Repeatable && way.Leader != 0 && valid.Err() != nil {
			began = time.Now() // that leader may have kept it waiting, and the search starts only now
		}
		if e.Patience > 0 && time.Since(began) > e.Patience {
			return c.giveUp(e)
		}
		select {
		case <-valid.Done():
		case <-time.After(retryPause):
		case <-ctx.Done():
		}
		if c.Life.Err() != nil {
			return rpctypes.ErrGRPCStopped
		}
		if ctx.Err() != nil {
			return c.giveUp(e)
		}
	}
}

// giveUp returns the error for an errand that no leader took. Clients take "no leader"
// for an outage, and some rebuild their caches on it, so an election is only a time-out.
func (c Courier) giveUp(e Errand) error {
	if e.Repeatable && c.Routes.LeaderlessFor() <= c.ElectionTimeout {
		return ErrUnknown
	}
	return rpctypes.ErrGRPCNoLeader
}

func (e Errand) ask(ctx, valid context.Context, upstream peer.Address) error {
	if e.Repeatable {
		var cancel context.CancelFunc
		ctx, cancel = context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(valid, cancel)()
	}
	err := e.There(ctx, upstream)
	if _, answered := status.FromError(err); answered && !interrupted(err) {
		return err
	}
	if e.Repeatable || errors.Is(err, peer.ErrNotSent) {
		return rpctypes.ErrGRPCNotLeader
	}
	return ErrUnknown
}

// Refused reports whether err says that nothing happened and that it is worth asking again.
func Refused(err error) bool {
	return err != nil && (errors.Is(err, rpctypes.ErrGRPCNotLeader) || errors.Is(err, rpctypes.ErrGRPCNoLeader) || errors.Is(err, rpctypes.ErrGRPCStopped))
}

// interrupted reports whether a peer gave up on a call, rather than answering it.
func interrupted(err error) bool {
	code := status.Code(err)
	return code == codes.Canceled || code == codes.DeadlineExceeded || code == codes.Unknown
}

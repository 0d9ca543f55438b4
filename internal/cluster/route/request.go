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

// ErrUnknown is the answer to work that may or may not take effect. Its code is
// one on which no client sends a write again.
var ErrUnknown = rpctypes.ErrGRPCTimeout

// A Request is work that only the leader can do, and that must not be done twice.
type Request struct {
	// Here does it on the leader, and There asks the next hop to.
	Here  func(context.Context) error
	There func(context.Context, peer.Address) error
	// Timeout, if set, limits the search for a leader that takes the work. That starts when the first try has failed.
	Timeout time.Duration
}

// A Forwarder takes requests and queries to whoever leads.
type Forwarder struct {
	Routes *Table
	// Life ends when the replica stops.
	Life            context.Context
	ElectionTimeout time.Duration
}

// Run tries a request until it is done, fails or ctx ends. It takes one way at a time, and
// the next only after a definite refusal. It returns ErrGRPCNoLeader only if nothing has happened.
func (c Forwarder) Run(ctx context.Context, e Request) error {
	began, tries := time.Now(), 0
	var firstEnded time.Time
	var term uint64
	attempt := func(way Route, valid context.Context) (err error) {
		if tries++; way.Leader != 0 && way.Term > term {
			began, term = time.Now(), way.Term
		}
		switch relay, relayed := c.Routes.relayForRequest(way, tries, time.Since(began)); {
		case way.Leading:
			err = e.Here(ctx)
		case relayed:
			err = c.Routes.through(ctx, relay, func(ctx context.Context) error { return outcome(e.There(ctx, relay)) })
			if err == nil {
				c.Routes.adopt(relay)
			}
		case way.Upstream.URL != "":
			err = outcome(e.There(ctx, way.Upstream))
		default:
			err = rpctypes.ErrGRPCNotLeader
		}
		if next, _ := c.Routes.Get(); valid.Err() != nil && (way.Leader != 0 || next.Leader != 0) {
			began = time.Now() // a leader may have kept it waiting, and the search starts only now
		}
		if tries == 1 {
			firstEnded = time.Now()
		}
		return err
	}
	return c.retry(ctx, attempt, Refused, func() bool { return e.Timeout > 0 && min(time.Since(began), time.Since(firstEnded)) > e.Timeout })
}

// retry is the one loop that sends anything to the leader again. It returns ErrGRPCNoLeader once it gives up.
func (c Forwarder) retry(ctx context.Context, attempt func(Route, context.Context) error, again func(error) bool, overdue func() bool) error {
	for {
		way, valid := c.Routes.Get()
		err := attempt(way, valid)
		if !again(err) {
			return err
		}
		if overdue() {
			return rpctypes.ErrGRPCNoLeader
		}
		pause := failurePause
		if Refused(err) {
			pause = retryPause
		}
		select {
		case <-valid.Done():
		case <-time.After(pause):
		case <-ctx.Done():
		}
		if c.Life.Err() != nil {
			return rpctypes.ErrGRPCStopped
		}
		if ctx.Err() != nil {
			return rpctypes.ErrGRPCNoLeader
		}
	}
}

// outcome turns the error of a call into the peer's answer, a refusal or ErrUnknown.
func outcome(err error) error {
	if _, answered := status.FromError(err); answered && !interrupted(err) {
		return err
	}
	if errors.Is(err, peer.ErrNotSent) {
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

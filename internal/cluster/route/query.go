package route

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/cluster/peer"
)

// A Query is work for the leader that does no harm if it is done twice, such as a read
// index or a renewal. So it is also tried again when its outcome is unknown, it is not waited
// for once there is a better place to ask, and it may take several ways at once.
type Query[T any] struct {
	// Here does it on the leader, and There asks the next hop or a relay to. Several calls may run at once.
	Here  func(context.Context) (T, error)
	There func(context.Context, peer.Address) (T, error)
	// Timeout, if set, limits the search for a leader that takes the work.
	Timeout time.Duration
	// Lane, if set, lets the query go through relays.
	Lane *Lane
	// Due, if set, is when the answer is needed. A relay is asked in time for that, though nothing seems wrong.
	Due time.Time
	// Work is how much longer than its lane's patience it may take, for its size.
	Work time.Duration
}

// An answer is the outcome of one attempt at a query.
type answer[T any] struct {
	value T
	err   error
	took  time.Duration
	relay peer.Address // zero for the straight way
}

// Ask tries a query until it is answered or ctx ends. It returns ErrGRPCNoLeader only if the leader has been gone for
// longer than an election takes: clients take that for an outage, and some rebuild their caches on it.
func Ask[T any](ctx context.Context, c Forwarder, q Query[T]) (T, error) {
	var a answer[T]
	if q.Lane == nil {
		a = q.straight(ctx, c)
	} else {
		a = q.race(ctx, c)
	}
	if errors.Is(a.err, rpctypes.ErrGRPCNoLeader) && c.Routes.LeaderlessFor() <= c.ElectionTimeout {
		a.err = ErrUnknown
	}
	return a.value, a.err
}

// race always tries the straight way, and relays beside it once that seems broken. So a wrong
// guess costs only a second call. Whichever way answers first, past the head start, is the table's way from then on.
func (q Query[T]) race(ctx context.Context, c Forwarder) answer[T] {
	began := q.Lane.enter()
	defer q.Lane.leave(began)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var (
		relayed   atomic.Pointer[answer[T]]
		headStart time.Duration
	)
	if !c.Routes.broken() {
		headStart = q.Lane.patience() + q.Work
	}
	defer time.AfterFunc(min(headStart, q.spare()), func() {
		if a, ok := q.roundabout(ctx, c.Routes, began); ok {
			relayed.Store(&a)
			cancel()
		}
	}).Stop()

	a := q.straight(ctx, c)
	if other := relayed.Load(); a.err != nil && other != nil {
		if a = *other; time.Since(began) >= headStart || c.Routes.broken() {
			c.Routes.prefer(a.relay)
		}
	} else if a.err == nil {
		c.Routes.preferred.Store(nil)
	}
	if a.err == nil {
		q.Lane.noteAnswer(a.took)
	}
	return a
}

// spare returns how much longer a relay can be left unasked.
func (q Query[T]) spare() time.Duration {
	if q.Due.IsZero() {
		return math.MaxInt64
	}
	return time.Until(q.Due) - q.Lane.Progress().Usual
}

func (q Query[T]) straight(ctx context.Context, c Forwarder) (a answer[T]) {
	began := time.Now()
	attempt := func(way Route, valid context.Context) (err error) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(valid, cancel)()
		asked := time.Now()
		switch {
		case way.Leading:
			a.value, err = q.Here(ctx)
		case way.Upstream.URL != "":
			a.value, err = q.There(ctx, way.Upstream)
		default:
			err = rpctypes.ErrGRPCNotLeader
		}
		a.took = time.Since(asked)
		return repeatable(err)
	}
	a.err = c.retry(ctx, attempt, transient, func() bool {
		_, _, relayed := c.Routes.Relay()
		return q.Timeout > 0 && time.Since(began) > q.Timeout && (q.Lane == nil || !relayed)
	})
	return a
}

// roundabout tries one relay after another, the preferred one first, until one answers or ctx ends.
// A way that is only slow gets no more load, but for one relay of a query that has no time to spare.
func (q Query[T]) roundabout(ctx context.Context, routes *Table, began time.Time) (answer[T], bool) {
	var busy, failed []peer.Address
	answers := make(chan answer[T])
	for {
		q.Lane.Overdue.Raise()
		pause := failurePause
		if routes.broken() || !q.Lane.onlySlow(began) || len(busy) == 0 && q.spare() <= 0 {
			if relay, ok := routes.relayForQuery(slices.Concat(busy, failed)); ok {
				busy, pause = append(busy, relay), q.Lane.patience()
				go q.askRelay(ctx, routes, relay, answers)
			} else {
				failed = nil
			}
		}
		select {
		case a := <-answers:
			if a.err == nil {
				return a, true
			}
			busy, failed = slices.DeleteFunc(busy, func(r peer.Address) bool { return r == a.relay }), append(failed, a.relay)
		case <-time.After(pause):
		case <-ctx.Done():
			return answer[T]{}, false
		}
	}
}

func (q Query[T]) askRelay(ctx context.Context, routes *Table, relay peer.Address, answers chan<- answer[T]) {
	a, asked := answer[T]{relay: relay}, time.Now()
	a.err = routes.through(ctx, relay, func(ctx context.Context) (err error) {
		a.value, err = q.There(ctx, relay)
		return repeatable(err)
	})
	a.took = time.Since(asked)
	select {
	case answers <- a:
	case <-ctx.Done():
	}
}

// repeatable turns the error of a query that got no answer into a refusal.
func repeatable(err error) error {
	if _, answered := status.FromError(err); answered && !interrupted(err) {
		return err
	}
	return rpctypes.ErrGRPCNotLeader
}

// transient reports whether the same call may succeed in a moment, or by another way.
func transient(err error) bool {
	code := status.Code(err)
	return Refused(err) || code == codes.Unavailable || code == codes.ResourceExhausted
}

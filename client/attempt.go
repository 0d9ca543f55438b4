package client

// Calls, streams and downloads all go through one loop. Each attempt is first weighed, which is all that counts for or
// against its link. One that has failed is then judged, which is all that decides whether another follows.

import (
	"context"
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/clientwire"
	"github.com/swapline/swapline/internal/clientwire/rules"
	"github.com/swapline/swapline/internal/wait"
)

// mostMishaps bounds the attempts that end in a refused token, a stale anchor or a missing reply. Each may be for good.
const mostMishaps = 8

var (
	errNoAnchor = status.Error(codes.Aborted, "swapline: the write had no effect, as its replicas are too far behind")
	errLeft     = status.Error(codes.Unavailable, "swapline: the client has left the replica that had the call")
)

// A finalError ends an effort, whatever its code.
type finalError struct{ error }

// An attempt is one use of one link. Whoever makes it fills in what it was.
type attempt struct {
	link  *link
	began int64 // on the link's clock
	// proofs is the link's count when it began.
	proofs int64
	// token is nil if the client does not log in.
	token        *token
	tokenRefused bool

	// proves is set if only a replica that reaches a majority can answer it, and quick if a sound one does so at once.
	proves, quick bool
	// strikes is what its failure counts against the link.
	strikes int32
	// progressed is set if it got somewhere before it failed.
	progressed bool
	// doubt is set if some copy of the call may have taken effect, and hasID if another copy is safe all the same.
	doubt, hasID bool
}

func (l *link) begin() *attempt {
	return &attempt{link: l, began: l.now(), proofs: l.proofs.Load(), strikes: 1}
}

func (a *attempt) age() time.Duration { return time.Duration(a.link.now() - a.began) }

// stuck reports whether the link has proved nothing since the attempt began. A replica that gets anything done is only
// busy. A move would send all its waiting calls again, to a cluster that has too many already.
func (a *attempt) stuck() bool { return a.link.proofs.Load() == a.proofs }

func (a *attempt) strikeIfStuck(strikes int32) {
	if a.stuck() {
		a.link.strike(strikes)
	}
}

// weigh notes what an outcome says of the link. ctx is the caller's.
func (a *attempt) weigh(ctx context.Context, err error) {
	switch l := a.link; {
	case err == nil:
		l.pool.lag.noteAnswer(l.endpoint, a.age())
		if a.proves {
			l.prove()
		}
	case a.token.refusedBy(err):
		a.tokenRefused = true
	case ctx.Err() != nil: // a caller who gives up sooner than any replica would must move the client too
		if a.quick && a.age() >= rules.LeastWait+l.slack() {
			a.strikeIfStuck(a.strikes)
		}
	case rules.Transient(err) && !rules.Overloaded(err) && !is(err, clientwire.ErrTokenEnded):
		a.strikeIfStuck(a.strikes)
	}
}

// An effort is the attempts of one call or stream.
type effort struct {
	conn *Conn
	// lasting is set for a stream that must outlast trouble. It waits for a token, and an overload does not end it.
	lasting bool
	// ready, if set, comes before each attempt.
	ready func(context.Context) error

	failures, mishaps int
	// leaderless is when a caller who requires a leader first found none.
	leaderless time.Time
}

// run makes attempts until one succeeds, or there is an error for the caller. try must weigh its attempt.
func (e *effort) run(ctx context.Context, try func(context.Context, *attempt) error) error {
	e.conn.retries.Earn()
	for {
		if e.ready != nil {
			if err := e.ready(ctx); err != nil {
				return err
			}
		}
		l, err := e.conn.pool.get(ctx)
		if err != nil {
			return err
		}
		a := l.begin()
		err = try(ctx, a)
		l.release()
		if err == nil {
			return nil
		}
		if final := e.recover(ctx, a, err); final != nil {
			return final
		}
	}
}

// recover follows a failed attempt. It returns the error for the caller, or nil once it is time for the next.
func (e *effort) recover(ctx context.Context, a *attempt, err error) error {
	if a.progressed {
		e.failures, e.mishaps, e.leaderless = 0, 0, time.Time{}
	}
	if final := e.judge(ctx, a, err); final != nil {
		return final
	}
	e.failures += max(int(a.strikes), 1) // the more it counts against the link, the more time it leaves for a dial
	if !errors.Is(err, errBehind) {
		// The wait ends with the link, since a new one has its own back-off.
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(a.link.left, cancel)()
		wait.Sleep(ctx, rules.RetryPause(err, e.failures))
	}
	return nil
}

// judge returns the error for the caller, or nil if another attempt is to follow.
// While a copy is in doubt, it returns only an error for which [OutcomeUnknown] holds.
func (e *effort) judge(ctx context.Context, a *attempt, err error) error {
	if refusal := clientwire.Settled(err); refusal != nil {
		return refusal
	}
	if ended := e.conn.ended(ctx); ended != nil {
		return ended
	}
	if final, isFinal := errors.AsType[finalError](err); isFinal {
		return final.error
	}
	err = asUnavailable(err)
	var again bool
	switch {
	case a.tokenRefused, replyMissing(err), is(err, clientwire.ErrForgotten) && !a.doubt:
		e.mishaps++
		again = e.mishaps < mostMishaps
	case rules.Overloaded(err) && !a.doubt && !e.lasting:
		again = e.conn.retries.Spend() // or else the retries would keep the overload going
	case e.lasting && e.conn.login.awaitsIssuer(err):
		again = true
	default:
		again = rules.Transient(err) && !e.outOfLeaders(ctx, err)
	}
	switch {
	case again && (!a.doubt || a.hasID):
		return nil
	case !a.doubt && is(err, clientwire.ErrForgotten):
		return errNoAnchor
	case !a.doubt, status.Code(err) == codes.Unavailable && OutcomeUnknown(err):
		return err
	}
	return unknown(err)
}

// asUnavailable rewords the end of an attempt that the client itself has cancelled, and not its caller.
func asUnavailable(err error) error {
	if status.Code(err) == codes.Canceled {
		return errLeft
	}
	return err
}

// outOfLeaders gives up for a caller who requires a leader.
func (e *effort) outOfLeaders(ctx context.Context, err error) bool {
	if !is(err, rpctypes.ErrGRPCNoLeader) || !requiresLeader(ctx) {
		return false
	}
	if e.leaderless.IsZero() {
		e.leaderless = time.Now()
	}
	return time.Since(e.leaderless) > rules.LeaderPatience
}

func requiresLeader(ctx context.Context) bool {
	return hasHeader(ctx, rpctypes.MetadataRequireLeaderKey)
}

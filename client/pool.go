package client

// The pool has the current link, which takes every call, and perhaps a spare, which takes hedges.
// It makes before it breaks: a link that still stands is left only for one that has answered.

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/clientwire/rules"
	"github.com/swapline/swapline/internal/wait"
)

// Why a link is left.
var (
	errSilent  = errors.New("it is silent")
	errFailing = errors.New("its calls fail or are slow")
)

// ErrClosed ends the calls of a client that has been closed.
var ErrClosed = status.Error(codes.Canceled, "swapline: the client is closed")

type pool struct {
	config Config
	life   context.Context
	// rounds counts the rounds of dials since a call last succeeded, and links all that have been made.
	rounds, links atomic.Int32

	mu             sync.Mutex
	endpoints      []*endpoint
	current, spare *link
	// changed is closed and replaced when either of those may have changed.
	changed   chan struct{}
	dialling  bool
	lastRound time.Time
	dialError error
	// vainRounds counts the last rounds in a row that made no link. A call that succeeds says nothing of those.
	vainRounds int
}

// get returns the current link, once there is one. It needs [link.release].
func (p *pool) get(ctx context.Context) (*link, error) { return p.other(ctx, nil) }

// other is get for any link but one.
func (p *pool) other(ctx context.Context, than *link) (*link, error) {
	for {
		l, changed := p.takeOrDial(than)
		if l != nil {
			return l, nil
		}
		select {
		case <-changed:
		case <-p.life.Done():
			return nil, ErrClosed
		case <-ctx.Done():
			return nil, p.unreachable(ctx)
		}
	}
}

func (p *pool) takeOrDial(than *link) (_ *link, changed <-chan struct{}) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.life.Err() != nil {
		return nil, nil
	}
	for _, l := range [...]*link{p.current, p.spare} {
		if l != nil && l != than {
			l.users.Add(1)
			l.used.Store(l.now())
			return l, nil
		}
	}
	if !p.dialling {
		p.dialling = true
		go p.dialRound()
	}
	return nil, p.changed
}

func (p *pool) unreachable(ctx context.Context) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	code := status.FromContextError(ctx.Err()).Code()
	return status.Errorf(code, "swapline: no replica has answered: %v", errors.Join(ctx.Err(), p.dialError))
}

// prepareSpare starts a dial, unless there is a link besides this one.
func (p *pool) prepareSpare(than *link) {
	if l, _ := p.takeOrDial(than); l != nil {
		l.release()
	}
}

// state reports which links there are, and whether there is hope of a second.
func (p *pool) state() (connected, hasSpare, mayHedge bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	refusedLately := p.vainRounds > 0 && time.Since(p.lastRound) < rules.ShunTime
	return p.current != nil, p.spare != nil, len(p.endpoints) > 1 && !refusedLately
}

func (p *pool) announce() {
	close(p.changed)
	p.changed = make(chan struct{})
}

// dialRound adds a link, or tries every endpoint.
// Rounds that lead to no successful call come further and further apart.
func (p *pool) dialRound() {
	p.mu.Lock()
	failures := max(int(p.rounds.Add(1))-1, p.vainRounds)
	pause := rules.BackOff(failures, rules.FirstRedial, rules.LongestRedial) - time.Since(p.lastRound)
	p.mu.Unlock()
	wait.Sleep(p.life, pause)
	p.mu.Lock()
	candidates := p.candidates()
	p.mu.Unlock()

	l, err := p.dialFirst(candidates, true)

	p.mu.Lock()
	defer p.mu.Unlock()
	defer p.announce()
	if err != nil && p.dialError == nil && p.life.Err() == nil {
		p.config.Logger.Warn("swapline: no replica can be reached", "error", err)
	}
	p.dialling, p.lastRound, p.dialError = false, time.Now(), err
	p.vainRounds++
	if l != nil {
		p.vainRounds = 0
	}
	switch {
	case l == nil || l.left.Err() != nil:
	case p.current == nil:
		l.level.Store(p.links.Add(1) == 1)
		p.current = l
	case p.spare == nil:
		p.links.Add(1)
		p.spare = l
	default:
		l.close()
	}
}

// drop gives a link no more calls, and shuns its endpoint. The spare takes its place.
func (p *pool) drop(l *link, why error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if l.left.Err() != nil {
		return
	}
	l.endpoint.failed = time.Now()
	if l == p.current {
		p.config.Logger.Info("swapline: leaving a replica", "address", l.endpoint.address, "reason", why)
	}
	p.retire(l)
}

// retire has a link close once its calls have ended. p.mu must be held.
func (p *pool) retire(l *link) {
	switch l {
	case p.current:
		p.current, p.spare = p.spare, nil
	case p.spare:
		p.spare = nil
	}
	p.announce()
	l.leave()
	if l.users.Load() == 0 {
		l.close()
	}
}

func (p *pool) closeIfIdleSpare(l *link) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if l == p.spare && time.Duration(l.now()-l.used.Load()) > rules.SpareLife {
		p.retire(l)
	}
}

// replace drops a link as soon as another answers, if that is still wanted by then. It reports whether it did.
func (p *pool) replace(ctx context.Context, l *link, why error, wanted func() bool) bool {
	for wanted() {
		next, err := p.other(ctx, l)
		if err != nil {
			return false
		}
		alive := p.confirm(ctx, next)
		next.release()
		if alive && wanted() {
			p.drop(l, why)
			return true
		}
	}
	return false
}

// confirm reports whether a link's replica speaks. A spare may have gone dark unnoticed, and is dropped if so.
func (p *pool) confirm(ctx context.Context, l *link) bool {
	if l.silence() < rules.SuspectAfter {
		return true
	}
	brief, cancel := context.WithTimeout(ctx, rules.SuspectAfter+2*l.roundTrip())
	defer cancel()
	if _, err := l.ping(brief); err == nil || ctx.Err() != nil {
		return err == nil
	}
	p.mu.Lock()
	isSpare := l == p.spare
	p.mu.Unlock()
	if isSpare {
		p.drop(l, errSilent)
	} else {
		wait.Sleep(ctx, rules.ProbeTick) // it has a watchdog of its own
	}
	return false
}

// succeeded notes that a call or a stream has worked.
func (l *link) succeeded() {
	l.successes.Add(1)
	if l.strikes.Load() != 0 {
		l.strikes.Store(0)
	}
	if l.pool.rounds.Load() != 0 {
		l.pool.rounds.Store(0)
	}
}

// strikeIfStuck is strike, unless some call has succeeded since the link had so many successes. A replica that gets
// anything done is only busy. A move would send all its waiting calls again, to a cluster that has too many already.
func (l *link) strikeIfStuck(failures int32, successes int64) {
	if l.successes.Load() == successes {
		l.strike(failures)
	}
}

// strike notes failures, and looks for another replica if they are too many.
func (l *link) strike(failures int32) {
	if l.strikes.Add(failures) < rules.MostStrikes || l.beingReplaced.Swap(true) {
		return
	}
	go func() {
		defer l.beingReplaced.Store(false)
		failing := func() bool { return l.strikes.Load() >= rules.MostStrikes && l.left.Err() == nil }
		l.pool.replace(l.left, l, errFailing, failing)
	}()
}

package client

// The pool has the current link, which takes every call, and perhaps a spare, which takes hedges.
// It makes before it breaks: a link that still stands is left only for one that has answered.

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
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
	config   Config
	life     context.Context
	given    []place
	security credentials.TransportCredentials
	lookUp   lookUp // nil if names are the dialler's business
	// lot says whether this client is among those that a few read replicas can take.
	lot float64
	lag lag
	// links counts all that have been made.
	links atomic.Int32
	// proven is set once a link has proved itself since the last round of dials.
	// failing is set from a strike until the next proof.
	proven, failing atomic.Bool
	// wantsIntroduction is set if the client has no name of its own to discover with, as a proxy may not.
	// The next greeting for a caller's write then asks for it.
	wantsIntroduction atomic.Bool
	// lost is raised when the current link is dropped.
	lost wait.Signal

	mu             sync.Mutex
	endpoints      []*endpoint
	current, spare *link
	// changed is closed and replaced when either of those may have changed, and waiting counts who waits for that.
	changed chan struct{}
	waiting atomic.Int32
	// nearReadReplicasFit is set if the client is to prefer those.
	nearReadReplicasFit bool

	dialling bool
	// lastRound is when the last round of dials ended, and dialError says why it made no link.
	lastRound time.Time
	dialError error
	// setbacks counts the rounds in a row that did not help: they failed, were slow, or no link proved itself after them.
	setbacks  int
	slowRound bool
}

func newPool(config Config) (_ *pool, err error) {
	p := &pool{changed: make(chan struct{}), lost: wait.NewSignal(), lot: rand.Float64()}
	if config.Dial == nil {
		config.Dial, p.lookUp = new(net.Dialer).DialContext, net.DefaultResolver.LookupNetIP
	}
	config.IdleProbe = cmp.Or(config.IdleProbe, rules.DefaultIdleProbe)
	config.Logger = cmp.Or(config.Logger, slog.Default())
	p.config = config
	for _, url := range config.Endpoints {
		at, err := parsePlace(url, config.TLS != nil || config.LoadTLS != nil)
		if err != nil {
			return nil, err
		}
		p.given, p.endpoints = append(p.given, at), append(p.endpoints, newEndpoint(at, true))
	}
	p.security, err = newSecurity(&p.config)
	return p, err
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
		if err := p.await(ctx, changed); err != nil {
			return nil, err
		}
	}
}

func (p *pool) await(ctx context.Context, changed <-chan struct{}) error {
	p.waiting.Add(1)
	defer p.waiting.Add(-1)
	select {
	case <-changed:
		return nil
	case <-p.life.Done():
		return ErrClosed
	case <-ctx.Done():
		return p.unreachable(ctx)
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

// A poolState says which links there are, and whether there is hope of a second.
type poolState struct{ connected, hasSpare, hasOthers, refusedLately bool }

func (p *pool) state() poolState {
	p.mu.Lock()
	defer p.mu.Unlock()
	return poolState{
		connected: p.current != nil, hasSpare: p.spare != nil, hasOthers: len(p.endpoints) > 1,
		refusedLately: p.dialError != nil && time.Since(p.lastRound) < rules.ShunTime,
	}
}

func (p *pool) announce() {
	if p.current != nil {
		p.lag.moveTo(p.current.endpoint)
	}
	close(p.changed)
	p.changed = make(chan struct{})
}

// awaitRound is the one pace of dials. Rounds that do not help come further and further apart, and on a congested
// network a client that has a link makes few. It reports false if the round is not wanted any more.
func (p *pool) awaitRound() (wanted bool) {
	p.mu.Lock()
	last := p.lastRound
	p.setbacks++
	helped := p.proven.Swap(false) && p.dialError == nil && !p.slowRound
	if helped || time.Since(last) > 2*rules.LongestRedial {
		p.setbacks = 0
	}
	pause := rules.BackOff(p.setbacks, rules.FirstRedial, rules.LongestRedial)
	p.mu.Unlock()
	wait.Sleep(p.life, pause-time.Since(last))
	for until := last.Add(rules.Spread(rules.CongestedRedial)); time.Now().Before(until); {
		if p.lag.get() == 0 || !p.state().connected {
			break
		}
		if !wait.Sleep(p.life, rules.ProbeTick) || p.waiting.Load() == 0 {
			return false
		}
	}
	return true
}

// dialRound adds a link, or tries every endpoint.
func (p *pool) dialRound() {
	if !p.awaitRound() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.dialling = false
		p.announce()
		return
	}
	p.resolve()
	p.mu.Lock()
	candidates := p.candidates()
	p.mu.Unlock()

	l, err := p.dialFirst(candidates, true)

	p.mu.Lock()
	defer p.mu.Unlock()
	defer p.announce()
	if err != nil && p.dialError == nil && p.life.Err() == nil && !errors.Is(err, errCongested) {
		p.config.Logger.Warn("swapline: no replica can be reached", "error", err)
	}
	p.dialling, p.lastRound, p.dialError = false, time.Now(), err
	p.slowRound = l != nil && time.Since(l.born) > rules.DialStagger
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
	p.shun(l, why)
}

// dropSpare is drop, if the link is the spare. It reports whether it was.
func (p *pool) dropSpare(l *link, why error) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	isSpare := l == p.spare
	if isSpare {
		p.shun(l, why)
	}
	return isSpare
}

// shun needs p.mu.
func (p *pool) shun(l *link, why error) {
	if l.left.Err() != nil {
		return
	}
	l.endpoint.failed = time.Now()
	if l == p.current {
		p.config.Logger.Info("swapline: leaving a replica", "address", l.endpoint.target(), "reason", why)
		p.lost.Raise()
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
	brief, cancel := context.WithTimeout(ctx, rules.SuspectAfter+2*(l.roundTrip()+p.lag.get()))
	defer cancel()
	if _, err := l.ping(brief); err == nil || ctx.Err() != nil {
		return err == nil
	}
	if !p.dropSpare(l, errSilent) {
		wait.Sleep(ctx, rules.ProbeTick) // it has a watchdog of its own
	}
	return false
}

// prove notes that the replica has done something for which it needed a majority.
func (l *link) prove() {
	l.proofs.Add(1)
	// Loads alone leave the lines of the cache shared.
	if l.strikes.Load() != 0 {
		l.strikes.Store(0)
	}
	if p := l.pool; !p.proven.Load() || p.failing.Load() {
		p.proven.Store(true)
		p.failing.Store(false)
	}
}

// strike notes failures, and looks for another replica if they are too many.
func (l *link) strike(failures int32) {
	if failures == 0 || l.left.Err() != nil {
		return
	}
	l.pool.failing.Store(true)
	if l.strikes.Add(failures) < rules.MostStrikes || l.beingReplaced.Swap(true) {
		return
	}
	go func() {
		defer l.beingReplaced.Store(false)
		failing := func() bool { return l.strikes.Load() >= rules.MostStrikes && l.left.Err() == nil }
		l.pool.replace(l.left, l, errFailing, failing)
	}()
}

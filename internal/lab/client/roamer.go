package client

// A roamer does on the wire what package client does, at the cost of a lean connection: 90,000 of the real one would
// take more cores than the servers. It has the same rules, and follows that package's pool.go, dial.go, link.go,
// call.go and stream.go. TestARoamerActsAsPackageClientDoes holds the two together.
//
// It leaves out what the benchmark has no use for: discovery and zones, logins, and clusters that take no IDs.

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/clientwire/rules"
)

var (
	errRoamerClosed = status.Error(codes.Unavailable, "the connection was closed")
	errNoReplica    = status.Error(codes.DeadlineExceeded, "no replica has answered")
)

type roamer struct {
	dialer Dialer
	loop   *Loop
	ctx    context.Context
	places []place // in an order of its own
	closed bool

	current, spare *link
	// waiting run when either of those may have changed.
	waiting    []func()
	dialling   bool
	rounds     int // of dials, since a call last succeeded
	vainRounds int // in a row, that made no link
	lastRound  time.Time
	links      int // so far

	slots           rules.Slots
	hedges, retries rules.Allowance
}

type place struct {
	endpoint string
	failed   time.Time
}

// dialRoamer calls done once some replica has answered, or else at the deadline.
func (d Dialer) dialRoamer(ctx context.Context, done func(Conn, error)) {
	d.Roaming, d.Pings = false, Pings{}
	r := &roamer{dialer: d, loop: d.Loop, ctx: ctx}
	r.hedges.Burst, r.retries.Burst = rules.MostHedges, rules.MostRetries
	for _, i := range rand.Perm(len(d.Target.Endpoints)) {
		r.places = append(r.places, place{endpoint: d.Target.Endpoints[i]})
	}
	r.take(nil, func(*link) { done(r, nil) })
	r.loop.Soon(CallTimeout, func() {
		if r.links == 0 {
			r.Close()
			done(nil, errNoReplica)
		}
	})
}

// UseToken implements Conn. A roamer has its token from the start, and so never logs in.
func (r *roamer) UseToken(string) { panic("a roamer does not log in") }

// Poll implements Conn.
func (r *roamer) Poll() {
	if r.current != nil {
		r.current.conn.Poll()
	}
}

// Retired implements Conn.
func (r *roamer) Retired() bool { return r.closed }

// Close implements Conn.
func (r *roamer) Close() {
	r.closed = true
	for r.current != nil {
		r.drop(r.current)
	}
}

// PrepareToLeave is [Dialer.Prepare] for the dial that a lean copy of our client will make if those endpoints fail.
// It does nothing for any other connection.
func PrepareToLeave(conn Conn, doomed []string) {
	r, ok := conn.(*roamer)
	if !ok || r.current == nil || !slices.Contains(doomed, r.current.place.endpoint) {
		return
	}
	for _, next := range r.candidates() {
		r.dialer.Prepare(next.endpoint)
		if !slices.Contains(doomed, next.endpoint) {
			return
		}
	}
}

// ready returns any link but one, which may be nil. If there is none, it starts to dial and returns nil.
func (r *roamer) ready(than *link) *link {
	for r.current != nil && r.current.conn.Retired() { // the replica has sent the client away
		r.drop(r.current)
	}
	for _, l := range [...]*link{r.current, r.spare} {
		if l != nil && l != than {
			return l
		}
	}
	if !r.dialling && !r.closed {
		r.dialling = true
		failures := max(r.rounds, r.vainRounds)
		pause := rules.BackOff(failures, rules.FirstRedial, rules.LongestRedial) - time.Since(r.lastRound)
		r.rounds++
		r.loop.Soon(pause, func() { (&dialRace{roamer: r, waiting: r.candidates(), stagger: rules.DialStagger}).start() })
	}
	return nil
}

// take calls use with a link once ready has one.
func (r *roamer) take(than *link, use func(*link)) {
	r.takeWhile(func() bool { return true }, than, use)
}

// takeWhile is take, but gives up once it is no longer wanted.
func (r *roamer) takeWhile(wanted func() bool, than *link, use func(*link)) {
	if r.closed || !wanted() {
		return
	}
	if l := r.ready(than); l != nil {
		use(l)
		return
	}
	r.waiting = append(r.waiting, func() { r.takeWhile(wanted, than, use) })
}

func (r *roamer) announce() {
	waiting := r.waiting
	r.waiting = nil
	for _, look := range waiting {
		look()
	}
}

// pause waits after a failure, but no longer than the client stays with that replica.
func (r *roamer) pause(l *link, length time.Duration, then func()) {
	over := false
	end := func() {
		if !over {
			over = true
			then()
		}
	}
	var look func()
	look = func() {
		if l.left {
			end()
		} else if !over {
			r.waiting = append(r.waiting, look)
		}
	}
	look()
	if !over {
		r.loop.Soon(length, end)
	}
}

// candidates returns the places, best first. The one in use comes last.
func (r *roamer) candidates() []*place {
	all := make([]*place, len(r.places))
	for i := range all {
		all[i] = &r.places[i]
	}
	inUse := func(p *place) int {
		if r.current != nil && r.current.place == p {
			return 1
		}
		return 0
	}
	slices.SortStableFunc(all, func(a, b *place) int {
		return cmp.Or(inUse(a)-inUse(b), rules.ShunnedSince(a.failed).Compare(rules.ShunnedSince(b.failed)))
	})
	return all
}

// endRound takes the link that a round of dials has made, which may be nil.
func (r *roamer) endRound(l *link) {
	r.dialling, r.lastRound = false, time.Now()
	r.vainRounds++
	if l != nil {
		r.vainRounds = 0
	}
	switch {
	case l == nil || l.left:
	case r.closed || r.spare != nil:
		l.close()
	case r.current == nil:
		r.links++
		r.current, l.level = l, r.links == 1
	default:
		r.links++
		r.spare = l
	}
	r.announce()
}

// drop ends a link, and shuns its place. The spare takes over.
func (r *roamer) drop(l *link) {
	if !l.left {
		l.place.failed = time.Now()
		r.retire(l)
	}
}

func (r *roamer) retire(l *link) {
	switch l {
	case r.current:
		r.current, r.spare = r.spare, nil
	case r.spare:
		r.spare = nil
	}
	l.close()
	r.announce()
}

// replace drops a link as soon as another answers, if that is still wanted by then.
func (r *roamer) replace(l *link, wanted func() bool) {
	r.takeWhile(wanted, l, func(next *link) {
		next.confirm(func(alive bool) {
			switch {
			case alive && wanted():
				r.drop(l)
			case !alive && next == r.spare:
				r.drop(next)
				r.replace(l, wanted)
			case !alive:
				r.loop.Soon(rules.ProbeTick, func() { r.replace(l, wanted) })
			}
		})
	})
}

// A dialRace is the dials of one round: the best place first, and the next when that fails or is slow.
type dialRace struct {
	*roamer
	waiting []*place
	begun   []*leanConn
	running int
	refused int
	stagger time.Duration
	best    *link // it answers, but does not serve
	turn    int   // counts what has happened, so that a timer can tell that it is out of date
	over    bool
}

// start dials the next place.
// Its time counts from when the loop gets to it, as a real client has a processor of its own.
func (d *dialRace) start() {
	d.turn++
	if len(d.waiting) == 0 {
		d.awaitStagger()
		return
	}
	next := d.waiting[0]
	d.waiting = d.waiting[1:]
	d.running++
	d.dialer.whenFree(func() {
		if d.over || d.closed {
			return
		}
		d.dial(next, func(l *link, serving bool) { d.dialled(next, l, serving) })
		d.awaitStagger()
	})
}

func (d *dialRace) awaitStagger() {
	if d.running == 0 || len(d.waiting) == 0 && d.best != nil {
		d.finish()
	}
	turn := d.turn
	d.loop.Soon(d.stagger, func() {
		if !d.over && turn == d.turn && len(d.waiting) > 0 {
			d.stagger = min(2*d.stagger, rules.LongestRedial)
			d.start()
		}
	})
}

func (d *dialRace) dialled(at *place, l *link, serving bool) {
	d.running--
	if !serving {
		at.failed = time.Now()
	}
	if l == nil {
		d.refused++
	}
	if !d.over && (serving || d.best == nil) {
		d.best, l = l, d.best
	}
	if l != nil {
		l.close()
	}
	if serving || d.current != nil && d.refused >= rules.MostRefusals && d.running == 0 {
		d.finish()
	} else if !d.over {
		d.start()
	}
}

func (d *dialRace) finish() {
	if d.over {
		return
	}
	d.over = true
	for _, conn := range d.begun {
		if d.best == nil || conn != d.best.conn {
			conn.Close()
		}
	}
	d.endRound(d.best)
}

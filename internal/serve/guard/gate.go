package guard

// Every write waits behind all that are ahead of it in the log, and so does a linearizable read. No order of
// service can mend that. So a flood has to wait here, with only enough of it under way to keep the cluster busy.

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/swapline/swapline/internal/refusal"
	"github.com/swapline/swapline/internal/state"
)

const (
	// A write weighs one unit, and one more for each unitBytes.
	unitBytes = 8 << 10
	// mostWaiting writes are half of the calls that a replica has. A user gets only as many as it leaves free.
	mostWaiting = 16384
)

// A Waiter is a write that waits with no goroutine.
type Waiter interface {
	// Proceed gets nil once the write may go to the log, or else its refusal. It must not block.
	Proceed(refusal error)
	// Gone reports whether its client has given up.
	Gone() bool
}

// A Ticket is one write's or list's way through a Guard. Its zero value is ready for use.
type Ticket struct {
	// NoRate has [Guard.Admit] count the write against no rate limit.
	NoRate bool

	share  *share // nil unless it is under way, and has a user
	units  int
	ahead  int       // its user's units under way when it went on
	since  time.Time // when it began to wait or, if that matters, went on
	waiter Waiter
	next   *Ticket
}

// A ticketQueue is first in, first out.
type ticketQueue struct {
	first, last   *Ticket
	length, units int
}

func (q *ticketQueue) push(t *Ticket) {
	if q.length, q.units = q.length+1, q.units+t.units; q.first == nil {
		q.first = t
	} else {
		q.last.next = t
	}
	q.last = t
}

func (q *ticketQueue) pop() *Ticket {
	t := q.first
	q.first, t.next = t.next, nil
	q.length, q.units = q.length-1, q.units-t.units
	return t
}

// proceed lets the queue's writes go on, but for those whose callers have gone.
func (q *ticketQueue) proceed() {
	for q.first != nil {
		if w := q.pop().waiter; w.Gone() {
			w.Proceed(refusal.TooMany(refusal.Flood))
		} else {
			w.Proceed(nil)
		}
	}
}

func (q *ticketQueue) refuse() {
	for q.first != nil {
		q.pop().waiter.Proceed(refusal.TooMany(refusal.Flood))
	}
}

// A share is what one user has at the gate.
type share struct {
	user    string
	units   int // under way
	waiting ticketQueue
	stretch stretch
	load    *load // nil unless its writes have piled up
}

// A gate gives every user the same bound on the writes under way, while one floods and another is there to suffer.
type gate struct {
	delayed prometheus.Counter

	mu      sync.Mutex
	users   map[string]*share
	spare   []*share
	units   int // under way, of all users
	waiting int
	company company
	flood   floodWatch
	bound   *bound // nil while there is none

	loads map[string]*load // by user, whether or not it has a share
	// heap is the units that wait, and heapedAt when they last were a torrent.
	heap     int
	heapedAt time.Time
}

func (g *gate) meet(seen state.Writers) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.company.meet(seen, time.Now())
}

// accompanied reports whether a user who floods has company. If not, others' reads are looked for.
func (g *gate) accompanied(user string, c state.Credential) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := time.Now()
	if !g.company.present(now) {
		g.company.listen(user, c, now)
		g.company.meet(state.Writers{Last: user}, now) // since it may write nothing
	}
	return g.company.present(now)
}

func (g *gate) enter(t *Ticket, user string, c state.Credential, bytes int, w Waiter) {
	if user == "" {
		w.Proceed(nil)
		return
	}
	t.units, t.waiter = 1+bytes/unitBytes, w
	g.mu.Lock()
	s := g.shareOf(user)
	if g.bound == nil && s.units >= floodUnits && !s.load.covers(s.units) {
		g.suspect(s, c)
	} else if g.bound != nil && g.flood.pardons(s.units+s.waiting.units, g.bound) {
		g.bound = nil
	}
	if s.waiting.length > 0 {
		now := time.Now()
		s.stretch.arrived += t.units
		g.review(s, now)
		passed, refused := g.release(s, now)
		defer passed.proceed()
		defer refused.refuse()
	}
	passes := s.waiting.length == 0 && g.hasRoom(s, t)
	waits := !passes && s.waiting.length < mostWaiting-g.waiting
	if passes {
		g.pass(s, t)
	} else if g.delayed.Inc(); waits {
		t.since = time.Now()
		s.waiting.push(t)
		g.waiting++
		g.heap += t.units
	}
	g.mu.Unlock()
	if passes {
		w.Proceed(nil)
	} else if !waits {
		w.Proceed(refusal.TooMany(refusal.Flood))
	}
}

func (g *gate) shareOf(user string) *share {
	s := g.users[user]
	if s != nil {
		return s
	}
	if last := len(g.spare) - 1; last >= 0 {
		s, g.spare = g.spare[last], g.spare[:last]
	} else {
		s = new(share)
	}
	s.user, s.load, g.users[user] = user, g.loads[user], s
	return s
}

// suspect sets a bound if a user with much under way floods, and is not alone.
func (g *gate) suspect(s *share, c state.Credential) {
	switch now := time.Now(); {
	case !g.flood.floods(s.units, now), !g.flood.standsOut(s.units, g.units-s.units):
	case g.company.present(now):
		g.bound, g.flood.peak = newBound(s.units, now), max(g.flood.peak, s.units)
	default:
		g.company.listen(s.user, c, now)
	}
}

func (g *gate) hasRoom(s *share, t *Ticket) bool {
	return g.bound == nil || s.units == 0 || s.load.covers(s.units+t.units) || g.bound.admits(s.units+t.units)
}

func (g *gate) pass(s *share, t *Ticket) {
	t.ahead, s.units = s.units, s.units+t.units
	g.units += t.units
	if t.share, t.since = s, (time.Time{}); g.bound != nil || t.ahead >= floodUnits || g.flood.samples() {
		t.since = time.Now()
	}
}

// leave ends a write, and lets its user's next ones go on.
func (g *gate) leave(t *Ticket) {
	s := t.share
	if s == nil {
		return
	}
	var passed, refused ticketQueue
	g.mu.Lock()
	t.share, s.units = nil, s.units-t.units
	s.stretch.ended += t.units
	g.units -= t.units
	if g.bound == nil && t.ahead >= floodUnits {
		g.flood.observe(t.since, time.Now(), t.ahead)
	} else if g.bound == nil && !t.since.IsZero() {
		g.flood.noteUsual(time.Since(t.since))
	}
	if g.bound != nil || s.waiting.length > 0 {
		now := time.Now()
		if g.bound != nil && (!g.bound.observe(t.since, now) || !g.company.present(now)) {
			g.bound = nil
		}
		passed, refused = g.release(s, now)
	}
	if s.units == 0 {
		delete(g.users, s.user)
		*s, g.spare = share{}, append(g.spare, s)
	}
	g.mu.Unlock()
	refused.refuse()
	passed.proceed()
}

// release takes out the waiting writes that have room now, and those that have waited too long.
func (g *gate) release(s *share, now time.Time) (passed, refused ticketQueue) {
	for ; s.waiting.length > 0; g.waiting-- {
		if next := s.waiting.first; now.Sub(next.since) > longestWait {
			refused.push(s.waiting.pop())
		} else if g.hasRoom(s, next) {
			g.pass(s, next)
			passed.push(s.waiting.pop())
		} else {
			break
		}
	}
	g.heap -= passed.units + refused.units
	if s.waiting.length == 0 {
		s.stretch = stretch{}
	}
	return passed, refused
}

// company knows whether the cluster has more than one user just now: from all its writes, and from this replica's reads.
type company struct {
	assumed bool
	// loner is the credential of a user who floods and seems to be alone. Only then are reads looked at.
	loner atomic.Pointer[state.Credential]

	// The gate's lock guards these.
	last              string
	lastAt, severalAt time.Time
}

func (c *company) meet(seen state.Writers, now time.Time) {
	if seen.Several || seen.Last != c.last && now.Sub(c.lastAt) < companyTime {
		if c.severalAt = now; c.loner.Load() != nil {
			c.loner.Store(nil)
		}
	}
	c.last, c.lastAt = seen.Last, now
}

func (c *company) present(now time.Time) bool { return c.assumed || now.Sub(c.severalAt) < companyTime }

func (c *company) listen(user string, loner state.Credential, now time.Time) {
	if known := c.loner.Load(); known == nil || !known.Resembles(loner) {
		c.loner.Store(new(loner))
		c.meet(state.Writers{Last: user}, now)
	}
}

// awaits reports whether a read with this credential may be news. It needs no lock.
func (c *company) awaits(reader state.Credential) bool {
	loner := c.loner.Load()
	return loner != nil && !loner.Resembles(reader)
}

// Package fair has the queue in which a replica's writes wait before they leave for the log.
//
// Every write waits behind all that are ahead of it in the log, and so does a linearizable read. No order of service
// can mend that. So a write waits here while the replica's [Throttle] has no room, or while its user floods and has a
// window's worth under way (window.go). Users are served in turn.
//
// Invariants:
//
//  1. A write that is refused here has had no effect.
//  2. No write waits here for longer than [Deadline], and the time that it has waited counts against it further on.
//  3. A user's writes wait behind its own, and behind at most one of each other user's.
package fair

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/swapline/swapline/internal/refusal"
	"github.com/swapline/swapline/internal/serve/admit"
	"github.com/swapline/swapline/internal/wait"
)

const (
	// A write weighs one unit, and one more for each unitBytes.
	unitBytes = 8 << 10
	// mostWaiting writes are half of the calls that a replica has. A flood gets only as many as it leaves free.
	mostWaiting = 16384
)

// A Throttle bounds the writes that add data, while they would keep reads waiting.
type Throttle interface {
	BeginWrite(now time.Time) bool
	EndWrite()
}

// Options connects a Queue to its replica. None of the functions may block.
type Options[W any] struct {
	// Life ends when the replica stops. The writes that wait are then refused.
	Life     context.Context
	Throttle Throttle
	// WriteTime returns how long the disks and the distances make the commit of any write take from here.
	WriteTime func() time.Duration
	// InJob reports whether all writes are waiting for a job. No user is to blame for that.
	InJob func() bool
	// Accompanied reports whether the cluster has other users than the one whose write this is.
	Accompanied func(user string, write W) bool
	// Pass and Refuse take the writes whose wait is over.
	Pass   func([]Turn[W])
	Refuse func([]W, refusal.Overload)
	// Delayed counts the writes that a window keeps back.
	Delayed prometheus.Counter
}

// A Request describes a write.
type Request struct {
	// User is empty if there is none. Such writes get no window.
	User  string
	Bytes int
	// Grows is set if it adds data, and so needs the throttle's room.
	Grows bool
}

func (r Request) units() int { return 1 + r.Bytes/unitBytes }

// A Ticket is what a write holds from its turn until [Queue.Leave]. The zero Ticket holds nothing.
type Ticket struct {
	account *account
	// sent is when it had its turn, since the queue's start. It is zero if the write's time says nothing.
	sent  time.Duration
	units int32
	// share is its user's part of all that was under way then.
	share     float32
	throttled bool
}

// A Turn is a write that may go on, after a wait.
type Turn[W any] struct {
	Write  W
	Ticket Ticket
	Waited time.Duration
}

// A Verdict is what becomes of a write that enters.
type Verdict int

// The verdicts.
const (
	Passes Verdict = iota
	// Waits means that the write will come to [Options.Pass] or [Options.Refuse].
	Waits
	Refused
)

type waiter[W any] struct {
	write W
	since time.Time
	units int
	grows bool
}

// A line is one user's writes that wait, the oldest first.
type line[W any] struct {
	*account
	waiting      []waiter[W]
	waitingUnits int
	backlog      backlog
}

func (l *line[W]) push(w waiter[W]) {
	l.waiting, l.waitingUnits = append(l.waiting, w), l.waitingUnits+w.units
	l.backlog.peak = max(l.backlog.peak, l.units+l.waitingUnits)
}

func (l *line[W]) pop() waiter[W] {
	first := l.waiting[0]
	l.waiting[0], l.waiting = waiter[W]{}, l.waiting[1:]
	l.waitingUnits -= first.units
	return first
}

// A Queue is one replica's. It is safe for concurrent use.
type Queue[W any] struct {
	opts  Options[W]
	start time.Time
	// standing is set while writes wait, and so a goroutine polls. throttling is set while the throttle is the cause.
	standing, throttling atomic.Bool

	mu       sync.Mutex
	accounts map[string]*account
	sweepAt  int
	lines    map[*account]*line[W]
	// turns has each of the lines, in the order in which they are served.
	turns             []*line[W]
	waiting, underWay int // writes, and units
	throttledSince    time.Time
	commit            time.Duration
	commitAt          time.Time
}

// New returns an empty Queue.
func New[W any](opts Options[W]) *Queue[W] {
	return &Queue[W]{
		opts: opts, start: time.Now().Add(-time.Nanosecond),
		accounts: map[string]*account{}, lines: map[*account]*line[W]{},
	}
}

// Throttling reports whether writes are waiting for the throttle.
func (q *Queue[W]) Throttling() bool { return q.throttling.Load() }

// Holds reports whether a user has writes that wait for its window.
func (q *Queue[W]) Holds(user string) bool {
	if user == "" || !q.standing.Load() {
		return false
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	a := q.accounts[user]
	return a != nil && a.window != nil && q.lines[a] != nil
}

// NoteRefused takes a write that was refused before it could enter. Its user's backlog cannot grow then.
func (q *Queue[W]) NoteRefused(r Request) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if a := q.accounts[r.User]; a != nil && a.window != nil {
		a.window.arrived, a.window.refusedAt = a.window.arrived+r.units(), time.Now()
	}
}

// Enter takes a write. The ticket is for one that passes.
func (q *Queue[W]) Enter(r Request, write W) (Ticket, Verdict) {
	now := time.Now()
	if r.User == "" && (!r.Grows || !q.standing.Load() && q.opts.Throttle.BeginWrite(now)) {
		return Ticket{throttled: r.Grows}, Passes
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	a, w := q.accountOf(r.User, now), waiter[W]{write, now, r.units(), r.Grows}
	if r.User != "" {
		q.judge(a, write, now)
	}
	if a.window != nil {
		a.window.arrived += w.units
	}
	l := q.lines[a]
	if a.window != nil && (l != nil || !q.hasRoom(a, w.units)) {
		q.opts.Delayed.Inc()
		if l != nil && len(l.waiting) >= mostWaiting-q.waiting {
			a.window.refusedAt = now
			return Ticket{}, Refused
		}
	} else if !w.grows || l == nil && !q.throttling.Load() && q.opts.Throttle.BeginWrite(now) {
		return q.send(a, w, now), Passes
	} else {
		q.noteThrottled(now)
	}
	if l == nil {
		l = &line[W]{account: a, backlog: backlog{reviewedAt: now}}
		q.lines[a], q.turns = l, append(q.turns, l)
	}
	l.push(w)
	q.waiting++
	if !q.standing.Swap(true) {
		go q.poll()
	}
	return Ticket{}, Waits
}

func (q *Queue[W]) noteThrottled(now time.Time) {
	if !q.throttling.Swap(true) {
		q.throttledSince = now
	}
}

func (q *Queue[W]) accountOf(user string, now time.Time) *account {
	const leastSweep = 4096
	if a := q.accounts[user]; a != nil {
		return a
	}
	if len(q.accounts) >= q.sweepAt {
		maps.DeleteFunc(q.accounts, func(_ string, a *account) bool {
			return a.units == 0 && q.lines[a] == nil && !now.Before(a.trustEnds)
		})
		q.sweepAt = max(2*len(q.accounts), leastSweep)
	}
	a := &account{user: user}
	q.accounts[user] = a
	return a
}

// judge gives a window to a user who floods and is not alone, and takes away one that is no longer needed.
func (q *Queue[W]) judge(a *account, write W, now time.Time) {
	switch {
	case a.window != nil:
		if q.lines[a] == nil && now.Sub(a.window.neededAt) > idleTime {
			a.release(now)
		}
	case a.floods(now) && now.Sub(a.askedAt) >= askPause:
		a.askedAt = now
		if !q.opts.InJob() && q.opts.Accompanied(a.user, write) {
			a.hold(now)
		}
	}
}

func (q *Queue[W]) hasRoom(a *account, units int) bool {
	return a.window == nil || a.units == 0 || float64(a.units+units) <= a.window.units
}

// send counts a write that has its user's room, and the throttle's if it needs that.
func (q *Queue[W]) send(a *account, w waiter[W], now time.Time) Ticket {
	t := Ticket{account: a, units: int32(w.units), throttled: w.grows}
	timed := a.window != nil || a.units >= floodUnits
	a.units, q.underWay = a.units+w.units, q.underWay+w.units
	if timed {
		t.sent, t.share = now.Sub(q.start), float32(a.units)/float32(q.underWay)
	}
	return t
}

// Leave ends a write. logged says that it has been through the log. [Queue.Serve] must follow.
func (q *Queue[W]) Leave(t Ticket, logged bool) {
	if t.throttled {
		q.opts.Throttle.EndWrite()
	}
	a := t.account
	if a == nil {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	a.units, q.underWay = a.units-int(t.units), q.underWay-int(t.units)
	if t.sent > 0 && logged {
		now := time.Now()
		e := ending{units: int(t.units), took: now.Sub(q.start) - t.sent, share: float64(t.share)}
		a.end(e, q.commitTime(now), q.lines[a] != nil, now)
	}
}

// Serve lets the writes go on that have room now. Called once for all that end together, it passes them in one batch.
func (q *Queue[W]) Serve() {
	if !q.standing.Load() {
		return
	}
	q.mu.Lock()
	passed := q.serve(time.Now())
	q.mu.Unlock()
	if len(passed) > 0 {
		q.opts.Pass(passed)
	}
}

func (q *Queue[W]) commitTime(now time.Time) time.Duration {
	if now.Sub(q.commitAt) >= askPause {
		q.commit, q.commitAt = q.opts.WriteTime(), now
	}
	return q.commit
}

// serve takes one write from each line in turn, until no line's first has room.
func (q *Queue[W]) serve(now time.Time) (passed []Turn[W]) {
	for skipped := 0; skipped < len(q.turns); {
		l := q.turns[0]
		switch first := &l.waiting[0]; {
		case !q.hasRoom(l.account, first.units):
			skipped++
		case first.grows && !q.opts.Throttle.BeginWrite(now):
			return passed // and the line keeps its turn
		default:
			w := l.pop()
			passed = append(passed, Turn[W]{w.write, q.send(l.account, w, now), now.Sub(w.since)})
			q.waiting, skipped = q.waiting-1, 0
		}
		q.turns = q.turns[1:]
		q.keep(l)
	}
	return passed
}

// keep gives a line the last turn, or forgets it if it is empty.
func (q *Queue[W]) keep(l *line[W]) {
	if len(l.waiting) > 0 {
		q.turns = append(q.turns, l)
	} else {
		delete(q.lines, l.account)
	}
}

// poll serves the queue until it is empty. The throttle finds room, and deadlines pass, without a write's ending.
func (q *Queue[W]) poll() {
	for standing := true; standing; {
		stopping := !wait.Sleep(q.opts.Life, pollPause)
		now := time.Now()
		q.mu.Lock()
		q.review(now)
		passed := q.serve(now)
		flooded, throttled := q.expire(now, stopping)
		standing = len(q.turns) > 0
		q.standing.Store(standing)
		q.noteCause(now)
		q.mu.Unlock()
		if len(passed) > 0 {
			q.opts.Pass(passed)
		}
		if len(flooded) > 0 {
			q.opts.Refuse(flooded, refusal.Flood)
		}
		if len(throttled) > 0 {
			q.opts.Refuse(throttled, refusal.Throttle)
		}
	}
}

// noteCause follows serve, after which only the throttle keeps back a write that has its user's room.
func (q *Queue[W]) noteCause(now time.Time) {
	for _, l := range q.turns {
		if q.hasRoom(l.account, l.waiting[0].units) {
			q.noteThrottled(now)
			return
		}
	}
	q.throttling.Store(false)
}

// review looks at each window that keeps writes waiting, and takes away those that spare nobody.
func (q *Queue[W]) review(now time.Time) {
	inJob := q.opts.InJob()
	for _, l := range q.turns {
		if l.window == nil {
			continue
		}
		reviewed := l.review(&l.backlog, q.commitTime(now), now)
		if inJob || reviewed && !q.opts.Accompanied(l.user, l.waiting[0].write) {
			l.release(now)
		}
	}
}

// expire takes out the writes that have waited too long: for a window, or for the throttle. The throttle mostly has
// room within a second, as after a slow flush, so a write waits for it as long as any call does for a processor.
func (q *Queue[W]) expire(now time.Time, all bool) (flooded, throttled []W) {
	lines := q.turns
	lasting := q.throttling.Load() && now.Sub(q.throttledSince) > lastingTime
	q.turns = lines[:0]
	for _, l := range lines {
		for ; len(l.waiting) > 0; q.waiting-- {
			age := now.Sub(l.waiting[0].since)
			if l.window != nil && (all || age >= Deadline) {
				l.window.refusedAt = now
				flooded = append(flooded, l.pop().write)
			} else if l.window == nil && (all || admit.Call.Refuses(admit.Wait{Age: age, Lasting: lasting})) {
				throttled = append(throttled, l.pop().write)
			} else {
				break
			}
		}
		q.keep(l)
	}
	return flooded, throttled
}

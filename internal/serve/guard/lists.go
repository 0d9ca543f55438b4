package guard

// Each long list that is under way takes turns on the processors, and holds memory for its reply. With a
// thousand of one user's, every other request waits for a processor, and every other list for memory.

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/cores"
	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/refusal"
	"github.com/swapline/swapline/internal/state"
)

const (
	// floodLists of one user's under way get it a bound.
	floodLists = 64
	// mostWaitingLists each have a goroutine. A user gets only as many as it leaves free.
	mostWaitingLists = 8192
)

// AdmitList returns once a read that may be long can begin, or with its refusal. It follows [Guard.Read].
// Unless it fails, [Guard.EndList] must follow. The reply's memory comes from pool.
func (g *Guard) AdmitList(ctx context.Context, t *Ticket, c state.Credential, req proto.Message, pool *memory.Pool) error {
	found := g.studyRead(ctx, c, req)
	if found.user == "" || found.suspect {
		return nil
	}
	return g.lists.admit(ctx, t, found.user, c, pool)
}

// EndList lets the user's next list begin.
func (g *Guard) EndList(t *Ticket) { g.lists.leave(t) }

// A listGate bounds the lists that a flooding user has under way. The bound falls while processors
// or memory are short and another user is there to suffer. Otherwise it rises, until nobody waits.
type listGate struct {
	accompanied func(user string, c state.Credential) bool
	delayed     prometheus.Counter

	mu      sync.Mutex
	users   map[string]*lister
	waiting int
}

// A lister is one user's share, in which each list is a unit.
type lister struct {
	share
	bound               int // zero while there is none
	startedAt, waitedAt time.Time
}

func (g *listGate) admit(ctx context.Context, t *Ticket, user string, c state.Credential, pool *memory.Pool) error {
	g.mu.Lock()
	l := g.users[user]
	if l == nil {
		l = &lister{share: share{user: user}}
		g.users[user] = l
	}
	if l.bound == 0 && l.units >= floodLists && g.accompanied(user, c) {
		l.bound, l.startedAt, l.waitedAt = l.units, time.Now(), time.Now()
		go g.restrain(l, c, pool)
	}
	if l.waiting.length == 0 && (l.bound == 0 || l.units < l.bound) {
		t.share, l.units = &l.share, l.units+1
		g.mu.Unlock()
		return nil
	}
	if g.delayed.Inc(); l.waiting.length >= mostWaitingLists-g.waiting {
		g.mu.Unlock()
		return refusal.TooMany(refusal.Flood)
	}
	w := blockedWaiter{ctx, make(chan error, 1)}
	t.since, t.waiter = time.Now(), w
	l.waiting.push(t)
	g.waiting++
	g.mu.Unlock()
	return <-w.turn
}

func (g *listGate) leave(t *Ticket) {
	if t.share == nil {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	l := g.users[t.share.user]
	t.share, l.units = nil, l.units-1
	g.release(l, l.bound)
}

// release starts waiting lists until the user has so many under way, and refuses those that have waited too long.
func (g *listGate) release(l *lister, most int) {
	for ; l.waiting.length > 0; g.waiting-- {
		if next := l.waiting.first; time.Since(next.since) > state.MemoryPatience || next.waiter.Gone() {
			l.waiting.pop().waiter.Proceed(refusal.TooMany(refusal.Flood))
		} else if l.units < most {
			next.share, l.units, l.startedAt = &l.share, l.units+1, time.Now()
			l.waiting.pop().waiter.Proceed(nil)
		} else {
			break
		}
	}
	if l.units == 0 && l.bound == 0 {
		delete(g.users, l.user)
	}
}

// restrain reviews a user's bound until that has kept nobody waiting for idleTime.
func (g *listGate) restrain(l *lister, c state.Credential, pool *memory.Pool) {
	for bounded := true; bounded; {
		due := time.Now().Add(reviewTime)
		time.Sleep(reviewTime)
		busy, full := time.Since(due) > lateReview || cores.Deferred() > 0, pool.Short() || cores.Deferred() >= floodLists
		bounded = g.review(l, (busy || full) && g.accompanied(l.user, c), full)
	}
}

func (g *listGate) review(l *lister, harmful, full bool) (bounded bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if l.waiting.length > 0 {
		l.waitedAt = time.Now()
	}
	switch {
	case time.Since(l.waitedAt) > idleTime:
		l.bound = 0
	case harmful:
		l.bound = max(l.bound/2, cores.Most()/2, 1)
	case l.waiting.length > 0:
		l.bound += l.bound/8 + 1
	}
	most := l.bound
	if !full && time.Since(l.startedAt) > longestStall {
		most = max(most, l.units+1)
	}
	g.release(l, most)
	return l.bound > 0
}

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

// A Ticket is one list's way through a Guard. Its zero value is ready for use.
type Ticket struct {
	lister *lister // nil unless it is under way, and has a user
}

// A lister is what one user has at the gate.
type lister struct {
	user                string
	underWay            int
	waiting             []waitingList // the oldest first
	bound               int           // zero while there is none
	startedAt, waitedAt time.Time
}

type waitingList struct {
	ctx   context.Context
	since time.Time
	// turn gets nil once it may begin, or else its refusal.
	turn chan error
}

func (g *listGate) admit(ctx context.Context, t *Ticket, user string, c state.Credential, pool *memory.Pool) error {
	g.mu.Lock()
	l := g.users[user]
	if l == nil {
		l = &lister{user: user}
		g.users[user] = l
	}
	if l.bound == 0 && l.underWay >= floodLists && g.accompanied(user, c) {
		l.bound, l.startedAt, l.waitedAt = l.underWay, time.Now(), time.Now()
		go g.restrain(l, c, pool)
	}
	if len(l.waiting) == 0 && (l.bound == 0 || l.underWay < l.bound) {
		t.lister, l.underWay = l, l.underWay+1
		g.mu.Unlock()
		return nil
	}
	g.delayed.Inc()
	if len(l.waiting) >= mostWaitingLists-g.waiting {
		g.mu.Unlock()
		return refusal.TooMany(refusal.Flood)
	}
	w := waitingList{ctx, time.Now(), make(chan error, 1)}
	l.waiting = append(l.waiting, w)
	g.waiting++
	g.mu.Unlock()
	err := <-w.turn
	if err == nil {
		t.lister = l
	}
	return err
}

func (g *listGate) leave(t *Ticket) {
	if t.lister == nil {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	l := t.lister
	t.lister, l.underWay = nil, l.underWay-1
	g.release(l, l.bound)
}

// release starts waiting lists until the user has so many under way, and refuses those that have waited too long.
func (g *listGate) release(l *lister, most int) {
	for ; len(l.waiting) > 0; g.waiting-- {
		if next := l.waiting[0]; time.Since(next.since) > state.MemoryPatience || next.ctx.Err() != nil {
			next.turn <- refusal.TooMany(refusal.Flood)
		} else if l.underWay < most {
			l.underWay, l.startedAt = l.underWay+1, time.Now()
			next.turn <- nil
		} else {
			break
		}
		l.waiting[0], l.waiting = waitingList{}, l.waiting[1:]
	}
	if l.underWay == 0 && l.bound == 0 {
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
	if len(l.waiting) > 0 {
		l.waitedAt = time.Now()
	}
	switch {
	case time.Since(l.waitedAt) > idleTime:
		l.bound = 0
	case harmful:
		l.bound = max(l.bound/2, cores.Most()/2, 1)
	case len(l.waiting) > 0:
		l.bound += l.bound/8 + 1
	}
	most := l.bound
	if !full && time.Since(l.startedAt) > longestStall {
		most = max(most, l.underWay+1)
	}
	g.release(l, most)
	return l.bound > 0
}

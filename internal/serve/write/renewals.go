package write

import (
	"context"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/state"
)

const (
	// leastUnderWay keep-alives may be in the log, however quick a commit is. They take a starved leader under 500 ms.
	leastUnderWay = 8192
	// parcelSize keep-alives leave the line together.
	parcelSize = 1024
)

// A renewalLine bounds the keep-alives that a leader has in its log, and merges the equal ones among those that wait.
// etcd's Go client repeats a keep-alive every 500 ms until it is answered, so a leader that fell that far behind would
// otherwise get three times the work, and never catch up.
//
// A keep-alive shares only a renewal that has yet to be proposed: a lease must last from when it was sent.
type renewalLine struct {
	commit     func(context.Context, []state.KeepAlive) state.Result
	commitTime func() time.Duration

	mu       sync.Mutex
	underWay int
	waiting  []*parcel      // the oldest first
	seats    map[int64]seat // in those, by lease
}

// A parcel is keep-alives that are committed together, for the calls that want any of them.
type parcel struct {
	all    []state.KeepAlive
	ctx    context.Context // ends when no call wants it any more
	cancel context.CancelFunc
	wanted int

	done   chan struct{}
	result state.Result
}

type seat struct {
	*parcel
	place int
}

// renew commits keep-alives in their turn.
func (l *renewalLine) renew(ctx context.Context, all []state.KeepAlive) state.Result {
	if l.pass(len(all)) {
		defer l.finish(len(all))
		return l.commit(ctx, all)
	}
	seats, parcels := l.join(ctx, all)
	defer l.leave(parcels)
	result := state.Result{TTLs: make([]int64, len(all))}
	for p := range parcels {
		select {
		case <-p.done:
		case <-ctx.Done():
			return state.Result{Err: route.ErrUnknown}
		}
		if p.result.Err != nil {
			return p.result
		}
		result.Index, result.Revision = max(result.Index, p.result.Index), max(result.Revision, p.result.Revision)
	}
	for i, s := range seats {
		result.TTLs[i] = s.result.TTLs[s.place]
	}
	return result
}

// bound grows with the time that any commit takes, since keep-alives that wait for disks or distance are no queue.
func (l *renewalLine) bound() int { return leastUnderWay + int(l.commitTime()/briskRenewal) }

// pass counts so many keep-alives as under way, if they need not wait.
func (l *renewalLine) pass(count int) bool {
	bound := l.bound()
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.waiting) > 0 || l.underWay+count > bound {
		return false
	}
	l.underWay += count
	return true
}

// join finds each keep-alive a seat. The caller must leave the parcels.
func (l *renewalLine) join(ctx context.Context, all []state.KeepAlive) ([]seat, map[*parcel]bool) {
	seats, parcels, bound := make([]seat, len(all)), map[*parcel]bool{}, l.bound()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.seats == nil {
		l.seats = map[int64]seat{}
	}
	for i, k := range all {
		s, found := l.seats[k.ID]
		if !found || s.wanted == 0 || s.all[s.place] != k {
			s = l.add(ctx, k)
		}
		if seats[i] = s; !parcels[s.parcel] {
			parcels[s.parcel] = true
			s.wanted++
		}
	}
	l.dispatch(bound)
	return seats, parcels
}

// add seats a keep-alive at the end of the line. It needs mu.
func (l *renewalLine) add(ctx context.Context, k state.KeepAlive) seat {
	if n := len(l.waiting); n == 0 || len(l.waiting[n-1].all) == parcelSize || l.waiting[n-1].wanted == 0 {
		p := &parcel{all: make([]state.KeepAlive, 0, parcelSize), done: make(chan struct{})}
		p.ctx, p.cancel = context.WithCancel(context.WithoutCancel(ctx))
		l.waiting = append(l.waiting, p)
	}
	last := l.waiting[len(l.waiting)-1]
	s := seat{last, len(last.all)}
	last.all, l.seats[k.ID] = append(last.all, k), s
	return s
}

func (l *renewalLine) leave(parcels map[*parcel]bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for p := range parcels {
		if p.wanted--; p.wanted == 0 {
			p.cancel()
		}
	}
}

// finish gives the room of so many keep-alives to those that wait.
func (l *renewalLine) finish(count int) {
	bound := l.bound()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.underWay -= count
	l.dispatch(bound)
}

// dispatch starts the parcels that have room, and drops those that nobody wants. It needs mu.
func (l *renewalLine) dispatch(bound int) {
	for len(l.waiting) > 0 && (l.underWay < bound || l.waiting[0].wanted == 0) {
		p := l.waiting[0]
		l.waiting[0], l.waiting = nil, l.waiting[1:]
		for _, k := range p.all {
			if l.seats[k.ID].parcel == p {
				delete(l.seats, k.ID)
			}
		}
		if p.wanted == 0 {
			continue
		}
		l.underWay += len(p.all)
		go func() {
			p.result = l.commit(p.ctx, p.all)
			l.finish(len(p.all))
			close(p.done)
		}()
	}
	if len(l.waiting) == 0 {
		l.waiting, l.seats = nil, nil
	}
}

// standing reports whether any keep-alive waits.
func (l *renewalLine) standing() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.waiting) > 0
}

package write

import (
	"cmp"
	"container/heap"
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// window bounds the work that a leader has in its log but has not applied, whatever the kind
// of command. Past that, commands wait outside the log, where they can still be refused for
// certain, and where no read has to wait for them. The oldest that may enter goes first.
type window struct {
	// inJob reports whether the state has a job, and fits whether the applier
	// can write so many bytes more without waiting for the flusher.
	inJob func() bool
	fits  func(bytes int64) bool
	// entryCost returns what a small write costs just now.
	entryCost func() int64
	// slowness is how many more windowBytes renewals get. Those that wait for slow disks are no work for the applier.
	slowness atomic.Int64

	mu   sync.Mutex
	held cost
	pace pace
	// beginning is set while a command that will begin a job is in the log.
	beginning bool
	// waiting has a queue for each lane, so that no keep-alive walks past the writes that pile up behind a job.
	waiting  [lanes]queue
	arrivals uint64
	polling  bool
}

type waiter struct {
	*piece
	since   time.Time
	arrival uint64
	place   int // in its queue
	entered chan struct{}
}

func (w *waiter) before(other *waiter) bool {
	return cmp.Or(w.since.Compare(other.since), cmp.Compare(w.arrival, other.arrival)) < 0
}

// A queue is a heap with the oldest waiter first.
type queue []*waiter

func (q *queue) Len() int           { return len(*q) }
func (q *queue) Less(i, j int) bool { return (*q)[i].before((*q)[j]) }

func (q *queue) Swap(i, j int) {
	all := *q
	all[i], all[j] = all[j], all[i]
	all[i].place, all[j].place = i, j
}

func (q *queue) Push(x any) {
	last := x.(*waiter)
	last.place, *q = len(*q), append(*q, last)
}

func (q *queue) Pop() any {
	all, end := *q, len(*q)-1
	last := all[end]
	all[end], *q = nil, all[:end]
	return last
}

// tryEnter takes room if that needs no wait.
func (w *window) tryEnter(p piece) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.pace.look()
	if p.cost != (cost{}) && w.oldest(cost{}) != nil || w.shutTo(p) || !w.hasRoom(p.cost) {
		return false
	}
	w.take(p)
	return true
}

// enter waits for room behind all that have waited since an earlier time. It reports false if ctx ends first.
// The piece may become cheaper meanwhile.
func (w *window) enter(ctx context.Context, p *piece, since time.Time) bool {
	mine, line := &waiter{piece: p, since: since, entered: make(chan struct{})}, &w.waiting[p.lane()]
	w.change(func() {
		w.arrivals++
		mine.arrival = w.arrivals
		heap.Push(line, mine)
	})
	select {
	case <-mine.entered:
		return true
	case <-ctx.Done():
	}
	entered := true
	w.change(func() {
		select {
		case <-mine.entered:
		default:
			heap.Remove(line, mine.place)
			entered = false
		}
	})
	return entered
}

// leave gives back the room of a piece that has been applied.
func (w *window) leave(p piece) {
	w.change(func() {
		w.held.renewals -= p.renewals
		w.held.writes -= p.writes
		w.held.overlay -= p.overlay
		w.beginning = w.beginning && !p.beginsJob
	})
}

// review lets in those that waited for something outside the window.
func (w *window) review() { w.change(func() {}) }

// change makes a change under the lock, and then lets in all who may enter.
func (w *window) change(do func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	do()
	w.pace.look()
	var short cost // of those that found no room, whom no later one may pass
	for next := w.oldest(short); next != nil; next = w.oldest(short) {
		next.discount(w.entryCost())
		if !w.hasRoom(next.cost) {
			short = short.plus(next.cost)
			continue
		}
		heap.Pop(&w.waiting[next.lane()])
		w.take(*next.piece)
		close(next.entered)
	}
	paced := w.pace.shut && len(w.waiting[ordinary]) > 0
	if (short.writes > 0 || paced) && !w.polling {
		w.polling = true
		time.AfterFunc(flushPoll, func() { w.change(func() { w.polling = false }) })
	}
}

// oldest returns the first waiter that is not shut out and does not compete for what is short, or nil.
func (w *window) oldest(short cost) (found *waiter) {
	for _, q := range w.waiting {
		if len(q) > 0 && !w.shutTo(*q[0].piece) && !q[0].competesWith(short) && (found == nil || q[0].before(found)) {
			found = q[0]
		}
	}
	return found
}

// shutTo reports whether a piece has to wait for a job or for the pace, whatever room there is.
func (w *window) shutTo(p piece) bool {
	return p.waitsForJob && (w.beginning || w.inJob()) || p.paced > 0 && w.pace.shut
}

// hasRoom keeps writes from filling the overlay, since the applier would then stop for keep-alives too.
func (w *window) hasRoom(c cost) bool {
	after := w.held.plus(c)
	return after.renewals <= windowBytes*(1+w.slowness.Load()) && after.writes <= windowBytes && (c.writes == 0 || w.fits(after.overlay+renewalReserve))
}

func (w *window) take(p piece) {
	w.held, w.beginning = w.held.plus(p.cost), w.beginning || p.beginsJob
	w.pace.charge(p.paced)
}

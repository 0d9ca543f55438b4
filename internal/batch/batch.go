// Package batch gathers concurrent requests so that they share one round trip.
//
// A lone request leaves at once. Others gather behind it, and leave when it returns
// or one spacing after it, whichever is first. So batches overlap in flight, and a
// request waits for no more than a spacing, however long the round trip. An item only ever joins a batch that has not started, which is what
// makes a shared read index linearizable.
//
// Each batch costs every voter some wake-ups, however few items it has. So
// batches whose items are all [Relaxed] can be kept apart even when none is in
// flight: by a fixed time, or by one that follows the load.
package batch

import (
	"sync"
	"time"

	"github.com/swapline/swapline/internal/workers"
)

// crowd is the batch size from which waiting out the spacing pays: below it,
// there is too little to share, and the wait would only add latency.
const crowd = 8

// passingDepth is how many batches leave without a wait, short of their last stop.
// With one, a request would wait for a whole trip here, and again at the next stop.
const passingDepth = 2

// sparseDepth is that number at any stop, while items are too few to have much company.
const sparseDepth = 4

// ratePeriod is the least time over which items are counted.
const ratePeriod = 50 * time.Millisecond

// overlap is how many batches may be in flight before the spacing widens in
// proportion. Batches that take long are probably queuing, and more of them would
// lengthen the queue. The spacing so grows as the square root of the round trip.
const overlap = 3

// widest is the most times its usual length that a spacing grows to.
const widest = 10

// backstop is how long items wait for a batch that was expected to be quick, unless more come.
// A timer for each batch would wake a thread each time, and hardly ever ring.
const backstop = 5 * time.Millisecond

// Spacing is the time from the start of one batch to the next, for each pace.
type Spacing struct {
	Prompt, Relaxed time.Duration
	// Last, if set, reports whether batches are at their last stop, where they cost
	// the most. Before it, passingDepth of them may be in flight without a wait.
	Last func() bool
	// Linger, if set, returns the least spacing of Relaxed batches just now.
	Linger func() time.Duration
	// SparseRate is the number of items a second below which sparseDepth batches may be in flight without a wait.
	SparseRate float64
}

// Info describes a batch.
type Info struct {
	Opened time.Time // when its oldest item was added
	Pace   Pace      // Relaxed if all of its items are
}

// Batcher runs one function over each batch of items.
type Batcher[T any] struct {
	spacing Spacing
	begin   func([]T, Info)
	// inline is set if begin does not block.
	inline  bool
	workers *workers.Pool

	mu        sync.Mutex
	items     []T
	next      Info // of items
	lastStart time.Time
	lastSize  int
	leaving   bool // a batch is about to take the items, or an inline one is being begun
	gathering int  // calls of Gather in progress
	inFlight  int
	arrivals  arrivals
	// quick is set if the last batch to return did so within the spacing.
	quick    bool
	timer    *time.Timer
	armedFor time.Time // zero if the timer is not running
	idle     sync.Cond
}

// arrivals measures how many items come in a second.
type arrivals struct {
	since time.Time
	count int
	rate  float64 // in the period before
}

func (a *arrivals) note(items int, now time.Time) {
	a.count += items
	if period := now.Sub(a.since); period >= ratePeriod {
		*a = arrivals{since: now, rate: float64(a.count) / period.Seconds()}
	}
}

// New returns a Batcher that calls run with each batch, on a goroutine of its own.
func New[T any](spacing Spacing, run func([]T, Info)) *Batcher[T] {
	b := newBatcher[T](spacing)
	b.begin = func(items []T, info Info) {
		run(items, info)
		b.Returned()
	}
	return b
}

// NewInline returns a Batcher that calls begin with each batch, on whichever goroutine
// makes it due. begin must not block. The batch is in flight until [Batcher.Returned] is called.
func NewInline[T any](spacing Spacing, begin func([]T, Info)) *Batcher[T] {
	b := newBatcher[T](spacing)
	b.begin, b.inline = begin, true
	return b
}

func newBatcher[T any](spacing Spacing) *Batcher[T] {
	b := &Batcher[T]{spacing: spacing, workers: workers.NewPool()}
	b.idle.L = &b.mu
	b.timer = time.AfterFunc(time.Hour, b.due)
	b.timer.Stop()
	return b
}

// Add puts items into the next batch. It never blocks.
func (b *Batcher[T]) Add(pace Pace, items ...T) {
	b.mu.Lock()
	defer b.mu.Unlock()
	first := len(b.items) == 0
	b.items = append(b.items, items...)
	hastened := pace == Prompt && b.next.Pace == Relaxed
	if first {
		b.next = Info{time.Now(), pace}
	} else if hastened {
		b.next.Pace = Prompt
	}
	// A batch on a goroutine takes its items only when that runs, so the rest of a burst goes with it anyway.
	if (first || hastened) && (b.gathering == 0 || pace == Prompt && !b.inline) {
		b.startIfDue()
	}
}

// Gather calls add, whose items then leave together. Otherwise the first of
// a burst would leave alone, and the rest would wait out the spacing.
func (b *Batcher[T]) Gather(add func()) {
	b.mu.Lock()
	b.gathering++
	b.mu.Unlock()
	add()
	b.mu.Lock()
	defer b.mu.Unlock()
	b.gathering--
	b.startIfDue()
}

// Wait returns once every item added so far has been run. It is for shutting
// down: from then on no goroutine is kept for the next batch.
func (b *Batcher[T]) Wait() {
	b.mu.Lock()
	for b.inFlight > 0 || len(b.items) > 0 {
		b.idle.Wait()
	}
	b.mu.Unlock()
	b.workers.Close()
}

func (b *Batcher[T]) due() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.armedFor = time.Time{}
	b.startIfDue()
}

// startIfDue needs mu, and lets go of it while an inline batch is begun.
func (b *Batcher[T]) startIfDue() {
	if !b.claimStart() {
		return
	}
	if b.inline {
		b.depart()
		if !b.claimStart() { // the caller has done its share
			return
		}
	}
	b.workers.Start((*departure[T])(b))
}

// claimStart reports whether the next batch may leave now. If not, it will be looked at again.
func (b *Batcher[T]) claimStart() bool {
	if len(b.items) == 0 || b.leaving {
		return false
	}
	now := time.Now()
	due, behind := b.nextStart()
	if !due.After(now) {
		b.leaving, b.lastStart = true, now
		b.inFlight++
		return true
	}
	if behind && b.quick && b.inline { // the batch in flight will most likely return first
		if !b.armedFor.IsZero() {
			return false
		}
		due = now.Add(backstop)
	}
	if !due.Equal(b.armedFor) {
		b.armedFor = due
		b.timer.Reset(due.Sub(now))
	}
	return false
}

// depart begins the batch that has been claimed. It needs mu, and lets go of it meanwhile.
func (b *Batcher[T]) depart() {
	items, info := b.items, b.next
	b.arrivals.note(len(items), b.lastStart)
	b.items, b.lastSize, b.leaving = make([]T, 0, len(items)), len(items), b.inline
	b.mu.Unlock()
	b.begin(items, info)
	b.mu.Lock()
	if b.inline {
		b.leaving = false
	}
}

// departure is the task of running the next batch. It takes the items only when
// it runs, so that the rest of a burst goes with the first of it.
type departure[T any] Batcher[T]

func (d *departure[T]) Run() {
	b := (*Batcher[T])(d)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.depart()
	b.startIfDue()
}

// nextStart also reports whether only the batches in flight keep the next one back.
func (b *Batcher[T]) nextStart() (due time.Time, behind bool) {
	depth := passingDepth
	if b.arrivals.rate < b.spacing.SparseRate {
		depth = sparseDepth
	} else if b.spacing.Last == nil || b.spacing.Last() {
		depth = 1
	}
	var spacing time.Duration
	if b.lastSize >= crowd && b.next.Pace == Prompt {
		spacing = b.spacing.Prompt
	}
	if b.next.Pace == Relaxed {
		spacing = b.spacing.Relaxed
		if b.spacing.Linger != nil {
			spacing = max(spacing, b.spacing.Linger())
		}
	}
	if behind = b.inFlight >= depth && spacing < b.spacing.Prompt; behind {
		spacing = b.spacing.Prompt
	}
	return b.lastStart.Add(spacing * time.Duration(min(max(b.inFlight, overlap), widest*overlap)) / overlap), behind
}

// Returned ends the flight of a batch that was begun inline.
func (b *Batcher[T]) Returned() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.quick = b.inFlight == 1 && time.Since(b.lastStart) < b.spacing.Prompt
	b.inFlight--
	b.startIfDue()
	b.idle.Broadcast()
}

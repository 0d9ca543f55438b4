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

// overlap is how many batches may be in flight before the spacing widens in
// proportion. Batches that take long are probably queuing, and more of them would
// lengthen the queue. The spacing so grows as the square root of the round trip.
const overlap = 3

// fullDepth is how many batches may be in flight before a full one has to wait too.
const fullDepth = 2 * overlap

// widest is the most times its usual length that a spacing grows to.
const widest = 10

// Spacing is the time from the start of one batch to the next, for each pace.
type Spacing struct {
	Prompt, Relaxed time.Duration
	// Last, if set, reports whether batches are at their last stop, where they cost
	// the most. Before it, passingDepth of them may be in flight without a wait.
	Last func() bool
	// Linger, if set, returns the least spacing of Relaxed batches just now.
	Linger func() time.Duration
	// Behind, if set, returns their least spacing while as many as may be are in flight. So
	// round trips pace them, which follow the disks and the processors, and no timer does.
	Behind func() time.Duration
	// Full, if set, is the size at which a batch gains too little from more company. It then
	// leaves without a wait, unless fullDepth batches are in flight.
	Full int
}

// Info describes a batch.
type Info struct {
	Opened time.Time // when its oldest item was added
	Pace   Pace      // Relaxed if all of its items are
}

// Batcher runs one function over each batch of items.
type Batcher[T any] struct {
	spacing Spacing
	run     func([]T, Info)
	workers *workers.Pool

	mu        sync.Mutex
	items     []T
	next      Info // of items
	lastStart time.Time
	lastSize  int
	leaving   bool // a goroutine is on its way to take items
	gathering int  // calls of Gather in progress
	inFlight  int
	timer     *time.Timer
	armedFor  time.Time // zero if the timer is not running
	idle      sync.Cond
}

// New returns a Batcher that calls run with each batch, on a goroutine of its own.
func New[T any](spacing Spacing, run func([]T, Info)) *Batcher[T] {
	b := &Batcher[T]{spacing: spacing, run: run, workers: workers.NewPool()}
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
	switch {
	case first:
		b.next = Info{time.Now(), pace}
		if pace == Prompt || b.gathering == 0 {
			b.startIfDue(b.next.Opened)
		}
	case pace == Prompt && b.next.Pace == Relaxed:
		b.next.Pace = Prompt
		b.startIfDue(time.Now())
	case b.full() && !b.leaving:
		b.startIfDue(time.Now())
	}
}

// full reports whether the next batch may leave for its size.
func (b *Batcher[T]) full() bool {
	return b.spacing.Full > 0 && len(b.items) >= b.spacing.Full && b.inFlight < fullDepth
}

// Gather calls add, during which Relaxed items start no batch. Otherwise the
// first of a burst would leave alone, and the rest would wait out the spacing.
func (b *Batcher[T]) Gather(add func()) {
	b.mu.Lock()
	b.gathering++
	b.mu.Unlock()
	add()
	b.mu.Lock()
	defer b.mu.Unlock()
	b.gathering--
	b.startIfDue(time.Now())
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
	b.startIfDue(time.Now())
}

func (b *Batcher[T]) startIfDue(now time.Time) {
	if len(b.items) == 0 || b.leaving {
		return
	}
	if due := b.nextStart(); due.After(now) && !b.full() {
		if !due.Equal(b.armedFor) {
			b.armedFor = due
			b.timer.Reset(due.Sub(now))
		}
		return
	}
	b.leaving, b.lastStart = true, now
	b.inFlight++
	b.workers.Start((*departure[T])(b))
}

// departure is the task of running the next batch. It takes the items only when
// it runs, so that the rest of a burst goes with the first of it.
type departure[T any] Batcher[T]

func (d *departure[T]) Run() {
	b := (*Batcher[T])(d)
	b.mu.Lock()
	items, info := b.items, b.next
	b.items, b.lastSize, b.leaving = make([]T, 0, len(items)), len(items), false
	b.mu.Unlock()
	b.run(items, info)
	b.finished()
}

func (b *Batcher[T]) nextStart() time.Time {
	depth := passingDepth
	if b.spacing.Last == nil || b.spacing.Last() {
		depth = 1
	}
	var spacing time.Duration
	if b.inFlight >= depth || b.lastSize >= crowd && b.next.Pace == Prompt {
		spacing = b.spacing.Prompt
	}
	if b.next.Pace == Relaxed {
		spacing = max(spacing, b.spacing.Relaxed)
		if b.spacing.Linger != nil {
			spacing = max(spacing, b.spacing.Linger())
		}
		if b.spacing.Behind != nil && b.inFlight >= depth {
			spacing = max(spacing, b.spacing.Behind())
		}
	}
	return b.lastStart.Add(spacing * time.Duration(min(max(b.inFlight, overlap), widest*overlap)) / overlap)
}

func (b *Batcher[T]) finished() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.inFlight--
	b.startIfDue(time.Now())
	b.idle.Broadcast()
}

// Package batch gathers concurrent requests so that they share one round trip.
//
// A lone request leaves at once. Under load, batches leave one spacing apart
// and overlap in flight, so a request waits at most one spacing however long
// the round trip is. An item only ever joins a batch that has not started,
// which is what makes a shared read index linearizable.
package batch

import (
	"sync"
	"time"
)

// crowd is the batch size from which waiting out the spacing pays: below it,
// there is too little to share, and the wait would only add latency.
const crowd = 8

// Batcher runs one function over each batch of items.
type Batcher[T any] struct {
	spacing time.Duration
	run     func(items []T, opened time.Time)

	mu        sync.Mutex
	items     []T
	opened    time.Time // when items got its first member
	lastStart time.Time
	lastSize  int
	inFlight  int
	timer     *time.Timer
	armed     bool
	idle      sync.Cond
}

// New returns a Batcher that calls run, on a goroutine of its own, with each
// batch and the time at which its oldest item was added.
func New[T any](spacing time.Duration, run func(items []T, opened time.Time)) *Batcher[T] {
	b := &Batcher[T]{spacing: spacing, run: run}
	b.idle.L = &b.mu
	b.timer = time.AfterFunc(time.Hour, b.due)
	b.timer.Stop()
	return b
}

// Add puts items into the next batch. It never blocks.
func (b *Batcher[T]) Add(items ...T) {
	b.mu.Lock()
	defer b.mu.Unlock()
	first := len(b.items) == 0
	b.items = append(b.items, items...)
	if first {
		b.opened = time.Now()
		b.startIfDue(b.opened)
	}
}

// Wait returns once every item added so far has been run.
func (b *Batcher[T]) Wait() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for b.inFlight > 0 || len(b.items) > 0 {
		b.idle.Wait()
	}
}

func (b *Batcher[T]) due() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.armed = false
	b.startIfDue(time.Now())
}

func (b *Batcher[T]) startIfDue(now time.Time) {
	if len(b.items) == 0 {
		return
	}
	quiet := b.inFlight == 0 && b.lastSize < crowd
	if wait := b.spacing - now.Sub(b.lastStart); wait > 0 && !quiet {
		if !b.armed {
			b.armed = true
			b.timer.Reset(wait)
		}
		return
	}
	items, opened := b.items, b.opened
	b.items = make([]T, 0, len(items))
	b.lastStart, b.lastSize = now, len(items)
	b.inFlight++
	go func() {
		b.run(items, opened)
		b.finished()
	}()
}

func (b *Batcher[T]) finished() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.inFlight--
	b.startIfDue(time.Now())
	b.idle.Broadcast()
}

// Package pump drains a queue in order on a goroutine that exists only while
// there is work. A replica holds thousands of mostly idle streams, and a parked
// goroutine for each would cost more memory than the streams themselves.
package pump

import (
	"slices"
	"sync"

	"github.com/swapline/swapline/internal/workers"
)

// A Queue hands what is pushed to its drain function: in order, in batches and
// one batch at a time. It must not be copied after Init.
type Queue[T any] struct {
	// Workers, if set before the first Push, lends the goroutine.
	Workers *workers.Pool
	drain   func([]T)

	mu       sync.Mutex
	finished sync.Cond // signalled after each batch
	waiting  []T
	held     int // items waiting or being drained
}

// Init sets the drain function, which may block.
func (q *Queue[T]) Init(drain func([]T)) {
	q.drain = drain
	q.finished.L = &q.mu
}

// Push adds items and never blocks. Callers bound the queue with WaitBelow.
func (q *Queue[T]) Push(items ...T) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.held == 0 && len(items) > 0 {
		q.start()
	}
	q.waiting = append(q.waiting, items...)
	q.held += len(items)
}

// Reserve takes the first place for an item that the caller hopes to deal with by itself. It fails unless
// the queue is empty. Until Release, the place counts as an item, and what is pushed is not drained.
func (q *Queue[T]) Reserve() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.held > 0 {
		return false
	}
	q.held = 1
	return true
}

// Release gives up the place that was reserved, or leaves it to items that are to be drained after all.
func (q *Queue[T]) Release(first ...T) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting = slices.Insert(q.waiting, 0, first...)
	q.held = len(q.waiting)
	if q.held > 0 {
		q.start()
	}
	q.finished.Broadcast()
}

// WaitBelow returns once fewer than n items are waiting or being drained.
func (q *Queue[T]) WaitBelow(n int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for q.held >= n {
		q.finished.Wait()
	}
}

// Wait returns once everything has been drained.
func (q *Queue[T]) Wait() { q.WaitBelow(1) }

func (q *Queue[T]) start() {
	if d := (*draining[T])(q); q.Workers != nil {
		q.Workers.Start(d)
	} else {
		go d.Run()
	}
}

// draining is the task of emptying a queue.
type draining[T any] Queue[T]

func (q *draining[T]) Run() {
	q.mu.Lock()
	defer q.mu.Unlock()
	for q.held > 0 {
		batch := q.waiting
		q.waiting = nil
		q.mu.Unlock()
		q.drain(batch)
		q.mu.Lock()
		q.held -= len(batch)
		q.finished.Broadcast()
	}
}

// Len returns how many items are waiting or being drained.
func (q *Queue[T]) Len() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.held
}

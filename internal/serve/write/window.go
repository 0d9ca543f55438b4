package write

import (
	"context"
	"slices"
	"sync"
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

	mu   sync.Mutex
	held cost
	// beginning is set while a command that will begin a job is in the log.
	beginning bool
	waiting   []*waiter // by age
	polling   bool
}

type waiter struct {
	piece
	since   time.Time
	entered chan struct{}
}

// tryEnter takes room if that needs no wait.
func (w *window) tryEnter(p piece) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.waiting) > 0 || w.shutTo(p) || !w.hasRoom(p.cost) {
		return false
	}
	w.take(p)
	return true
}

// enter waits for room behind all that have waited since an earlier time. It reports false if ctx ends first.
func (w *window) enter(ctx context.Context, p piece, since time.Time) bool {
	mine := &waiter{p, since, make(chan struct{})}
	w.change(func() {
		place := len(w.waiting)
		for place > 0 && w.waiting[place-1].since.After(since) {
			place--
		}
		w.waiting = slices.Insert(w.waiting, place, mine)
	})
	select {
	case <-mine.entered:
		return true
	case <-ctx.Done():
	}
	entered := true
	w.change(func() {
		if i := slices.Index(w.waiting, mine); i >= 0 {
			w.waiting, entered = slices.Delete(w.waiting, i, i+1), false
		}
	})
	return entered
}

// leave gives back the room of a piece that has been applied.
func (w *window) leave(p piece) {
	w.change(func() {
		w.held.renewals -= p.renewals
		w.held.writes -= p.writes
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
	var short cost // of those that found no room, whom no later one may pass
	w.waiting = slices.DeleteFunc(w.waiting, func(next *waiter) bool {
		if w.shutTo(next.piece) || next.competesWith(short) {
			return false
		}
		if !w.hasRoom(next.cost) {
			short = short.plus(next.cost)
			return false
		}
		w.take(next.piece)
		close(next.entered)
		return true
	})
	if short.writes > 0 && !w.polling {
		w.polling = true
		time.AfterFunc(flushPoll, func() { w.change(func() { w.polling = false }) })
	}
}

func (w *window) shutTo(p piece) bool { return p.waitsForJob && (w.beginning || w.inJob()) }

// hasRoom keeps writes from filling the overlay, since the applier would then stop for keep-alives too.
func (w *window) hasRoom(c cost) bool {
	after := w.held.plus(c)
	return after.renewals <= windowBytes && after.writes <= windowBytes && (c.writes == 0 || w.fits(after.writes+renewalReserve))
}

func (w *window) take(p piece) {
	w.held, w.beginning = w.held.plus(p.cost), w.beginning || p.beginsJob
}

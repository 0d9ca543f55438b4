package workers

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/swapline/swapline/internal/cores"
)

const (
	// abreast is how many of a line's tasks join the scheduler's queue at a time.
	// That is about a millisecond of work.
	abreast = 16
	// Patience is for bursts. In a lasting shortage it is divided by this.
	impatience = 5
)

// A Line keeps a crowd of tasks out of the scheduler's queue. That queue has no
// priorities, so work that takes several turns on a processor would wait for the
// whole crowd at each. A Line starts a few tasks, lets everything else that is
// ready run, and then starts more. While a processor is idle, that is no wait.
type Line struct {
	pool     *Pool
	patience time.Duration
	giveWay  func() (lasting bool)
	starting atomic.Int32 // tasks that have been started, and have yet to run

	mu       sync.Mutex
	waiting  []place
	ushering bool
}

// A Waiter is a task that may stand in a Line.
type Waiter interface {
	// Run must call the line's Began first.
	Task
	// GiveUp is offered to a task that has outwaited the line's patience. If it
	// returns true, the task is not run. It must not block.
	GiveUp() bool
}

type place struct {
	waiter Waiter
	since  time.Time
}

// NewLine returns a line whose tasks run in the pool.
func (p *Pool) NewLine(patience time.Duration) *Line {
	return &Line{pool: p, patience: patience, giveWay: cores.GiveWay}
}

// Crowded reports whether a task would have to wait.
func (l *Line) Crowded() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.crowded()
}

func (l *Line) crowded() bool { return l.ushering || l.starting.Load() >= abreast }

// Join starts a task after those that joined before it. It never blocks.
func (l *Line) Join(w Waiter) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.crowded() {
		l.Skip(w)
		return
	}
	l.waiting = append(l.waiting, place{w, time.Now()})
	if !l.ushering {
		l.ushering = true
		l.pool.Start((*usher)(l))
	}
}

// Skip starts a task ahead of those that wait.
func (l *Line) Skip(w Waiter) {
	l.starting.Add(1)
	l.pool.Start(w)
}

// Began tells the line that one of its tasks has a processor.
func (l *Line) Began() { l.starting.Add(-1) }

// usher is the task of starting those that wait.
type usher Line

func (u *usher) Run() {
	l := (*Line)(u)
	for {
		patience := l.patience
		if l.giveWay() {
			patience /= impatience
		}
		for started := 0; started < abreast; {
			next, ok := l.next()
			if !ok {
				return
			}
			if time.Since(next.since) < patience || !next.waiter.GiveUp() {
				l.Skip(next.waiter)
				started++
			}
		}
	}
}

func (l *Line) next() (first place, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.waiting) == 0 {
		l.waiting, l.ushering = nil, false
		return first, false
	}
	first, l.waiting[0] = l.waiting[0], place{}
	l.waiting = l.waiting[1:]
	return first, true
}

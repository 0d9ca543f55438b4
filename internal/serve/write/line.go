package write

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/refusal"
	"github.com/swapline/swapline/internal/serve/admit"
	"github.com/swapline/swapline/internal/wait"
)

// A Throttle bounds the writes that add data, while they would keep reads waiting.
type Throttle interface {
	BeginWrite(now time.Time) bool
	EndWrite()
}

// A line holds the writes that the throttle has no room for. Most of its limits pass within a second,
// as after a slow flush, so a write waits as long as any call waits for a processor before it is refused.
type line struct {
	// standing is set while the line has writes, and so an usher.
	standing atomic.Bool

	mu      sync.Mutex
	waiting []waitingWrite
}

type waitingWrite struct {
	write
	since time.Time
}

// enqueue puts a client's write into the next batch, once the throttle lets it.
func (p *Path) enqueue(pace batch.Pace, w write) {
	if w.counted = w.grows() && !p.line.standing.Load() && p.opts.Throttle.BeginWrite(time.Now()); w.counted || !w.grows() {
		p.batches.Add(pace, w)
		return
	}
	l := &p.line
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.waiting = append(l.waiting, waitingWrite{w, time.Now()}); !l.standing.Swap(true) {
		go p.usher()
	}
}

// usher serves the line until it is empty.
func (p *Path) usher() {
	for began, more := time.Now(), true; more; {
		stopping := !wait.Sleep(p.opts.Forwarder.Life, linePoll)
		now := time.Now()
		var passed, refused []write
		more = p.line.serve(func(w *waitingWrite) bool {
			switch {
			case stopping || admit.Call.Refuses(admit.Wait{Age: now.Sub(w.since), Lasting: now.Sub(began) > lastingLine}):
				refused = append(refused, w.write)
			case p.opts.Throttle.BeginWrite(now):
				w.counted = true
				passed = append(passed, w.write)
			default:
				return false
			}
			return true
		})
		if len(passed) > 0 {
			p.batches.Add(batch.Prompt, passed...)
		}
		p.opts.Throttled.Add(float64(len(refused)))
		(&delivery{Path: p}).fail(refused, refusal.TooManyOf(refusal.Throttle, len(refused)))
	}
}

// serve takes writes off the line, the oldest first, until leaves keeps one. It reports whether any are left.
func (l *line) serve(leaves func(*waitingWrite) bool) (more bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.waiting) > 0 && leaves(&l.waiting[0]) {
		l.waiting[0], l.waiting = waitingWrite{}, l.waiting[1:]
	}
	if more = len(l.waiting) > 0; !more {
		l.waiting = nil
	}
	l.standing.Store(more)
	return more
}

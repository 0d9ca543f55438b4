package watch

import (
	"math"

	"github.com/swapline/swapline/internal/state"
)

// One pass over history ends at either limit, a few milliseconds' work, and
// current watchers get their events before the next.
const (
	passRevisions = 8192
	passBytes     = 4 << 20
)

// fallBehind has w read from the file, starting at revision next.
func (h *Hub) fallBehind(w *watcher, next int64) {
	if !w.behind {
		h.metrics.behind.Inc()
	}
	w.next, w.behind = next, true
	h.runnable[w] = struct{}{}
}

// stall is fallBehind for a watcher that must first wait for room in its outbox.
func (h *Hub) stall(w *watcher, next int64) {
	h.fallBehind(w, next)
	delete(h.runnable, w)
}

// resume follows a stall.
func (h *Hub) resume(s *Stream) {
	for _, w := range s.watchers {
		if w.behind {
			h.runnable[w] = struct{}{}
		}
	}
}

func (h *Hub) becomeCurrent(w *watcher) {
	w.behind = false
	delete(h.runnable, w)
	h.metrics.behind.Dec()
}

// catchUp makes one pass over a window of history, for all the watchers whose
// cursors lie in it. They leave with one cursor, so they share every later pass.
func (h *Hub) catchUp() {
	if len(h.runnable) == 0 {
		return
	}
	view := h.opts.Pin()
	defer view.Release()
	h.cancelCompacted(view.Mark().Floor)
	from, ok := h.nextWindow()
	if !ok {
		return
	}
	end := min(from+passRevisions, h.head+1)
	var readers []*watcher
	d := delivery{hub: h, reader: view, to: &index{}, historic: true}
	for w := range h.runnable {
		if from <= w.next && w.next < end {
			readers = append(readers, w)
			d.to.add(w)
		}
	}
	end = d.replay(from, end, len(readers))
	d.finish()
	for _, w := range readers {
		if !d.serves(w) {
			continue
		}
		if w.next = max(w.next, end); w.next > h.head {
			h.becomeCurrent(w)
		}
	}
	// Watchers further on have their turn before these have another.
	if h.sweep = end + 1; end > h.head {
		h.sweep = 0
	}
	h.metrics.passes.Inc()
}

// nextWindow returns the lowest cursor from the sweep on, or else the lowest of
// all. Going round like this, a long replay does not hold up a short one.
func (h *Hub) nextWindow() (from int64, ok bool) {
	lowest, ahead := int64(math.MaxInt64), int64(math.MaxInt64)
	for w := range h.runnable {
		lowest = min(lowest, w.next)
		if w.next >= h.sweep {
			ahead = min(ahead, w.next)
		}
	}
	if ahead < math.MaxInt64 {
		return ahead, true
	}
	return lowest, len(h.runnable) > 0
}

// replay offers the revisions in [from, end) to so many watchers, and returns the first that it left out.
func (d *delivery) replay(from, end int64, watchers int) int64 {
	last := from
	d.fail(state.History(d.reader, from, end, d.wanted, func(event state.Event) bool {
		revision := event.Kv.ModRevision
		if revision > last && (d.bytes >= passBytes || d.stalled == watchers) {
			end = revision
			return false
		}
		last = revision
		d.offer(event)
		return true
	}))
	return end
}

func (h *Hub) cancelCompacted(floor int64) {
	for w := range h.runnable {
		if w.next < floor {
			response := newResponse(w.id, h.head)
			response.CompactRevision = floor
			w.cancel(response)
			h.metrics.compacted.Inc()
		}
	}
}

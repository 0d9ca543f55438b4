package watch

import (
	"math"

	"github.com/swapline/swapline/internal/backend"
	"github.com/swapline/swapline/internal/state"
)

// One pass over history ends at either limit, a few milliseconds' work, and
// current watchers get their events before the next.
const (
	passEvents = 8192
	passBytes  = 4 << 20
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
			delete(h.parked, w)
		}
	}
}

func (h *Hub) becomeCurrent(w *watcher) {
	w.behind = false
	delete(h.parked, w)
	delete(h.runnable, w)
	h.metrics.behind.Dec()
}

// catchUp makes one pass over a window of the file's history.
func (h *Hub) catchUp() {
	if len(h.runnable) == 0 {
		return
	}
	view := h.opts.Pin()
	defer view.Release()
	mark := view.Mark()
	h.parkBeyond(mark.Revision)
	h.cancelCompacted(0, mark.Floor)
	from, ok := h.nextWindow()
	if !ok {
		return
	}
	end := min(from+passEvents, h.head+1, mark.Revision+1)
	h.pass(view, from, end, func(d *delivery) int64 {
		var err error
		end, err = readRevisions(view, from, end, d.wanted, d.full, d.offer)
		d.fail(err)
		return end
	})
	// Watchers further on have their turn before these have another.
	if h.sweep = end + 1; end > min(h.head, mark.Revision) {
		h.sweep = 0
	}
	h.metrics.passes.Inc()
}

// pass serves all the watchers whose cursors lie in [from, end). They leave with
// one cursor, so they share every later pass. replay offers the events, and
// returns the first revision that it left out.
func (h *Hub) pass(reader backend.Reader, from, end int64, replay func(*delivery) int64) {
	d := delivery{hub: h, reader: reader, to: &index{}}
	for w := range h.runnable {
		if from <= w.next && w.next < end {
			d.behind = append(d.behind, w)
			d.to.add(w)
		}
	}
	if len(d.behind) == 0 {
		return
	}
	end = replay(&d)
	d.finish()
	for _, w := range d.behind {
		if !d.serves(w) {
			continue
		}
		if w.next = max(w.next, end); w.next > h.head {
			h.becomeCurrent(w)
		}
	}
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

// readRevisions visits the matching events of [from, end). It stops between two
// revisions after passEvents, or once enough says so, and returns the first revision that it left out.
func readRevisions(r backend.Reader, from, end int64, match func(key []byte) bool, enough func() bool, visit func(state.Event)) (int64, error) {
	var (
		examined int
		matched  bool
		last     int64 // the revision of the last event looked into
	)
	look := func(key []byte) bool {
		examined++
		matched = match(key)
		return matched || examined >= passEvents // only a whole event shows where a revision ends
	}
	err := state.History(r, from, end, look, func(event state.Event) bool {
		revision := event.Kv.ModRevision
		if last != 0 && revision > last && (examined > passEvents || enough()) {
			end = revision
			return false
		}
		if last = revision; matched {
			visit(event)
		}
		return true
	})
	return end, err
}

// cancelCompacted ends the runnable watchers whose cursors lie in [from, floor).
func (h *Hub) cancelCompacted(from, floor int64) {
	for w := range h.runnable {
		if from <= w.next && w.next < floor {
			response := newResponse(w.id, h.head)
			response.CompactRevision = floor
			w.cancel(response)
			h.metrics.compacted.Inc()
		}
	}
}

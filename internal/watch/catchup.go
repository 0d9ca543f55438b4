package watch

import (
	"cmp"
	"math"
	"slices"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

const (
	// A pass over history ends at passBytes delivered, or after looking at so many
	// events for each watcher that is behind, within these bounds. That is a few
	// milliseconds' work, and current watchers get their events before the next.
	passBytes                   = 4 << 20
	passEventsEach              = 4
	leastPassEvents, passEvents = 2048, 8192
	// gatherPasses is the longest that watchers wait for others to draw level.
	gatherPasses = 256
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
	budget := min(max(passEventsEach*len(h.runnable), leastPassEvents), passEvents)
	h.pass(view, from, end, func(d *delivery) int64 {
		var err error
		end, err = readRevisions(view, from, end, budget, d.full, d.offer)
		d.fail(err)
		return end
	})
	// Watchers further on have their turn before these have another, and so do
	// those further back, which may then join them. But newcomers must not keep them waiting for ever.
	h.passes++
	if h.sweep = end + 1; end > min(h.head, mark.Revision) {
		h.sweep = 0
	} else if h.passes%gatherPasses == 0 {
		h.sweep = end
	}
	h.metrics.passes.Inc()
}

// pass serves the watchers whose cursors lie in [from, end). Those that it
// reaches leave with one cursor, so they share every later pass. replay offers
// the events, and returns the first revision that it left out.
func (h *Hub) pass(reader backend.Reader, from, end int64, replay func(*delivery) int64) {
	var window []*watcher
	for w := range h.runnable {
		if from <= w.next && w.next < end {
			window = append(window, w)
		}
	}
	if len(window) == 0 {
		return
	}
	slices.SortFunc(window, func(a, b *watcher) int { return cmp.Compare(a.next, b.next) })
	d := delivery{hub: h, encoder: encoder{reader: reader}, to: &index{}, isPass: true, ahead: window}
	end = replay(&d)
	d.finish()
	for _, w := range window {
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

// readRevisions lends the events of [from, end) to visit. It stops between two revisions
// once it has read budget events or enough says so, and returns the first revision that it left out.
func readRevisions(r backend.Reader, from, end int64, budget int, enough func() bool, visit func(state.Event)) (int64, error) {
	var last int64
	err := state.History(r, from, end, func(event state.Event) bool {
		revision := event.Kv.ModRevision
		if last != 0 && revision > last && (budget <= 0 || enough()) {
			end = revision
			return false
		}
		last, budget = revision, budget-1
		visit(event)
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

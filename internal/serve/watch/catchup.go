package watch

import (
	"math"
	"slices"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

const (
	// A pass over history ends at passBytes encoded, at passResponses queued, at passMoves joiners, or after
	// looking at so many events for each watcher that is behind, within these bounds. That
	// is a few milliseconds' work, and current watchers get their events before the next.
	passBytes                   = 4 << 20
	passResponses               = 1 << 16
	passMoves                   = 4 * indexedAtOnce
	passEventsEach              = 4
	leastPassEvents, passEvents = 2048, 8192
	// Of passesPerRound, two may be for other cohorts than the hindmost.
	passesPerRound = 6
)

// place puts a watcher in the cohort of its cursor.
func (h *Hub) place(w *watcher) {
	switch {
	case w.outside:
		h.outside.arriving.add(w)
		h.outside.hurry()
	case w.next > h.head():
		h.current.add(w)
	default:
		h.late.at(w.next).add(w)
	}
}

func (h *Hub) cohortsOf(w *watcher) *cohorts {
	if w.outside {
		return &h.outside.cohorts
	}
	return &h.late
}

// stall takes a watcher out of its cohort, to wait at a revision: for room in its outbox, or for its permissions to be checked.
func (h *Hub) stall(w *watcher, next int64) {
	h.cohortsOf(w).remove(w)
	if w.next = next; w.stream.stalled == nil {
		w.stream.stalled = map[*watcher]struct{}{}
	}
	w.stream.stalled[w] = struct{}{}
}

// resume follows a stall.
func (h *Hub) resume(s *Stream) {
	if s.doubted() || h.outside.pauses[s] != nil {
		return
	}
	for w := range s.stalled {
		h.place(w)
	}
	s.stalled = nil
}

// catchUp makes one pass over excerpts or a window of the file's history, and reports
// whether another is due. Cohorts that neither has wait for the file, or for a peer.
func (h *Hub) catchUp() (more bool) {
	if len(h.late) == 0 {
		return false
	}
	view := h.opts.Pin()
	defer view.Release()
	mark := view.Mark()
	// The peer's view may be older than this file.
	gone, _ := h.lowestReadable(0, mark)
	gone = min(gone, mark.Floor)
	for _, f := range h.fetches {
		gone = min(gone, f.from)
	}
	h.cancelCompacted(0, gone)
	hindmost, ok := h.lowestReadable(0, mark)
	if !ok {
		return false
	}
	// The hindmost cohort gathers all the others, so history is read once. With equal
	// shares none would gain on another, and each would read all of it.
	switch h.passes++; h.passes % passesPerRound {
	case passesPerRound / 2: // so that a long replay does not hold up a short one
		h.passFrom(h.firstOf(mark, h.current.next-leastPassEvents, hindmost), view)
	case 0: // nor newcomers any other for ever
		h.visited = h.passFrom(h.firstOf(mark, max(h.visited, hindmost)+1, hindmost+1, hindmost), view)
	default:
		h.sweepOn(hindmost, view)
	}
	_, more = h.lowestReadable(0, mark)
	return more
}

// A sweep is the hindmost cohort's way to the head.
type sweep struct {
	at int64 // where its last pass ended, or zero if that was at the head
	// undercut is set once a new watcher has begun before that. The sweep then goes on without it,
	// since a crowd that resumes over some seconds would have it start again and again until the last had come.
	undercut bool
}

// sweepOn makes the sweep's next pass.
func (h *Hub) sweepOn(hindmost int64, view *backend.View) {
	from := hindmost
	if h.sweep.undercut {
		from = h.firstOf(view.Mark(), h.sweep.at, hindmost)
	}
	end := h.passFrom(from, view)
	h.sweep = sweep{at: end, undercut: from != hindmost}
	if end > h.head() {
		h.sweep = sweep{}
	}
}

// firstOf is lowestReadable for the first of these revisions that has a result.
func (h *Hub) firstOf(file backend.Mark, choices ...int64) (cursor int64) {
	for i, ok := 0, false; !ok; i++ {
		cursor, ok = h.lowestReadable(choices[i], file)
	}
	return cursor
}

func (h *Hub) passFrom(from int64, view *backend.View) (end int64) {
	if x := h.shelf.at(from); x != nil {
		return h.passOverShelf(x, from)
	}
	return h.passOverFile(view, from)
}

// lowestReadable returns the lowest cursor from least on whose revision is in the file or on the shelf.
func (h *Hub) lowestReadable(least int64, file backend.Mark) (lowest int64, ok bool) {
	lowest = math.MaxInt64
	lookIn := func(from, through int64) {
		if next, found := h.late.lowest(max(least, from), min(through+1, lowest)); found {
			lowest, ok = next, true
		}
	}
	lookIn(file.Floor, file.Revision)
	for x := range h.shelf.usable {
		lookIn(x.from, x.through)
	}
	return lowest, ok
}

func (h *Hub) passOverFile(view *backend.View, from int64) (end int64) {
	end = min(from+passEvents, h.current.next, view.Mark().Revision+1)
	budget := min(max(passEventsEach*h.countBehind(), leastPassEvents), passEvents)
	source := historyIn(view)
	if h.recent.has(from) {
		source, end = h.recent.skim, min(end, h.recent.end)
	}
	h.pass(view, from, end, func(d *delivery) int64 {
		var err error
		end, err = readRevisions(source, from, end, budget, d.reach, d.offer)
		d.fail(err)
		return end
	})
	h.metrics.passes.Inc()
	return end
}

func (h *Hub) passOverShelf(first *excerpt, from int64) (end int64) {
	if first.through > h.head() { // no cursor passes the head
		d := delivery{hub: h, cohort: h.current}
		d.finish(d.offerExcerpt(first, h.current.next, neverEnough))
	}
	h.pass(nil, from, h.current.next, func(d *delivery) int64 {
		end = d.offerShelf(from, h.head(), d.reach)
		return end
	})
	return end
}

// pass serves the cohorts whose cursors lie in [from, end). Those that it
// reaches leave as one, so they share every later pass. replay offers
// the events, and returns the first revision that it left out.
func (h *Hub) pass(reader backend.Reader, from, end int64, replay func(*delivery) int64) {
	if _, some := h.late.lowest(from, end); !some {
		return
	}
	if passed, end := h.late.pass(h, reader, from, end, replay); end > h.head() {
		h.current = h.current.merge(passed)
	} else if len(passed.members) > 0 {
		h.late.put(passed)
	}
}

// pass takes out the cohorts that it reaches, and returns them as one, with their cursor.
func (cs *cohorts) pass(h *Hub, reader backend.Reader, from, end int64, replay func(*delivery) int64) (*cohort, int64) {
	first, past := cs.between(from, end)
	d := delivery{hub: h, encoder: encoder{reader: reader}, cohort: &cohort{}, ahead: (*cs)[first:past], paced: cs == &h.late}
	end = replay(&d)
	d.gather(end, end)
	*cs = slices.Delete(*cs, first, past-len(d.ahead))
	d.finish(end)
	return d.cohort, end
}

// A history is [state.Skim] for one source of events.
type history func(from, end int64, visit func(state.Event) bool) error

func historyIn(r backend.Reader) history {
	return func(from, end int64, visit func(state.Event) bool) error { return state.Skim(r, from, end, visit) }
}

// readRevisions lends the events of [from, end) to visit. It stops between two revisions
// once it has read budget events or enough says so, and returns the first revision that it left out.
func readRevisions(
	source history, from, end int64, budget int, enough func(revision int64) bool, visit func(state.Event),
) (int64, error) {
	var last int64
	err := source(from, end, func(event state.Event) bool {
		revision := event.Kv.ModRevision
		if last != 0 && revision > last && (budget <= 0 || enough(revision)) {
			end = revision
			return false
		}
		last, budget = revision, budget-1
		visit(event)
		return true
	})
	return end, err
}

// cancelCompacted ends the cohorts whose cursors lie in [from, gone). Their clients start
// again at the floor that they are told, so that is the file's if the file has compacted more.
func (h *Hub) cancelCompacted(from, gone int64) { h.cancelCohorts(&h.late, from, gone, gone) }

func (h *Hub) cancelCohorts(among *cohorts, from, end, floor int64) {
	first, past := among.between(from, end)
	if first == past {
		return
	}
	floor = max(floor, h.floor())
	var ending []*watcher
	for _, c := range (*among)[first:past] {
		ending = append(ending, c.members...)
	}
	*among = slices.Delete(*among, first, past)
	for _, w := range ending {
		w.endCompacted(floor)
	}
}

func (w *watcher) endCompacted(floor int64) {
	h := w.stream.hub
	response := newResponse(w.id, h.head())
	response.CompactRevision = floor
	w.cancel(response)
	h.metrics.compacted.Inc()
}

// floor is the file's.
func (h *Hub) floor() int64 {
	view := h.opts.Pin()
	defer view.Release()
	return view.Mark().Floor
}

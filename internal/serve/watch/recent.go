package watch

import (
	"cmp"
	"slices"

	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/state"
)

const (
	// recentBytes are about half a second of a large fleet's events.
	recentBytes = 32 << 20
	// recentOverhead is about the memory of an event without its key and value.
	recentOverhead = 320
)

// recentEvents are the last that the applier has published, kept for as long as any watcher is behind.
// A busy watcher's stream is full for a moment again and again. Its events would then all come from the file,
// where a value that is stored as a difference takes a read, and its previous value another.
type recentEvents struct {
	// The runs have all events of the revisions [from, end), in order.
	from, end int64
	runs      []eventRun
	bytes     int
}

// An eventRun is the events of one batch.
type eventRun struct {
	events []state.Event
	end    int64 // the revision after them
	bytes  int
}

// add takes a batch's events. It starts afresh unless they follow the last.
func (r *recentEvents) add(b batch) {
	if b.from != r.end {
		*r = recentEvents{from: b.from}
	}
	run := eventRun{events: b.events, end: b.view.Mark().Revision + 1}
	for _, event := range b.events {
		run.bytes += recentOverhead + len(event.Kv.Key) + len(event.Kv.Value)
	}
	r.runs, r.end = append(r.runs, run), run.end
	r.bytes += run.bytes + recentOverhead
	for int64(r.bytes) > memory.Budget(recentBytes) {
		r.from = r.runs[0].end
		r.bytes -= r.runs[0].bytes + recentOverhead
		r.runs[0] = eventRun{}
		r.runs = r.runs[1:]
	}
}

func (r *recentEvents) forget() { *r = recentEvents{} }

func (r *recentEvents) has(revision int64) bool { return r.from <= revision && revision < r.end }

// skim is a [history] for revisions that r has.
func (r *recentEvents) skim(from, end int64, visit func(state.Event) bool) error {
	first, _ := slices.BinarySearchFunc(r.runs, from, func(run eventRun, from int64) int {
		return cmp.Compare(run.end-1, from)
	})
	for _, run := range r.runs[first:] {
		start, _ := slices.BinarySearchFunc(run.events, from, func(event state.Event, from int64) int {
			return cmp.Compare(event.Kv.ModRevision, from)
		})
		for _, event := range run.events[start:] {
			if event.Kv.ModRevision >= end || !visit(event) {
				return nil
			}
		}
	}
	return nil
}

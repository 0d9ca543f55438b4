package watch

import (
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/swapline/swapline/internal/state"
)

// A delivery offers a run of events, in order, to an index of watchers, and ends
// with one response for each watcher that took any. The applier's batches, the
// file's history and a peer's excerpts all arrive this way.
type delivery struct {
	encoder
	hub *Hub
	to  *index
	// A pass serves watchers that are behind, which any other delivery skips.
	// Each joins its index when the events reach its cursor.
	isPass  bool
	ahead   []*watcher // yet to join, in order of cursor
	reading int        // have joined, and not run out of room

	matched [][]*watcher // by the latest event
	takers  []*watcher
	bytes   int // encoded so far
}

// full reports whether a pass should stop. The watchers ahead get one that starts where they are.
func (d *delivery) full() bool { return d.bytes >= passBytes || d.reading == 0 }

// offerAll offers the events from a revision on.
func (d *delivery) offerAll(events []state.Event, from int64) {
	for _, event := range events {
		if event.Kv.ModRevision >= from {
			d.offer(event)
		}
	}
}

// offer keeps no part of the event.
func (d *delivery) offer(event state.Event) {
	for ; len(d.ahead) > 0 && d.ahead[0].next <= event.Kv.ModRevision; d.ahead = d.ahead[1:] {
		d.to.add(d.ahead[0])
		d.reading++
	}
	d.matched = d.to.match(event.Kv.Key, d.matched[:0])
	var plain, withPrevious []byte // each encoded once, however many take it
	for _, group := range d.matched {
		for _, w := range group {
			switch {
			case !d.takes(w, event):
			case w.prevKV:
				if withPrevious == nil {
					withPrevious = d.encode(event, true)
				}
				d.give(w, event, withPrevious)
			default:
				if plain == nil {
					plain = d.encode(event, false)
				}
				d.give(w, event, plain)
			}
		}
	}
}

// takes reports whether w is due this event and has room for it. One without room stops before this revision.
func (d *delivery) takes(w *watcher, event state.Event) bool {
	revision := event.Kv.ModRevision
	if len(w.events) > 0 && w.next == revision+1 {
		return !w.filters(event) // the rest of a revision that it has begun
	}
	if revision < w.next || w.filters(event) || !d.serves(w) {
		return false
	}
	if w.stream.out.hasRoom() {
		return true
	}
	d.hub.stall(w, revision)
	d.reading--
	return false
}

func (d *delivery) serves(w *watcher) bool {
	if !d.isPass {
		return !w.behind
	}
	_, runnable := d.hub.runnable[w]
	return runnable
}

func (w *watcher) filters(event state.Event) bool {
	if event.Type == mvccpb.Event_DELETE {
		return w.noDelete
	}
	return w.noPut
}

func (d *delivery) give(w *watcher, event state.Event, encoded []byte) {
	if len(w.events) == 0 {
		d.takers = append(d.takers, w)
	}
	w.events = append(w.events, encoded)
	w.bytes += len(encoded)
	w.next = event.Kv.ModRevision + 1
	w.stream.out.charge(len(encoded))
}

func (d *delivery) encode(event state.Event, withPrevious bool) []byte {
	encoded := d.append(nil, event, withPrevious)
	d.bytes += len(encoded)
	return encoded
}

// finish queues the responses. After a failure they may be incomplete, so every stream ends first.
func (d *delivery) finish() {
	if d.err != nil {
		d.hub.opts.Logger.Error("cannot read watch events; ending all watch streams", "error", d.err)
		for s := range d.hub.streams {
			d.hub.evict(s, errUnreadable)
		}
	}
	sent := 0
	for _, w := range d.takers {
		w.stream.out.queue.Push(message{
			watchID: w.id, revision: w.delivered(), events: w.events, bytes: w.bytes, mayFragment: w.mayFragment,
		})
		sent += len(w.events)
		w.events, w.bytes, w.heard = nil, 0, true
	}
	d.hub.metrics.events.Add(float64(sent))
}

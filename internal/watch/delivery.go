package watch

import (
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/backend"
	"github.com/swapline/swapline/internal/state"
)

// eventsField is the number of WatchResponse.events on the wire.
const eventsField = 11

// A delivery offers a run of events, in order, to an index of watchers, and ends
// with one response for each watcher that took any. The applier's batches, the
// file's history and a peer's excerpts all arrive this way.
type delivery struct {
	hub    *Hub
	reader backend.Reader // holds the events' previous versions; nil if the events do
	to     *index
	// behind lists the index's watchers in a pass over history. In any other
	// delivery it is empty, and watchers that are behind are skipped.
	behind []*watcher

	matched [][]*watcher // by the last call of wanted
	takers  []*watcher
	stalled int // watchers that ran out of room
	bytes   int // encoded so far
	err     error
}

// wanted reports whether anyone watches key, and readies offer for an event on it.
func (d *delivery) wanted(key []byte) bool {
	d.matched = d.to.match(key, d.matched[:0])
	return len(d.matched) > 0
}

// full reports whether a pass should stop.
func (d *delivery) full() bool { return d.bytes >= passBytes || d.stalled == len(d.behind) }

// offerAll offers the events from a revision on.
func (d *delivery) offerAll(events []state.Event, from int64) {
	for _, event := range events {
		if event.Kv.ModRevision >= from && d.wanted(event.Kv.Key) {
			d.offer(event)
		}
	}
}

func (d *delivery) offer(event state.Event) {
	var plain, withPrevious []byte // each encoded once, however many take it
	for _, group := range d.matched {
		for _, w := range group {
			switch {
			case !d.takes(w, event):
			case w.prevKV:
				if withPrevious == nil {
					withPrevious = d.encode(event, d.previous(event))
				}
				d.give(w, event, withPrevious)
			default:
				if plain == nil {
					plain = d.encode(event, nil)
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
	d.stalled++
	return false
}

func (d *delivery) serves(w *watcher) bool {
	if len(d.behind) == 0 {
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

func (d *delivery) previous(event state.Event) *mvccpb.KeyValue {
	if d.reader == nil {
		return event.PrevKv
	}
	previous, err := state.Previous(d.reader, event)
	d.fail(err)
	return previous
}

// encode returns the event as it appears inside a WatchResponse.
func (d *delivery) encode(event state.Event, previous *mvccpb.KeyValue) []byte {
	whole := &mvccpb.Event{Type: event.Type, Kv: event.Kv, PrevKv: previous}
	size := proto.Size(whole)
	encoded := make([]byte, 0, protowire.SizeTag(eventsField)+protowire.SizeBytes(size))
	encoded = protowire.AppendTag(encoded, eventsField, protowire.BytesType)
	encoded = protowire.AppendVarint(encoded, uint64(size))
	encoded, err := proto.MarshalOptions{}.MarshalAppend(encoded, whole)
	d.fail(err)
	d.bytes += len(encoded)
	return encoded
}

func (d *delivery) fail(err error) {
	if d.err == nil {
		d.err = err
	}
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
			watchID: w.id, revision: d.hub.head, events: w.events, bytes: w.bytes, mayFragment: w.mayFragment,
		})
		sent += len(w.events)
		w.events, w.bytes, w.heard = nil, 0, true
	}
	d.hub.metrics.events.Add(float64(sent))
}

package watch

import (
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

// A delivery offers a run of events, in order, to an index of watchers, and ends
// with one response for each watcher that took any. The applier's batches, the
// file's history and a peer's excerpts all arrive this way.
type delivery struct {
	encoder
	hub *Hub
	to  *index
	// A step serves one cohort, which others join as the events reach their cursors.
	// Any other delivery has none, and serves the watchers that are not behind.
	cohort *cohort
	ahead  cohorts

	tapes   [2]tape      // without and with previous values
	matched [][]*watcher // by the latest event
	refused []*watcher   // had no room for it
	takers  []*watcher
	bytes   int // encoded so far
	given   int // events, counted for each watcher

	// The latest event is at this place in this revision, whose first found so many bytes encoded.
	revision    int64
	place       uint32
	bytesBefore int
	// cut is set once the rest of that revision goes into tails.
	cut   bool
	sizes [2]int // of the latest event in each form, if it has been measured for a tail
}

// A streamBatch is what the current delivery has for one stream.
type streamBatch struct {
	takers   int
	revision int64     // the last that the stream had room for
	holding  [2]*chunk // the last of each tape in load
	load
}

// full reports whether a step should stop. The cohorts ahead get one that starts where they are.
func (d *delivery) full() bool {
	return d.bytes >= stepBytes || d.given >= stepTakes || len(d.cohort.members) == 0
}

// offerAll offers the events from a revision on.
func (d *delivery) offerAll(events []state.Event, from int64) {
	for _, event := range events {
		if event.Kv.ModRevision >= from {
			d.offer(event)
		}
	}
}

// gather has the cohorts up to a revision join the step.
func (d *delivery) gather(revision int64) {
	for ; len(d.ahead) > 0 && d.ahead[0].next <= revision; d.ahead = d.ahead[1:] {
		d.cohort, d.to = d.ahead[0].merge(d.cohort), nil
	}
}

// offer keeps no part of the event.
func (d *delivery) offer(event state.Event) {
	if d.gather(event.Kv.ModRevision); d.to == nil {
		d.to = d.cohort.indexAmong(&d.hub.watchers)
	}
	d.matched = d.to.match(event.Kv.Key, d.matched[:0])
	d.step(event.Kv.ModRevision)
	for _, group := range d.matched {
		for _, w := range group {
			if d.takes(w, event) {
				d.give(w, event)
			}
		}
	}
	for _, w := range d.refused { // only now, as it changes the groups
		d.hub.stall(w, event.Kv.ModRevision)
	}
	d.refused = d.refused[:0]
}

// step moves on to the next event. Those of a peer's excerpt are in memory already, and are never cut.
func (d *delivery) step(revision int64) {
	d.tapes[0].last, d.tapes[1].last, d.sizes = nil, nil, [2]int{}
	if d.place++; revision != d.revision {
		d.revision, d.place, d.bytesBefore, d.cut = revision, 0, d.bytes, false
	}
	if shared := d.bytes - d.bytesBefore; !d.cut && shared >= leastShared && d.reader != nil {
		d.cut = shared >= mostShared || !d.hub.usage.hasRoom()
	}
}

// takes reports whether w is due this event and has room for it. A stream that has
// begun a revision takes the rest of it, for all its watchers. One without room stops before it.
func (d *delivery) takes(w *watcher, event state.Event) bool {
	revision, s := event.Kv.ModRevision, w.stream
	switch {
	case w.cohort != d.cohort || w.behind && d.cohort == nil || w.filters(event):
		return false
	case w.taking() && w.next == revision+1:
		return true
	case revision < w.next:
		return false
	case s.streamBatch.revision == revision || s.out.hasRoom():
		return true
	}
	d.refused = append(d.refused, w)
	return false
}

func (w *watcher) filters(event state.Event) bool {
	if event.Type == mvccpb.Event_DELETE {
		return w.noDelete
	}
	return w.noPut
}

// form is the index of the watcher's tape.
func (w *watcher) form() int {
	if w.prevKV {
		return 1
	}
	return 0
}

func (w *watcher) taking() bool { return len(w.runs) > 0 || w.tail != nil }

// enlist makes w a taker, unless it is one, and returns what its response then costs.
func (d *delivery) enlist(w *watcher) (bytes int) {
	if w.taking() {
		return 0
	}
	d.takers = append(d.takers, w)
	w.stream.streamBatch.takers++
	return messageBytes
}

func (d *delivery) give(w *watcher, event state.Event) {
	p, own, shared := &w.stream.streamBatch, d.enlist(w), 0
	if d.cut || w.tail != nil {
		own += d.addToTail(w, event)
	} else {
		runs := len(w.runs)
		shared = d.addToRuns(w, event)
		own += (len(w.runs) - runs) * runBytes
	}
	w.next, p.revision = event.Kv.ModRevision+1, event.Kv.ModRevision
	if d.given++; own+shared > 0 {
		w.stream.out.charge(&p.load, own, shared)
	}
}

func (d *delivery) addToTail(w *watcher, event state.Event) (bytes int) {
	size := &d.sizes[w.form()]
	if *size == 0 {
		*size = d.measure(event, w.prevKV)
	}
	if w.tail == nil {
		w.tail = newTail(w)
	}
	return w.tail.add(d.revision, d.place, *size)
}

// addToRuns returns the size of the event's chunk, if the stream did not hold that yet.
func (d *delivery) addToRuns(w *watcher, event state.Event) (shared int) {
	form, p := w.form(), &w.stream.streamBatch
	t := &d.tapes[form]
	if t.last == nil { // encoded once, however many take it
		c := t.reserve(&d.hub.usage, event.Kv.ModRevision, d.measure(event, w.prevKV))
		start := len(c.bytes)
		c.bytes = d.appendMeasured(c.bytes)
		t.last = c.bytes[start:]
		d.bytes += len(t.last)
	}
	if p.holding[form] != t.chunk {
		t.chunk.holders.Add(1)
		p.holding[form], p.chunks, shared = t.chunk, append(p.chunks, t.chunk), t.chunk.size
	}
	w.runs = appendRun(w.runs, t.last)
	return shared
}

// finish queues the responses. After a failure they may be incomplete, so every stream ends first.
func (d *delivery) finish() {
	if d.err != nil {
		d.hub.opts.Logger.Error("cannot read watch events; ending all watch streams", "error", d.err)
		for s := range d.hub.streams {
			d.hub.evict(s, errUnreadable)
		}
	}
	for _, w := range d.takers {
		m, p := message{watchID: w.id, revision: w.delivered(), runs: w.runs, tail: w.tail, mayFragment: w.mayFragment}, &w.stream.streamBatch
		if p.takers--; p.takers == 0 {
			m.load, *p = p.load, streamBatch{}
		}
		if view, ok := d.reader.(*backend.View); ok && w.tail != nil {
			d.hub.pieces.pin(w.tail, view)
		}
		w.stream.out.queue.Push(m)
		w.runs, w.tail, w.heard = nil, nil, true
	}
	d.hub.metrics.events.Add(float64(d.given))
}

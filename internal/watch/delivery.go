package watch

import (
	"slices"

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
	// A pass serves one cohort, which others join as the events reach their cursors.
	// Any other delivery has none, and serves the watchers that are not behind.
	cohort *cohort
	ahead  cohorts

	tapes   [2]tape      // without and with previous values
	matched [][]*watcher // by the latest event
	refused []*watcher   // had no room for it
	takers  []*watcher
	bytes   int // encoded so far
	given   int // events, counted for each watcher
}

// A parcel is what the current delivery has for one stream.
type parcel struct {
	takers   int
	revision int64     // the last that the stream had room for
	holding  [2]*chunk // the last of each tape in load
	load
}

// full reports whether a pass should stop. The cohorts ahead get one that starts where they are.
func (d *delivery) full() bool {
	return d.bytes >= passBytes || d.given >= passTakes || len(d.cohort.members) == 0
}

// offerAll offers the events from a revision on.
func (d *delivery) offerAll(events []state.Event, from int64) {
	for _, event := range events {
		if event.Kv.ModRevision >= from {
			d.offer(event)
		}
	}
}

// gather has the cohorts up to a revision join the pass.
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
	d.tapes[0].last, d.tapes[0].size, d.tapes[1].last, d.tapes[1].size = nil, 0, nil, 0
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

// takes reports whether w is due this event and has room for it. A stream that has
// begun a revision takes the rest of it, for all its watchers. One without room stops before it.
func (d *delivery) takes(w *watcher, event state.Event) bool {
	revision, s := event.Kv.ModRevision, w.stream
	switch {
	case !d.serves(w, event):
		return false
	case w.taking() && w.next == revision+1:
		return true
	case revision < w.next:
		return false
	case s.parcel.revision == revision || s.out.hasRoom():
		return true
	}
	d.refused = append(d.refused, w)
	return false
}

// serves reports whether w is among this delivery's watchers, and wants such an event.
func (d *delivery) serves(w *watcher, event state.Event) bool {
	return w.cohort == d.cohort && (!w.behind || d.cohort != nil) && !w.filters(event)
}

func (s *selection) filters(event state.Event) bool {
	if event.Type == mvccpb.Event_DELETE {
		return s.noDelete
	}
	return s.noPut
}

// taking reports whether the current delivery has anything for w.
func (w *watcher) taking() bool { return len(w.runs) > 0 || w.tail != nil }

func (d *delivery) give(w *watcher, event state.Event) {
	revision, form, p := event.Kv.ModRevision, 0, &w.stream.parcel
	if w.prevKV {
		form = 1
	}
	var own, shared int
	if !w.taking() {
		d.takers = append(d.takers, w)
		p.takers++
		own = messageBytes
	}
	if w.next <= revision {
		w.taken = 0
	}
	switch t := &d.tapes[form]; {
	case d.encode(t, w, event):
		if p.holding[form] != t.chunk {
			t.chunk.holders.Add(1)
			p.holding[form], p.chunks, shared = t.chunk, append(p.chunks, t.chunk), t.chunk.size
		}
		runs := len(w.runs)
		w.runs, w.taken = appendRun(w.runs, t.last), w.taken+t.size
		own += (len(w.runs) - runs) * runBytes
	case w.tail == nil:
		// It fills the outbox, so no later revision joins this response.
		w.tail, own, shared = d.hub.tails.begin(d.reader.(*backend.View), w, event), own+tailBytes, streamBytes
		fallthrough
	default:
		w.tail.add(event, t.size)
	}
	w.next, p.revision = revision+1, revision
	d.given++
	if own+shared > 0 {
		w.stream.out.charge(&p.load, own, shared)
	}
}

// encode puts the event on the tape, once however many take it. If it belongs
// in w's tail, encode only measures it and reports false.
func (d *delivery) encode(t *tape, w *watcher, event state.Event) bool {
	if t.last != nil {
		return w.tail == nil
	}
	fresh := t.size == 0
	if fresh {
		t.size = d.measure(event, w.prevKV)
	}
	if w.tail != nil || !d.mayHold(w, w.taken+t.size, event) {
		return false
	}
	if !fresh { // the encoder may have measured the other form since
		t.size = d.measure(event, w.prevKV)
	}
	c := t.reserve(&d.hub.ledger, event.Kv.ModRevision, t.size)
	start := len(c.bytes)
	c.bytes = d.appendMeasured(c.bytes)
	t.last = c.bytes[start:]
	d.bytes += len(t.last)
	return true
}

// mayHold reports whether a watcher may hold so many bytes of a revision in memory. With no
// room, a crowd may still share what its members could each queue alone. Events that
// no view can give again must be held: a peer's, and those that are compacted already.
func (d *delivery) mayHold(w *watcher, bytes int, event state.Event) bool {
	if l := &d.hub.ledger; bytes <= chunkBytes || l.hasRoom() || l.isUnder(crowdBytes) && d.shares(w, event) {
		return true
	}
	crowd := 0
	for _, group := range d.matched {
		crowd += len(group)
	}
	view, ok := d.reader.(*backend.View)
	return bytes <= crowd*ownBytes || !ok || event.Kv.ModRevision < view.Mark().Floor
}

// shares reports whether another watcher would use w's copy of the event.
func (d *delivery) shares(w *watcher, event state.Event) bool {
	return slices.ContainsFunc(d.matched, func(group []*watcher) bool {
		return slices.ContainsFunc(group, func(other *watcher) bool {
			return other != w && d.serves(other, event) && other.next <= event.Kv.ModRevision+1 && other.tail == nil && other.prevKV == w.prevKV
		})
	})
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
		m := message{watchID: w.id, revision: w.delivered(), runs: w.runs, tail: w.tail, mayFragment: w.mayFragment}
		p := &w.stream.parcel
		if p.takers--; p.takers == 0 {
			m.load, *p = p.load, parcel{}
		}
		w.stream.out.queue.Push(m)
		w.runs, w.tail, w.heard = nil, nil, true
	}
	d.hub.metrics.events.Add(float64(d.given))
}

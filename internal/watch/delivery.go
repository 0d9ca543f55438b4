package watch

import (
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

// inPlaceBytes is how much a watcher must take of an excerpt before it may keep all of that in memory.
const inPlaceBytes = 16 << 10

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
	// inPlace lets streams keep the excerpt that the events come from.
	inPlace bool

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
	sharing  [2]*chunk // each form of the excerpt, if it is in load
	load
}

// hasPaidFor reports whether w's further events in this delivery cost its stream next to nothing.
func (p *parcel) hasPaidFor(w *watcher) bool {
	return p.sharing[formOf(w.prevKV)] != nil && w.gathered >= inPlaceBytes && p.own < ownBytes
}

// hold adds a chunk to the load, unless it is the one that last names. It returns the bytes that were added.
func (p *parcel) hold(last **chunk, c *chunk) int {
	if *last == c {
		return 0
	}
	c.holders.Add(1)
	*last, p.chunks = c, append(p.chunks, c)
	return c.size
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
	case s.parcel.revision == revision || s.parcel.hasPaidFor(w) || s.out.hasRoom():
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
	revision, form, p := event.Kv.ModRevision, formOf(w.prevKV), &w.stream.parcel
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
	case d.sendsInPlace(w):
		c, encoded := d.lent.encoded(d.place, w.prevKV)
		own, shared = own+w.take(encoded), p.hold(&p.sharing[form], c)
	case d.encode(t, w, event):
		own, shared = own+w.take(t.last), p.hold(&p.holding[form], t.chunk)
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

// take adds an event to w's runs, and returns what that costs.
func (w *watcher) take(encoded []byte) (own int) {
	runs := len(w.runs)
	w.runs, w.taken, w.gathered = appendRun(w.runs, encoded), w.taken+len(encoded), w.gathered+len(encoded)
	return (len(w.runs) - runs) * runBytes
}

// sendsInPlace reports whether w takes enough of a peer's excerpt to be sent its events from there, and not copies.
func (d *delivery) sendsInPlace(w *watcher) bool {
	if d.lent == nil || !d.inPlace {
		return false
	}
	_, encoded := d.lent.encoded(d.place, w.prevKV)
	return w.gathered+len(encoded) >= inPlaceBytes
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
		w.runs, w.tail, w.gathered, w.heard = nil, nil, 0, true
	}
	d.hub.metrics.events.Add(float64(d.given))
}

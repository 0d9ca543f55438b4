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
	d.tapes[0].last, d.tapes[1].last = nil, nil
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
	case w.cohort != d.cohort || w.behind && d.cohort == nil || w.filters(event):
		return false
	case len(w.runs) > 0 && w.next == revision+1:
		return true
	case revision < w.next:
		return false
	case s.parcel.revision == revision || s.out.hasRoom():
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

func (d *delivery) give(w *watcher, event state.Event) {
	form, p := 0, &w.stream.parcel
	if w.prevKV {
		form = 1
	}
	t := &d.tapes[form]
	if t.last == nil { // encoded once, however many take it
		c := t.reserve(&d.hub.ledger, event.Kv.ModRevision, d.measure(event, w.prevKV))
		start := len(c.bytes)
		c.bytes = d.appendMeasured(c.bytes)
		t.last = c.bytes[start:]
		d.bytes += len(t.last)
	}
	var own, shared int
	if p.holding[form] != t.chunk {
		t.chunk.holders.Add(1)
		p.holding[form], p.chunks, shared = t.chunk, append(p.chunks, t.chunk), t.chunk.size
	}
	runs := len(w.runs)
	if runs == 0 {
		d.takers = append(d.takers, w)
		p.takers++
		own, w.runsAfter = messageBytes, event.Kv.ModRevision-1
	}
	w.runs = appendRun(w.runs, t.last)
	w.next, p.revision = event.Kv.ModRevision+1, event.Kv.ModRevision
	d.given++
	if own += (len(w.runs) - runs) * runBytes; own+shared > 0 {
		w.stream.out.charge(&p.load, own, shared)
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
	for _, w := range d.takers {
		m, p := message{watchID: w.id, revision: w.delivered(), after: w.runsAfter, runs: w.runs, mayFragment: w.mayFragment}, &w.stream.parcel
		if p.takers--; p.takers == 0 {
			m.load, *p = p.load, parcel{}
		}
		w.stream.out.queue.Push(m)
		w.runs, w.heard = nil, true
	}
	d.hub.metrics.events.Add(float64(d.given))
}

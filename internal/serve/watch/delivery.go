package watch

import (
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/swapline/swapline/internal/cores"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

const (
	// A group that takes denseBytes at a time may keep more than its own events in memory: a peer's excerpt, or a chunk of many revisions.
	denseBytes = 32 << 10
	// A delivery hands out what it has once a feed has feedBytes, or all have passBytes.
	// Little is then wasted on a watcher whose stream turns out to be full.
	feedBytes = 256 << 10
	// All of an excerpt counts against a stream that keeps it. So that is only for a feed with one byte in inPlaceShare.
	inPlaceShare = 4
)

// A delivery offers a run of events, in order, to a cohort. It gathers a feed for each group that
// takes any, and then hands those out. The applier's batches, the file's history and a peer's excerpts all arrive this way.
type delivery struct {
	encoder
	hub    *Hub
	cohort *cohort
	// ahead are the cohorts that join a pass as the events reach their cursors.
	ahead cohorts
	// inPlace lets streams keep the excerpt that the events come from.
	inPlace  bool
	bulky    bool     // a feed has much of it
	offered  int      // bytes of excerpts, since events were last handed out
	early    bool     // it is a preview
	previews *preview // nil until the last events are handed out
	paced    bool     // the events are a backlog

	revision int64    // of the latest event
	matched  []*group // that take it
	tapes    [4]tape  // without and with previous values; and the same for dense groups

	// Since events were last handed out:
	feeds  []*feed
	chunks []*chunk // of the tapes, which the delivery holds
	held   int      // their bytes
	due    bool     // no further revision should join

	bytes, events, responses, streams int // in all
	moved                             int // watchers, from one cohort to another
}

// full reports whether a pass should stop. The cohorts ahead get one that starts where they are.
func (d *delivery) full() bool {
	return d.bytes >= passBytes || d.responses >= passResponses || d.moved >= passMoves || len(d.cohort.members) == 0
}

// offerAll offers the events from a revision on.
func (d *delivery) offerAll(events []state.Event, from int64) {
	view, inView := d.reader.(*backend.View)
	readBefore, expected := d.previousRead, 0
	for i, event := range events {
		// Where most events need their previous values, looking for several at once is cheaper.
		if inView && i >= expected && d.previousRead-readBefore > (i+1)/2 {
			expected = i + state.ExpectPrevious(view, events[i:])
		}
		if event.Kv.ModRevision >= from {
			d.offer(event)
		}
	}
}

// reach prepares for a revision, once all earlier ones have been offered, and reports whether a pass should stop there.
func (d *delivery) reach(revision int64) (enough bool) {
	if d.due {
		d.handOut(revision)
	}
	return d.full()
}

// gather has the cohorts whose cursors lie before end join the pass.
func (d *delivery) gather(end, reached int64) {
	for ; len(d.ahead) > 0 && d.ahead[0].next < end; d.ahead = d.ahead[1:] {
		if len(d.ahead[0].members) > len(d.cohort.members) { // then its groups take the place of these
			d.handOut(reached)
		}
		d.moved += min(len(d.cohort.members), len(d.ahead[0].members))
		d.cohort = d.cohort.merge(d.ahead[0])
	}
}

// offer keeps no part of the event.
func (d *delivery) offer(event state.Event) {
	if revision := event.Kv.ModRevision; revision != d.revision {
		d.revision = revision
		d.reach(revision)
		d.gather(revision+1, revision)
	}
	d.matched = d.cohort.match(event.Kv.Key, d.matched[:0])
	takers := d.matched[:0]
	for _, g := range d.matched {
		if g.from > d.revision || g.filters(event) || d.early && g.isCrowd() {
			continue
		}
		if takers = append(takers, g); g.feed == nil {
			d.feeds = append(d.feeds, newFeed(g))
		}
	}
	d.matched = takers
	for i := range d.tapes {
		d.tapes[i].last, d.tapes[i].size = nil, 0
	}
	for _, g := range takers {
		d.give(g.feed, event)
	}
}

func (s *selection) filters(event state.Event) bool {
	if event.Type == mvccpb.Event_DELETE {
		return s.noDelete
	}
	return s.noPut
}

func (d *delivery) give(f *feed, event state.Event) {
	t := &d.tapes[formOf(f.group.prevKV)]
	if f.isDense(0) {
		t = &d.tapes[2+formOf(f.group.prevKV)]
	}
	switch {
	case d.lent != nil && d.lent.tail != nil:
		f.tail, f.runs = d.lent.tail, append(f.runs, run{revision: d.revision, count: d.lent.tail.events})
	case d.sendsInPlace(f):
		c, encoded := d.lent.encoded(d.place, f.group.prevKV)
		f.add(d.revision, c, encoded)
		f.inPlace = true
		d.bulky = d.bulky || f.bytes >= feedBytes
		return
	case d.encode(t, f, event):
		f.add(d.revision, t.chunk, t.last)
	case f.tail == nil:
		f.tail, f.runs = newTail(d.reader.(*backend.View), f.group.selection, event), append(f.runs, run{revision: d.revision})
		fallthrough
	default:
		f.tail.add(event, t.size)
		f.runs[len(f.runs)-1].count++
	}
	d.due = d.due || f.tail != nil || f.bytes >= feedBytes || d.held >= passBytes
}

// sendsInPlace reports whether a feed takes enough of a peer's excerpt to be sent its events from there, and not copies.
func (d *delivery) sendsInPlace(f *feed) bool {
	if !d.inPlace {
		return false
	}
	_, encoded := d.lent.encoded(d.place, f.group.prevKV)
	if d.lent.isLarge() {
		return f.isDense(len(encoded))
	}
	return (f.bytes+len(encoded))*inPlaceShare >= max(d.offered, feedBytes)
}

// encode puts the event on the tape, once however many take it. If it belongs
// in the feed's tail, encode only measures it and reports false.
func (d *delivery) encode(t *tape, f *feed, event state.Event) bool {
	if t.last != nil {
		return f.tail == nil
	}
	fresh := t.size == 0
	if fresh {
		t.size = d.measure(event, f.group.prevKV)
	}
	if f.tail != nil || !d.mayHold(f, f.takenOf(d.revision)+t.size) {
		return false
	}
	if !fresh { // the encoder may have measured another form since
		t.size = d.measure(event, f.group.prevKV)
	}
	if t.reserve(d.revision, t.size, f.isDense(0), &d.hub.ledger) {
		t.chunk.holders.Add(1)
		d.chunks = append(d.chunks, t.chunk)
	}
	start := len(t.chunk.bytes)
	t.chunk.bytes = d.appendMeasured(t.chunk.bytes)
	t.last = t.chunk.bytes[start:]
	d.bytes, d.held = d.bytes+t.size, d.held+t.size
	return true
}

// mayHold reports whether a feed may hold so many bytes of a revision in memory. With no
// room, a crowd may still share what its members could each queue alone. Events that
// no view can give again must be held: a peer's, and those that are compacted already.
func (d *delivery) mayHold(f *feed, bytes int) bool {
	if l := &d.hub.ledger; bytes <= chunkBytes || l.hasRoom() || l.isUnder(crowdBytes) && d.shares(f.group) {
		return true
	}
	crowd := 0
	for _, g := range d.matched {
		crowd += len(g.members)
	}
	view, ok := d.reader.(*backend.View)
	return bytes <= crowd*ownBytes || !ok || d.revision < view.Mark().Floor
}

// shares reports whether several watchers would use a group's copy of the event.
func (d *delivery) shares(g *group) bool {
	return len(g.members) > 1 || slices.ContainsFunc(d.matched, func(other *group) bool {
		return other != g && other.feed.tail == nil && other.prevKV == g.prevKV
	})
}

// handOut queues the feeds, which have every event before end, and moves the cohort there.
func (d *delivery) handOut(end int64) {
	blank := handout{hub: d.hub, through: end - 1, lent: d.paced && d.inPlace && d.hub.shelf.hasRoomToSpare()}
	if d.cohort == d.hub.current {
		blank.headBefore = d.hub.head()
	}
	d.cohort.next = max(d.cohort.next, end)
	out := blank
	out.prompt, out.early = true, d.early
	for i, f := range d.feeds {
		if d.err == nil && !f.ofCrowd {
			prefetchAfter(d.feeds[i:])
			out.share(f, f.group.members)
		}
	}
	d.send(&out)
	crowds := d.feeds[:0]
	for _, f := range d.feeds {
		if d.err == nil && f.ofCrowd {
			crowds = append(crowds, f)
		} else {
			f.release()
		}
	}
	d.handOutToCrowds(crowds, blank)
	for _, c := range d.chunks {
		c.release()
	}
	d.feeds, d.chunks, d.tapes, d.held, d.offered, d.due = d.feeds[:0], d.chunks[:0], [4]tape{}, 0, 0, false
}

func (d *delivery) handOutToCrowds(feeds []*feed, blank handout) {
	out, left := blank, sliceWatchers
	for _, f := range feeds {
		for past := len(f.group.members); past > 0; { // from the end, since the last member takes the place of one that stalls
			first := max(past-left, 0)
			out.share(f, f.group.members[first:past])
			if past, left = first, left-(past-first); left > 0 {
				continue
			}
			if d.send(&out); d.previews != nil {
				d.previews.give(d.hub)
			}
			out, left = blank, sliceWatchers
		}
	}
	d.send(&out)
	for _, f := range feeds {
		f.release()
	}
}

func (d *delivery) send(out *handout) {
	d.responses, d.streams = d.responses+out.responses, d.streams+len(out.streams)
	d.events += out.events
	out.send()
	for i := 0; d.paced && i < len(out.streams); i++ {
		d.hub.pacer.feed(out.streams[i])
	}
}

// pause returns how long events should gather after this delivery, so that the next takes fewer writes for them.
func (d *delivery) pause() time.Duration {
	busy := float64(cores.Linger()) / float64(cores.MostLinger)
	usual := time.Duration(busy * float64(min(time.Duration(d.streams)*pausePerStream, longestPause)))
	if !cores.Short(time.Now()) {
		return usual
	}
	gathering := min(d.streams, d.events-d.streams) // streams that each get a lone event would gain nothing
	return max(usual, min(time.Duration(gathering)*shortagePausePerStream, longestShortagePause))
}

// finish hands out the rest. After a failure there may be gaps, so every stream ends instead.
func (d *delivery) finish(end int64) {
	d.previews = &preview{}
	if d.handOut(end); d.err != nil {
		d.hub.opts.Logger.Error("cannot read watch events; ending all watch streams", "error", d.err)
		for s := range d.hub.streams {
			d.hub.evict(s, errUnreadable)
		}
	}
}

package watch

import "github.com/swapline/swapline/internal/memory"

// crowdWatchers is the size of a group whose responses give way to everybody else's.
const crowdWatchers = 1024

// A handout turns feeds into responses: one for each watcher, as far as its stream has room.
type handout struct {
	hub     *Hub
	through int64 // the feeds' last revision
	// headBefore is where the head was before these feeds, or zero unless they move it.
	headBefore int64
	prompt     bool // they are not those of crowds
	early      bool // they are a preview's
	lent       bool // they are a peer's backlog, of which streams may keep much

	streams   []*Stream // each has a portion
	stopped   []stop
	responses int
	events    int
}

// A portion is what the current handout has for one stream.
type portion struct {
	messages *messages
	room     int
	bytes    int
	last     *parcel // which another of its watchers may have for nothing
	begun    int64   // the last revision in that
	stopped  bool    // a watcher has had less than it is due
}

// A stop is the first revision for which a watcher had no room.
type stop struct {
	watcher  *watcher
	revision int64
}

func (o *handout) share(f *feed, members []*watcher) {
	var p *parcel // the last that was packed
	for i, w := range members {
		if i+membersAhead < len(members) {
			memory.Prefetch(members[i+membersAhead])
		}
		first := f.placeOf(w.next)
		if first == len(f.runs) || o.early && !w.stream.mayPreview() {
			continue
		}
		to := o.portionOf(w.stream, f)
		past := len(f.runs)
		if p != nil && p.first == first && p == to.last {
			past = p.past
		} else if p == nil || p.first != first || p.past != past || p.size > to.room {
			past = f.fitting(first, to.room, to.begun)
		}
		m := message{watchID: w.id, revision: o.through, mayFragment: w.mayFragment, bytes: messageBytes}
		if past < len(f.runs) {
			m.revision = f.runs[past].revision - 1
			if !o.early {
				to.stopped, o.stopped = true, append(o.stopped, stop{w, m.revision + 1})
			}
		} else if f.tail != nil {
			m.rare = &rarity{tail: o.hub.tails.begin(f.tail)}
		}
		if past == first {
			continue
		}
		if p == nil || p.first != first || p.past != past {
			p.seal()
			p = f.pack(first, past, &o.hub.ledger)
		}
		if m.parcel = p; p != to.last {
			m.bytes, to.last, to.begun = m.bytes+p.size, p, f.runs[past-1].revision
		}
		if p.takers++; o.early {
			w.moveAhead(m.revision)
		}
		*to.messages = append(*to.messages, m)
		to.room, to.bytes = to.room-m.bytes, to.bytes+m.bytes
		w.lastEvent = f.runs[past-1].revision
		w.heard, o.responses, o.events = true, o.responses+1, o.events+p.events
	}
	p.seal()
}

func (o *handout) portionOf(s *Stream, first *feed) *portion {
	if s.portion.messages == nil {
		o.chooseDepth(&s.out, first)
		s.portion = portion{messages: newMessages(), room: s.out.room()}
		o.streams = append(o.streams, s)
		if o.headBefore != 0 {
			s.addIdleProgress(s.portion.messages, o.headBefore)
		}
	}
	return &s.portion
}

// chooseDepth deepens an outbox that is fed from the shelf, until it gets events from anywhere else.
func (o *handout) chooseDepth(out *outbox, f *feed) {
	switch {
	case o.lent && f.inPlace:
		out.deep.Store(true)
	case !o.lent && out.deep.Load():
		out.deep.Store(false)
	}
}

// send gives each stream its portion, and has the watchers that lacked room wait for some.
func (o *handout) send() {
	if len(o.streams) == 0 {
		return
	}
	for _, stop := range o.stopped {
		stop.watcher.cohort.remove(stop.watcher) // which a pass may still have among the late ones
		o.hub.stall(stop.watcher, stop.revision)
	}
	o.hub.ledger.add(o.responses * messageBytes)
	for _, s := range o.streams {
		s.out.bytes.Add(int64(s.portion.bytes))
		if s.out.pushAll(s.portion.messages, o.prompt); s.portion.stopped {
			s.out.awaitRoom()
		}
		s.portion = portion{}
	}
	o.hub.metrics.events.Add(float64(o.events))
}

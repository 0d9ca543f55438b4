package watch

import (
	"bytes"
	"slices"
	"time"
)

// largeExcerpts are those of outside events that streams are still sending. Each is held once, and
// only as many as the pool affords. By then it is short, so a client that stops reading loses its hold.
type largeExcerpts struct {
	held []*excerpt
	// waiting has the streams with a watcher that needs room for another.
	waiting map[*Stream]struct{}
	// reminded is set while a call of tidyLarge is due.
	reminded bool
}

// admitOutside charges an excerpt, and returns it or its equal. The caller must release it, unless it is kept here.
// If a large one has no room, the watchers that would keep it leave the cohorts to wait, and the others go on.
func (h *Hub) admitOutside(among *cohorts, x *excerpt) (_ *excerpt, kept bool) {
	if l := &h.outside.large; x.isLarge() {
		if same := l.equalOf(x); same != nil {
			same.from, same.through = x.from, x.through
			return same, true
		}
		switch last := x.events[len(x.events)-1].revision; {
		case h.hasRoomForLarge():
			l.held, kept = append(l.held, x), true
		case x.from < last:
			x.endBefore(last)
		default:
			x.crowdedOut = true
			h.stallLargeTakers(among, x)
		}
		h.remindOfLarge()
	}
	x.frame().chargeTo(&h.shelf.ledger).holders.Add(1)
	return x, kept
}

func (l *largeExcerpts) equalOf(x *excerpt) *excerpt {
	for _, other := range l.held {
		if other.hasPrevious == x.hasPrevious && bytes.Equal(other.frame().bytes, x.frame().bytes) {
			return other
		}
	}
	return nil
}

// stallLargeTakers takes an excerpt whose events are all of its first revision.
func (h *Hub) stallLargeTakers(among *cohorts, x *excerpt) {
	place, found := among.search(x.from)
	if !found {
		return
	}
	taken, frame := map[*group]int{}, x.frame().bytes
	var groups []*group
	for _, e := range x.events {
		groups = (*among)[place].match(frame[e.key:e.keyEnd], groups[:0])
		for _, g := range groups {
			switch {
			case e.deleted && g.noDelete, !e.deleted && g.noPut:
			case g.prevKV:
				taken[g] += int(e.end[x.form(true)] - e.body)
			default:
				taken[g] += int(e.previous - e.body)
			}
		}
	}
	l := &h.outside.large
	if l.waiting == nil {
		l.waiting = map[*Stream]struct{}{}
	}
	for g, size := range taken {
		if size <= chunkBytes {
			continue
		}
		for _, w := range slices.Backward(g.members) {
			among.remove(w)
			h.stall(w, w.next)
			l.waiting[w.stream] = struct{}{}
		}
	}
}

// hasRoomForLarge first lets go of those that have been sent.
func (h *Hub) hasRoomForLarge() bool {
	l := &h.outside.large
	l.held = slices.DeleteFunc(l.held, func(x *excerpt) bool {
		sent := !x.isHeld()
		if sent {
			x.release()
		}
		return sent
	})
	return len(l.held) == 0 || h.shelf.ledger.account.Affords(0)
}

func (h *Hub) remindOfLarge() {
	if l := &h.outside.large; !l.reminded && len(l.held)+len(l.waiting) > 0 {
		l.reminded = true
		time.AfterFunc(largeLook, func() { h.inbox.post(h.tidyLarge) })
	}
}

func (h *Hub) tidyLarge() {
	l := &h.outside.large
	if l.reminded = false; h.hasRoomForLarge() {
		for s := range l.waiting {
			h.resume(s)
		}
		l.waiting = nil
	}
	h.remindOfLarge()
}

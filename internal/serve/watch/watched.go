package watch

// A hub asks a peer only for the keys that are watched. Hundreds of read replicas may be borrowing from one voter,
// and each needless event would cross its link once for each.
//
// A watcher can come after the request, and want other keys. So the invariant is that an excerpt on the shelf has every
// event of its revisions that any watcher is due. Hub.dropLacking keeps it for each new watcher, and Hub.shelve for
// each new excerpt. What was dropped is fetched again, as if it had never come.

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/swapline/swapline/internal/state/schema"
)

const (
	// A hub with more than listedWatchers asks for all keys, since listing theirs would hold up their events.
	listedWatchers = 4096
	// listedKeyBytes is the most that the keys take in a request. Up to a hundred of those are sent in a second.
	listedKeyBytes = 2 << 10
)

// watchedKeys decides which keys the requests ask for. The hub's goroutine owns it.
type watchedKeys struct {
	// keys, unless it is nil, has those of every watcher that the file serves, and perhaps more.
	keys     schema.SpanSet
	listedAt time.Time
	// spoiledAt is zero, unless new watchers have spoiled every request that has ended since then.
	spoiledAt time.Time
}

// A fetch is a request to a peer that is under way.
type fetch struct {
	from int64
	// within has the keys that it asked for, or is nil for all that the file holds.
	within schema.SpanSet
	// lacksFrom is the first revision in which a later watcher may be due an event of other keys.
	lacksFrom int64
	// spoiled is set once an excerpt was dropped for that. Any goroutine may read it.
	spoiled atomic.Bool
}

// beginFetch must be followed by endFetch, once the request's excerpts have been given to the hub.
func (h *Hub) beginFetch(from int64) *fetch {
	f := &fetch{from: from, within: h.keysToBorrow(), lacksFrom: math.MaxInt64}
	h.fetches = append(h.fetches, f)
	return f
}

func (h *Hub) endFetch(f *fetch) {
	h.fetches = slices.DeleteFunc(h.fetches, func(other *fetch) bool { return other == f })
	if !f.spoiled.Load() {
		h.watched.spoiledAt = time.Time{}
	} else if h.watched.spoiledAt.IsZero() {
		h.watched.spoiledAt = time.Now()
	}
}

// keysToBorrow returns nil for all that the file holds. Nobody may change the set.
func (h *Hub) keysToBorrow() schema.SpanSet {
	w := &h.watched
	starved := !w.spoiledAt.IsZero() && time.Since(w.spoiledAt) >= longestSpoiled // no watcher can spoil that request
	if starved || h.watchers-h.outside.count > listedWatchers {
		return nil
	}
	if w.keys == nil || time.Since(w.listedAt) >= listLife {
		inside := slices.DeleteFunc(slices.Collect(h.all), func(w *watcher) bool { return w.outside })
		w.keys, w.listedAt = widened(keysOf(inside), listedKeyBytes), time.Now()
	}
	// The file could not fill in the previous values of keys that it does not hold.
	if slices.ContainsFunc(w.keys, func(s schema.Span) bool { return lacks(h.opts.Held, s) }) {
		return nil
	}
	return w.keys
}

// lacks takes a nil set for all keys.
func lacks(set schema.SpanSet, keys schema.Span) bool { return set != nil && len(set.Gaps(keys)) > 0 }

// dropLacking forgets whatever was asked for without the keys of a new watcher, from its first revision on.
func (h *Hub) dropLacking(w *watcher) {
	if w.outside || h.watched.keys == nil && len(h.fetches) == 0 && len(h.shelf.excerpts) == 0 {
		return
	}
	keys := w.keys()
	if lacks(h.watched.keys, keys) {
		h.watched.keys = nil
	}
	for _, f := range h.fetches {
		if lacks(f.within, keys) {
			f.lacksFrom = min(f.lacksFrom, w.next)
		}
	}
	h.shelf.drop(func(x *excerpt) bool { return x.through >= w.next && lacks(x.within, keys) })
}

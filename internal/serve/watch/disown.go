package watch

// When a cluster goes on with another history, a client that resumes a watch there would skip the events at the
// revisions that it has had. Such watchers end as compacted, which makes every client read afresh.

import "go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

func (w *watcher) disown() {
	response := newResponse(w.id, w.stream.hub.head())
	response.CompactRevision = 1 // a client that starts again from this misses nothing
	w.cancel(response)
}

// disownAll runs when the hub's own history proves to be the lost one.
func (h *Hub) disownAll() {
	for w := range h.all {
		w.disown()
	}
	for s := range h.streams {
		s.endAfter(disownGrace, rpctypes.ErrGRPCCompacted)
	}
	for s := range h.streams {
		s.out.wait()
	}
}

// resumesLostHistory reports whether a new watcher starts where only a client of that history would:
// at one of its revisions that the present has yet to reach, or just after its last.
func (w *watcher) resumesLostHistory(now int64) bool {
	lost := w.stream.hub.opts.LostRevision
	return lost != 0 && w.next != now+1 && (w.next == lost+1 || now < w.next && w.next <= lost)
}

// hasCompacted reports whether a watcher from a revision ends as compacted anyway, and is then told the floor.
func (h *Hub) hasCompacted(revision int64) bool { return revision < h.floor() }

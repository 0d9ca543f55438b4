package watch

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/swapline/swapline/internal/backend"
	"github.com/swapline/swapline/internal/state"
)

// OpenFeed starts a stream of every event from a revision on, for a replica that
// is behind. That replica checks its watchers against its own old file, so the
// stream ends as soon as guard finds that permissions have changed since.
func (h *Hub) OpenFeed(from int64, guard func(backend.Reader) error, sink Sink) *Stream {
	s := h.Open(state.Server, sink)
	h.inbox.post(func() { s.guard = guard })
	s.Handle(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{
		RangeEnd: []byte{0}, StartRevision: from, PrevKv: true,
	}}})
	return s
}

// Listening reports whether there are any streams.
func (h *Hub) Listening() bool { return h.listening.Load() }

// Head returns the revision that current watchers have reached.
func (h *Hub) Head() (head int64) {
	h.await(func() { head = h.head })
	return head
}

// Feed delivers whole revisions, with previous values, that the file does not have yet.
func (h *Hub) Feed(events []*mvccpb.Event) {
	h.await(func() {
		if len(events) == 0 || events[0].Kv.ModRevision > h.head+1 {
			return
		}
		d := delivery{hub: h, to: &h.watchers}
		for _, event := range events {
			if event.Kv.ModRevision > h.head && d.wanted(event.Kv.Key) {
				d.offer(state.Event{Event: event})
			}
		}
		h.head = max(h.head, events[len(events)-1].Kv.ModRevision)
		d.finish()
	})
}

func (h *Hub) await(task func()) {
	done := make(chan struct{})
	if h.inbox.post(func() { task(); close(done) }) {
		<-done
	}
}

// parkBeyond sets aside the watchers that are behind the feed but ahead of the file.
func (h *Hub) parkBeyond(revision int64) {
	for w := range h.runnable {
		if w.next > revision {
			delete(h.runnable, w)
			h.parked[w.stream] = struct{}{}
		}
	}
}

func (h *Hub) unpark() {
	for s := range h.parked {
		h.resume(s)
	}
	clear(h.parked)
}

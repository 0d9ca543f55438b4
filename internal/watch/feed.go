package watch

import (
	"cmp"
	"context"
	"errors"
	"math"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/backend"
	"github.com/swapline/swapline/internal/state"
)

// While its file is behind, a hub can be fed excerpts of a peer's history. Its
// head then runs ahead of the file, and a cursor between the two is parked
// until an excerpt or the file reaches it. Streams notice nothing.

// excerptBytes crosses even a slow link that is busy with the file in good time.
const excerptBytes = 512 << 10

// A Want says which excerpt a hub needs.
type Want struct {
	From   int64
	PrevKV bool
	// AuthRevision names the permissions that the hub's watchers were checked
	// against. A peer with others refuses, or a revoked watcher would hear on.
	AuthRevision uint64
}

// ErrOtherPermissions is that refusal.
var ErrOtherPermissions = errors.New("permissions have changed since the watchers were checked")

// Excerpt answers a Want with whole revisions. The header says through which,
// Fragment that there are more, and CompactRevision that From is gone.
func Excerpt(r backend.Reader, want Want) (*pb.WatchResponse, error) {
	if now := authRevision(r); now != want.AuthRevision || now == unknownAuth {
		return nil, ErrOtherPermissions
	}
	mark := r.Mark()
	excerpt := newResponse(noWatchID, mark.Revision)
	if want.From > mark.Revision {
		return excerpt, nil
	}
	if want.From < mark.Floor {
		excerpt.CompactRevision = mark.Floor
		return excerpt, nil
	}
	var size int
	var failed error
	end, err := readRevisions(r, want.From, min(want.From+passEvents, mark.Revision+1), passEvents,
		func() bool { return size >= excerptBytes || failed != nil },
		func(event state.Event) {
			whole := event.Clone().Event
			if want.PrevKV && failed == nil {
				whole.PrevKv, failed = state.Previous(r, event)
			}
			size += len(event.Kv.Key) + len(event.Kv.Value) + len(whole.PrevKv.GetValue())
			excerpt.Events = append(excerpt.Events, whole)
		})
	excerpt.Header.Revision, excerpt.Fragment = end-1, end <= mark.Revision
	return excerpt, cmp.Or(err, failed)
}

// A meal is what one call of feed achieved.
type meal struct {
	head int64
	news bool // the peer had events
	more bool // and has more already
}

// feed fetches and delivers what follows the head, and then what the earliest
// parked watcher needs. If the peer has compacted that, the watchers below its
// floor are cancelled unless spare says otherwise, and hold up nobody either way.
func (h *Hub) feed(fetch func(Want) (*pb.WatchResponse, error), spare func(revision int64) bool) (m meal, err error) {
	course := func(choose func() (int64, bool)) (want Want, floor int64) {
		var wanted bool
		h.await(func() {
			want.From, wanted = choose()
			want.PrevKV, want.AuthRevision = h.wantPrevKV > 0, h.checkedAuth
		})
		if !wanted {
			return want, 0
		}
		var excerpt *pb.WatchResponse
		if excerpt, err = fetch(want); err != nil {
			return want, 0
		}
		m.news = m.news || len(excerpt.Events) > 0
		m.more = m.more || excerpt.Fragment
		h.await(func() { h.take(want, excerpt); m.head = h.head })
		return want, excerpt.CompactRevision
	}
	if course(h.wantNext); err != nil {
		return m, err
	}
	if want, floor := course(h.wantParked(0)); floor != 0 {
		if !spare(want.From) {
			h.await(func() { h.unpark(); h.cancelCompacted(want.From, floor) })
		}
		course(h.wantParked(floor))
	}
	return m, err
}

// await runs a task on the hub's goroutine, unless the hub has stopped.
func (h *Hub) await(task func()) {
	done := make(chan struct{})
	if h.inbox.post(func() { task(); close(done) }) {
		<-done
	}
}

// wantNext skips what no current watcher needs. With none, it learns only how far the peer has got.
func (h *Hub) wantNext() (from int64, ok bool) {
	if len(h.streams) == 0 {
		h.recheckPermissions() // the hub has not been following them
	}
	from = math.MaxInt64
	for w := range h.all {
		if !w.behind {
			from = min(from, w.next)
		}
		if from <= h.head {
			return h.head + 1, true
		}
	}
	return from, true
}

// wantParked chooses the earliest parked cursor from least on.
func (h *Hub) wantParked(least int64) func() (int64, bool) {
	return func() (from int64, ok bool) {
		from = math.MaxInt64
		for w := range h.parked {
			if w.next >= least {
				from, ok = min(from, w.next), true
			}
		}
		return from, ok
	}
}

func (h *Hub) take(want Want, excerpt *pb.WatchResponse) {
	through := excerpt.Header.GetRevision()
	switch {
	case want.From > through:
		h.skipTo(through)
	case excerpt.CompactRevision != 0:
		h.skipTo(excerpt.CompactRevision - 1)
	case !want.PrevKV && h.wantPrevKV > 0: // such a watcher came meanwhile, so ask again
	default:
		events := make([]state.Event, len(excerpt.Events))
		for i, event := range excerpt.Events {
			events[i] = state.Event{Event: event}
		}
		if want.From <= h.head {
			h.unpark()
		}
		h.skipTo(want.From - 1)
		h.deliver(nil, events, through)
		h.pass(nil, want.From, through+1, func(d *delivery) int64 {
			d.offerAll(events, want.From)
			return through + 1
		})
		h.metrics.fed.Add(float64(len(events)))
	}
}

// parkBeyond sets aside the watchers whose next revision is not in the file yet.
func (h *Hub) parkBeyond(revision int64) {
	for w := range h.runnable {
		if w.next > revision {
			delete(h.runnable, w)
			h.parked[w] = struct{}{}
		}
	}
}

func (h *Hub) unpark() {
	for w := range h.parked {
		h.runnable[w] = struct{}{}
	}
	clear(h.parked)
}

const unknownAuth = math.MaxUint64

// authRevision changes with every user, role and permission, and is zero while authentication is off.
func authRevision(r backend.Reader) uint64 {
	reply, err := state.Query(context.Background(), r, state.Server, &pb.AuthStatusRequest{})
	if err != nil {
		return unknownAuth
	}
	if auth := reply.(*pb.AuthStatusResponse); auth.Enabled {
		return auth.AuthRevision
	}
	return 0
}

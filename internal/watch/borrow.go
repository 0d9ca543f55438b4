package watch

import (
	"cmp"
	"context"
	"errors"
	"math"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

// While its file is behind, a hub can borrow excerpts of a peer's history. Its
// head then runs ahead of the file, and a cursor between the two is parked
// until an excerpt or the file reaches it. Streams notice nothing.

const (
	// excerptBytes crosses even a slow link that is busy with the file in good time.
	excerptBytes = 512 << 10
	// excerptsAhead are fetched one after another without waiting for the hub,
	// which takes as long to deliver one as a peer does to send it.
	excerptsAhead = 8
)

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

// Excerpt answers a Want with whole revisions, as an encoded WatchResponse. Its header
// says through which, Fragment that there are more, and CompactRevision that From is gone.
func Excerpt(r backend.Reader, want Want) ([]byte, error) {
	if now := authRevision(r); now != want.AuthRevision || now == unknownAuth {
		return nil, ErrOtherPermissions
	}
	mark := r.Mark()
	excerpt := newResponse(noWatchID, mark.Revision)
	if want.From > mark.Revision {
		return proto.Marshal(excerpt)
	}
	if want.From < mark.Floor {
		excerpt.CompactRevision = mark.Floor
		return proto.Marshal(excerpt)
	}
	const usualEventBytes = 2 << 10 // a guess, which spares a long excerpt most of its regrowth
	end := min(want.From+passEvents, mark.Revision+1)
	events := make([]byte, 0, min(end-want.From, excerptBytes/usualEventBytes+16)*usualEventBytes)
	e := encoder{reader: r}
	end, err := readRevisions(r, want.From, end, passEvents,
		func() bool { return len(events) >= excerptBytes || e.err != nil },
		func(event state.Event) { events = e.append(events, event, want.PrevKV) })
	if err = cmp.Or(err, e.err); err != nil {
		return nil, err
	}
	excerpt.Header.Revision, excerpt.Fragment = end-1, end <= mark.Revision
	return proto.MarshalOptions{}.MarshalAppend(events, excerpt)
}

// A loan is one round of borrowing.
type loan struct {
	hub   *Hub
	fetch func(Want) ([]byte, error)
	err   error

	head int64 // the hub's, afterwards
	news bool  // the peer had events
	more bool  // and has more already
}

// A reprieve reports whether a revision that a peer has compacted is still worth waiting for from the log.
type reprieve func(revision int64) bool

// borrow fetches and delivers what follows the head, and then what the earliest
// parked watcher needs. If the peer has compacted either, the watchers below its
// floor are cancelled, unless they have a reprieve.
func (h *Hub) borrow(fetch func(Want) ([]byte, error), forHead, forParked reprieve) (loan, error) {
	l := loan{hub: h, fetch: fetch}
	// Watchers that wait stay current, so the applier's batches reach them even if the log compacts those too.
	if from, floor := l.serve(h.wantNext, excerptsAhead); floor != 0 && !forHead(from) {
		h.await(func() { h.skipTo(floor - 1); h.cancelCompacted(from, floor) })
	}
	if from, floor := l.serve(h.wantParked(0), 1); floor != 0 {
		if !forParked(from) {
			h.await(func() { h.cancelCompacted(from, floor) })
		}
		l.serve(h.wantParked(floor), 1)
	}
	h.await(func() { l.head = h.head })
	return l, l.err
}

// serve gives the hub up to so many consecutive excerpts, from where choose says.
// If the peer has compacted one, it returns where that was to start, and the peer's floor.
func (l *loan) serve(choose func() (int64, bool), excerpts int) (from, floor int64) {
	h := l.hub
	var next Want
	var wanted bool
	h.await(func() {
		next.From, wanted = choose()
		next.PrevKV, next.AuthRevision = h.wantPrevKV > 0, h.checkedAuth
	})
	for ; wanted && l.err == nil && excerpts > 0; excerpts-- {
		want, excerpt := next, &pb.WatchResponse{}
		encoded, err := l.fetch(want)
		if l.err = cmp.Or(err, proto.Unmarshal(encoded, excerpt)); l.err != nil {
			break
		}
		h.inbox.post(func() { h.take(want, excerpt) })
		l.news = l.news || len(excerpt.Events) > 0
		wanted, next.From = excerpt.Fragment, excerpt.Header.GetRevision()+1
		from, floor = want.From, excerpt.CompactRevision
	}
	l.more = l.more || wanted
	return from, floor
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
	if int(h.behind.Load()) == h.watchers.size {
		return from, true
	}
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
		view := h.opts.Pin()
		defer view.Release()
		return h.late.lowest(max(least, view.Mark().Revision+1), math.MaxInt64)
	}
}

func (h *Hub) take(want Want, excerpt *pb.WatchResponse) {
	through := excerpt.Header.GetRevision()
	switch {
	case want.From > through:
		h.skipTo(through)
	case excerpt.CompactRevision != 0: // borrow decides
	case !want.PrevKV && h.wantPrevKV > 0: // such a watcher came meanwhile, so ask again
	default:
		events := make([]state.Event, len(excerpt.Events))
		for i, event := range excerpt.Events {
			events[i] = state.Event{Event: event}
		}
		h.skipTo(want.From - 1)
		h.deliver(nil, events, through)
		h.pass(nil, want.From, through+1, func(d *delivery) int64 {
			d.offerAll(events, want.From)
			return through + 1
		})
		h.metrics.borrowed.Add(float64(len(events)))
	}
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

package watch

import (
	"errors"
	"math"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/state"
)

// While its file is behind, a hub can borrow excerpts of a peer's history. Its
// head then runs ahead of the file, and a cursor between the two is parked
// until an excerpt or the file reaches it. Streams notice nothing.

const (
	// excerptsAhead may be waiting for the hub before the lender has to.
	excerptsAhead = 4
	// headTurn is the longest that excerpts for parked watchers keep current ones waiting.
	headTurn = 50 * time.Millisecond
)

// A loan is one round of borrowing.
type loan struct {
	hub  *Hub
	from source
	err  error

	head int64 // the hub's, afterwards
	news bool  // the peer had events
	more bool  // and has more already
}

// A reprieve reports whether a revision that a peer has compacted is still worth waiting for from the log.
type reprieve func(revision int64) bool

// borrow fetches and delivers what follows the head, and then what the earliest
// parked watcher needs. If the peer has compacted either, the watchers below its
// floor are cancelled, unless they have a reprieve.
func (h *Hub) borrow(from source, forHead, forParked reprieve) (loan, error) {
	l := loan{hub: h, from: from}
	var headServed time.Time
	serveHead := func() {
		if time.Since(headServed) < headTurn {
			return
		}
		// Watchers that wait stay current, so the applier's batches reach them even if the log compacts those too.
		if from, floor := l.serve(h.wantNext, func() {}); floor != 0 && !forHead(from) {
			h.await(func() { h.skipTo(floor - 1); h.cancelCompacted(from, floor) })
		}
		headServed = time.Now()
	}
	serveHead()
	if from, floor := l.serve(h.wantParked(0), serveHead); floor != 0 {
		if !forParked(from) {
			h.await(func() { h.cancelCompacted(from, floor) })
		}
		l.serve(h.wantParked(floor), serveHead)
	}
	h.await(func() { l.head = h.head })
	return l, l.err
}

// serve gives the hub consecutive excerpts from where choose says, and calls between after each but the last.
// If the peer has compacted one, it returns where that was to start, and the peer's floor.
func (l *loan) serve(choose func() (int64, bool), between func()) (from, floor int64) {
	if l.err != nil {
		return 0, 0
	}
	h := l.hub
	var asked request
	var wanted bool
	h.await(func() {
		if asked.Want.From, wanted = choose(); wanted {
			h.promised = append(h.promised, asked.Want.From)
			asked.Want.PrevKV, asked.Want.AuthRevision, asked.Claims = h.wantPrevKV > 0, h.checked.AuthRevision, h.claims()
		}
	})
	if !wanted {
		return 0, 0
	}
	defer h.inbox.post(func() { h.promised = h.promised[:len(h.promised)-1] })
	next, waiting := asked.Want, make(chan struct{}, excerptsAhead)
	var useless atomic.Bool
	rule := func(r ruling) { h.inbox.post(func() { h.accept(asked.Claims, r) }) }
	err := l.from(asked, rule, func(excerpt *pb.WatchResponse) bool {
		want := next
		waiting <- struct{}{}
		running := h.inbox.post(func() {
			if <-waiting; !h.take(want, excerpt) {
				useless.Store(true)
			}
		})
		l.news = l.news || len(excerpt.Events) > 0
		wanted, next.From = excerpt.Fragment, excerpt.Header.GetRevision()+1
		if from, floor = want.From, excerpt.CompactRevision; wanted {
			between()
		}
		return running && !useless.Load() && l.err == nil
	})
	if l.more = l.more || wanted; l.err == nil && !errors.Is(err, errStopped) {
		l.err = err
	}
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

// take reports false if the rest of the same request would be of no use.
func (h *Hub) take(want Want, excerpt *pb.WatchResponse) bool {
	through := excerpt.Header.GetRevision()
	switch {
	case want.From > through:
		h.skipTo(through)
	case excerpt.CompactRevision != 0: // borrow decides
	case !want.PrevKV && h.wantPrevKV > 0: // such a watcher came meanwhile, so ask again
		return false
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
	return true
}

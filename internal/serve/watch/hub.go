// Package watch serves etcd's Watch streams.
//
// A watcher must get each event once and in order, though its client may be slow and its replica may swap files.
// A queue for each watcher would grow without limit, and would miss the entries that a swap skips. So a watcher is only
// a cursor over the revisions. One that is current, or at the head, hears of events as the applier publishes them.
// One that is behind reads the same events from the file's history. While the file itself is behind, they are fetched
// from a peer, which the code calls borrowing: see [Hub.Tend]. README.md has the parts.
//
// Invariants:
//
//  1. One goroutine, the hub's, owns every cursor. An idle stream has no goroutine here.
//  2. A cursor moves only past events that are in its stream's outbox, a whole
//     revision at a time, so there is no gap and no repeat. A cursor whose next
//     revision has been compacted ends as compacted.
//  3. Events, progress and cancellations share the outbox, so none overtakes another.
//     While a watcher lasts, no header claims a revision whose events are yet to come.
//  4. The head never passes a change of permissions before every watcher that
//     it concerns has been checked against it, or is held until it has: see doubt.go.
//  5. The applier never waits for the hub, nor the hub for a client.
package watch

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/cores"
	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/auth"
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/wait"
)

// While requests are waiting, history gets one pass in so many turns. A crowd that is still arriving would have it read again and again.
const turnsPerPass = 8

// Clients take this as they do ErrResume.
var errUnreadable = status.Error(codes.Unavailable, "swapline: this replica cannot read its history")

// Options connects a Hub to its replica.
type Options struct {
	Pin func() *backend.View
	// Held, unless it is nil, has the only keys whose events are in the file. [Hub.ServeOutside] must then run.
	Held schema.SpanSet
	// Ready is false while nothing may be served from the file. Streams are refused meanwhile, unless a peer lends their events.
	Ready func() bool
	// Revision is the newest that the replica holds or has shown. A watch "from now" starts after it.
	Revision func() int64
	// Index is the same for the log. It covers every answer that MayRead has given.
	Index func() uint64
	// MayRead judges a new watcher by the replica's present, which the file may lack.
	// If fresh is set, it first brings the present up to date.
	// It waits until it can decide, or ctx ends.
	MayRead func(ctx context.Context, c state.Credential, key, end []byte, fresh bool) error
	// LostRevision, unless it is zero, is the last of a history that this replica has served and the cluster has not gone on from.
	LostRevision int64
	// ProgressInterval spaces periodic progress; zero means DefaultProgressInterval.
	ProgressInterval time.Duration
	// OnlyAskedProgress spares idle watchers the progress of idle.go, unless they have asked for progress.
	OnlyAskedProgress bool
	Memory            *memory.Pool
	Logger            *slog.Logger
	Metrics           prometheus.Registerer
}

// A Hub holds all the watchers of one replica.
type Hub struct {
	opts        Options
	inbox       *inbox
	metrics     metrics
	firstStream wait.Signal  // wakes Tend
	listening   atomic.Bool  // there are streams, so the applier's batches matter
	borrowing   atomic.Bool  // a peer has been supplying the events
	makingUp    atomic.Bool  // and is sending a backlog of them
	behind      atomic.Int64 // watchers
	seenFloor   atomic.Int64 // the highest, here or at a lender
	ledger      ledger
	tails       tails
	senders     senders
	watcherPool *memory.Pool

	// Lender serves peers from the file.
	Lender Lender

	// unresolvedAt is when a referral last failed. It is owned by the goroutine that borrows.
	unresolvedAt time.Time

	// Owned by Run.
	current  *cohort // the watchers that are not behind
	streams  map[*Stream]struct{}
	watchers int
	holders  holders
	late     cohorts // the watchers that are behind, and not known to lack room
	outside  outsiders
	shelf    shelf
	recent   recentEvents
	fetches  []*fetch
	watched  watchedKeys
	visited  int64 // where the last pass ended of those that go round the cohorts
	passes   int
	sweep    sweep
	pacer    pacer
	// lentPause is the pause that the last delivery of borrowed events called for.
	lentPause time.Duration
	idle      idleRounds

	dependents dependents
	checked    checkpoint // every stream that is not doubted has been checked against it
	doubted    map[*Stream]struct{}
	unsettled  bool // the file could decide on more of those at once
	wantPrevKV int  // watchers
}

// NewHub returns a Hub that serves nothing until Run is called.
func NewHub(opts Options) *Hub {
	h := &Hub{
		opts:        opts,
		Lender:      Lender{pin: opts.Pin, ready: opts.Ready, turns: newTurns()},
		inbox:       newInbox(),
		firstStream: wait.NewSignal(),
		current:     &cohort{next: 1},
		streams:     map[*Stream]struct{}{},
		doubted:     map[*Stream]struct{}{},
		dependents:  dependents{},
		holders:     holders{},
		outside:     outsiders{pauses: map[*Stream]*pause{}, reached: wait.NewSignal()},
		watcherPool: memory.NewPool(memory.Budget(allWatcherBytes)),
	}
	h.ledger.account = opts.Memory.NewAccount()
	h.shelf.init(opts.Memory, func() bool { return h.wantPrevKV > 0 }, h.inbox.wake.Raise)
	h.senders.init()
	h.pacer.init(h.inbox.wake.Raise)
	h.tails.init(opts.Pin, opts.Memory)
	h.metrics = newMetrics(opts.Metrics, &h.ledger.bytes, &h.behind)
	return h
}

// Publish takes the effects of the view that the applier has just published.
// It never blocks, and the caller may reuse fx's slices.
func (h *Hub) Publish(view *backend.View, fx state.Effects) {
	h.noteFloor(view.Mark().Floor)
	if fx.EventsOmitted {
		h.Lender.changes.restart(h.opts.Pin)
		h.inbox.put(func(w *work) { w.add(batch{view: view, omitted: true}) })
		return
	}
	if fx.AuthChanged {
		h.Lender.changes.note(authRevision(view), fx.Recheck)
	}
	if !h.listening.Load() || len(fx.Events) == 0 && !fx.AuthChanged && fx.EventsFrom == 0 {
		return
	}
	published := batch{view: view, events: slices.Clone(fx.Events), authChanged: fx.AuthChanged, recheck: slices.Clone(fx.Recheck)}
	if published.from = fx.EventsFrom; published.from == 0 && len(fx.Events) > 0 {
		published.from = fx.Events[0].Kv.ModRevision
	}
	h.inbox.put(func(w *work) { w.add(published) })
}

// Swapped tells the hub that the applier has installed another file.
func (h *Hub) Swapped() {
	h.Lender.changes.restart(h.opts.Pin)
	h.inbox.put((*work).jump)
}

// Run serves watchers until ctx ends, then ends every stream.
func (h *Hub) Run(ctx context.Context) {
	progress := time.NewTicker(cmp.Or(h.opts.ProgressInterval, DefaultProgressInterval))
	defer progress.Stop()
	h.Lender.changes.restart(h.opts.Pin)
	turn, busyTurns := cores.Turn{Rank: cores.Deferrable}, 0
	for {
		select {
		case <-ctx.Done():
			h.stop(context.Cause(ctx))
			return
		case <-progress.C:
			h.reportProgress()
		case <-h.inbox.wake:
			if h.do(h.inbox.take(), taskTurn) {
				busyTurns = 0
			} else if busyTurns++; busyTurns%turnsPerPass != 0 {
				continue
			}
			held := h.pacer.holds()
			replaying := !held && h.catchUp()
			borrowed := !held && h.advanceFromShelf() // also for the watchers that have just caught up
			h.behind.Store(int64(h.countBehind()))
			if h.countBehind() == 0 {
				h.recent.forget()
			}
			if h.tidyShelf(); h.current.tidy() || borrowed || replaying || h.unsettled {
				h.inbox.wake.Raise()
				turn.Stride()
			}
		}
	}
}

// do leaves for later the tasks that it has not begun within a time, and reports whether it did all.
func (h *Hub) do(w work, limit time.Duration) (done bool) {
	if w.jumped {
		h.jump()
	}
	h.advance(w.batches)
	for _, b := range w.batches {
		b.view.Release()
	}
	if w.jumped || len(w.batches) > 0 || h.unsettled {
		h.settleDoubts()
		h.outside.reached.Raise()
	}
	began := time.Now()
	for i, task := range w.tasks {
		if task(); i+1 < len(w.tasks) && time.Since(began) > limit {
			h.inbox.putBack(w.tasks[i+1:])
			return false
		}
	}
	return true
}

// head is the revision up to which the current watchers have had everything.
func (h *Hub) head() int64 { return h.current.next - 1 }

func (h *Hub) countBehind() int { return h.watchers - len(h.current.members) - h.outside.count }

func (h *Hub) stop(cause error) {
	h.inbox.close()
	h.do(h.inbox.take(), math.MaxInt64)
	if errors.Is(cause, epoch.ErrForked) {
		h.disownAll()
	}
	for s := range h.streams {
		h.evict(s, rpctypes.ErrGRPCStopped)
		s.out.wait()
	}
	h.idle.end()
	h.tails.pins.Close()
	h.shelf.clear()
	h.Lender.close()
}

// advance takes the applier's batches. They make one delivery, so a hub that is late sends fewer responses.
func (h *Hub) advance(batches []batch) {
	if len(batches) == 0 {
		return
	}
	d, next := delivery{hub: h, cohort: h.current}, h.current.next
	for _, b := range batches {
		if b.authChanged {
			d.handOut(next)
			h.recheckAfter(b)
		}
		switch revision := b.view.Mark().Revision; {
		case b.omitted:
			d.finish(next)
			h.readOmitted(b.view)
			d, next = delivery{hub: h, cohort: h.current}, h.current.next
		case revision < next:
		case b.from != 0 && b.from <= next:
			d.reader = b.view
			d.offerAll(b.events, next)
			h.recent.add(b)
			next = revision + 1
		default:
			d.finish(next)
			h.jump()
			d, next = delivery{hub: h, cohort: h.current}, h.current.next
		}
	}
	d.finish(next)
	if pause := d.pause(); pause >= leastPause {
		h.inbox.hold(pause)
	}
}

// readOmitted moves the head to a view whose events were not published. The current watchers
// read them from it at once, since a later view may have them compacted.
func (h *Hub) readOmitted(view *backend.View) {
	from, mark := h.current.next, view.Mark()
	h.recheckPermissions()
	for h.skipTo(mark.Revision); mark.Floor <= from && from <= mark.Revision; {
		if _, some := h.late.lowest(from, from+1); !some {
			return
		}
		from = h.passOverFile(view, from)
	}
}

// jump moves the head to the newest view.
func (h *Hub) jump() {
	view := h.opts.Pin()
	defer view.Release()
	h.recent.forget() // the file may be another
	h.recheckPermissions()
	h.skipTo(view.Mark().Revision)
}

// skipTo moves the head without events, and leaves the watchers to catch up.
func (h *Hub) skipTo(revision int64) {
	if revision <= h.head() {
		return
	}
	left := h.current
	h.current = &cohort{next: revision + 1}
	for _, w := range slices.Backward(left.members) {
		if w.next > left.next {
			left.remove(w)
			h.place(w)
		}
	}
	if len(left.members) > 0 {
		h.late.put(left)
	}
}

// all yields every watcher. The caller may remove watchers and streams meanwhile.
func (h *Hub) all(yield func(*watcher) bool) {
	for s := range h.streams {
		for _, w := range s.watchers {
			if !yield(w) {
				return
			}
		}
	}
}

func (h *Hub) admit(s *Stream) {
	if !h.Ready() {
		// Not at once, or clients with no other endpoint would retry in a tight loop.
		s.endAfter(refusalPause, ErrResume)
		return
	}
	if !h.listening.Swap(true) {
		h.jump()
		h.firstStream.Raise()
	}
	h.streams[s] = struct{}{}
	h.metrics.streams.Set(float64(len(h.streams)))
}

func (h *Hub) evict(s *Stream, reason error) {
	s.out.end(reason)
	h.dismiss(s)
}

func (h *Hub) dismiss(s *Stream) {
	for _, w := range s.watchers {
		h.remove(w)
	}
	delete(h.streams, s)
	delete(h.doubted, s)
	h.dependents.set(s, auth.Summary{})
	h.listening.Store(len(h.streams) > 0)
	h.metrics.streams.Set(float64(len(h.streams)))
}

func (h *Hub) add(w *watcher) {
	h.dropLacking(w)
	w.stream.watchers[w.id] = w
	w.stream.watching.Store(true)
	w.stream.account.Add(w.bytes())
	h.watchers++
	h.holders.count(w, 1)
	h.metrics.watchers.Inc()
	if w.prevKV {
		h.wantPrevKV++
	}
	if w.outside {
		h.outside.count++
	}
	h.sweep.undercut = h.sweep.undercut || !w.outside && w.next < h.sweep.at
	if w.stream.creates++; w.stream.doubted() {
		h.stall(w, w.next)
	} else {
		h.place(w)
	}
}

func (h *Hub) remove(w *watcher) {
	if h.cohortsOf(w).remove(w); w.outside {
		h.outside.count, h.outside.spans = h.outside.count-1, nil
	}
	delete(w.stream.stalled, w)
	if delete(w.stream.watchers, w.id); len(w.stream.watchers) == 0 {
		delete(h.doubted, w.stream)
		w.stream.watching.Store(false)
	}
	h.watchers--
	h.holders.count(w, -1)
	w.stream.account.Add(-w.bytes())
	h.metrics.watchers.Dec()
	if w.prevKV {
		h.wantPrevKV--
	}
}

package watch

import (
	"errors"
	"math"
	"time"

	"github.com/swapline/swapline/internal/wait"
)

// While its file is behind, a hub can borrow excerpts of a peer's history. Its
// head then runs ahead of the file, and a cursor between the two is parked
// until an excerpt or the file reaches it. Streams notice nothing.
//
// Excerpts go on the shelf, and are fetched only as fast as watchers use them.

// A loan is one round of borrowing.
type loan struct {
	hub  *Hub
	from source
	// passHuge is [Hub.borrowHuge].
	passHuge func(revision int64) error
	err      error

	head  int64         // the hub's, afterwards
	pause time.Duration // before the next loan
	news  bool          // the peer had later revisions
	more  bool          // and has more already
}

// A reprieve reports whether a revision that a peer has compacted is still worth waiting for from the log.
type reprieve func(revision int64) bool

// An outcome says how a request ended.
type outcome struct {
	next  int64 // the first revision that it did not bring
	floor int64 // the peer's, if it has compacted that
	more  bool  // the peer has that revision
	huge  bool  // but it is too large for an excerpt
}

// borrow fetches what follows the head, and then what the parked watchers need,
// the earliest first. If the peer has compacted either, the watchers below its
// floor are cancelled, unless they have a reprieve.
func (h *Hub) borrow(from source, passHuge func(revision int64) error, forHead, forParked reprieve) (loan, error) {
	l := loan{hub: h, from: from, passHuge: passHuge}
	var headServed time.Time
	serveHead := func() {
		if time.Since(headServed) < headTurn {
			return
		}
		// Watchers that wait stay current, so the applier's batches reach them even if the log compacts those too.
		if o := l.serve(h.wantNext, func() {}); o.floor != 0 && !forHead(o.next) {
			h.await(func() { h.skipTo(o.floor - 1); h.cancelCompacted(o.next, o.floor) })
		}
		headServed = time.Now()
	}
	serveHead()
	o := l.serve(h.wantParked(0), serveHead)
	if o.floor != 0 {
		if !forParked(o.next) {
			h.await(func() { h.cancelCompacted(o.next, o.floor) })
		}
		o = l.serve(h.wantParked(o.floor), serveHead)
	}
	for o.more {
		o = l.serve(h.wantParked(o.next+1), serveHead)
	}
	h.await(func() { l.head, l.pause = h.head(), max(h.lentPause, borrowPause) })
	return l, l.err
}

// serve puts consecutive excerpts on the shelf, from where choose says, and calls between now and then.
func (l *loan) serve(choose func() (int64, bool), between func()) (o outcome) {
	if l.err != nil {
		return o
	}
	h := l.hub
	var asked request
	var f *fetch
	h.await(func() {
		if from, wanted := choose(); wanted {
			f = h.beginFetch(from)
			asked.Want.From, asked.Want.Within = from, f.within
			h.describeWatchers(&asked)
		}
	})
	if f == nil {
		return o
	}
	defer h.inbox.post(func() { h.endFetch(f) })
	if f.within == nil {
		asked.Want.Within = h.opts.Held
	}
	if asked.Want.PrevKV && h.opts.Ready() && time.Since(h.unresolvedAt) >= referralRest {
		asked.file = h.opts.Pin()
		defer asked.file.Release()
		asked.Want.Holds = asked.file.Mark().Revision
	}
	start, ahead := asked.Want.From, readAhead{hub: h, began: time.Now(), between: between, moved: wait.NewSignal()}
	rule := func(r ruling) {
		claims := asked.Claims
		h.inbox.post(func() { h.accept(claims, r) })
		h.noteFloor(r.Floor)
	}
	var refusal error
	take := func(x *excerpt) bool {
		o = outcome{next: x.from, floor: x.floor, huge: x.huge}
		if x.floor != 0 || x.huge {
			return false
		}
		if x.isLarge() && !h.shelf.hasRoom() {
			refusal = errHugeRevision
			return false
		}
		l.news, o = l.news || x.from <= x.through, outcome{next: x.through + 1, more: x.more}
		ahead.count(x)
		return h.inbox.post(func() { h.shelve(x, f) }) && o.more && ahead.awaitRoom(start, o.next) &&
			l.err == nil && !f.spoiled.Load()
	}
	err := l.from(asked, rule, take)
	if errors.Is(err, errUnresolved) {
		// The fetch lasts meanwhile, or a swap would have its watchers end as compacted.
		h.opts.Logger.Debug("asking peers for previous values too", "reason", err)
		h.unresolvedAt = time.Now()
		asked.Want.From, asked.Want.Holds, asked.again = max(start, o.next), 0, true
		h.await(func() { h.describeWatchers(&asked) })
		err = l.from(asked, rule, take)
	}
	if errors.Is(err, errStopped) {
		err = nil
	}
	if err == nil && o.huge {
		err = l.passHuge(o.next)
		l.news, o = true, outcome{next: o.next, more: err == nil}
	}
	l.more, l.err = l.more || o.more, errors.Join(l.err, refusal, err)
	return o
}

// describeWatchers runs on the hub's goroutine.
func (h *Hub) describeWatchers(asked *request) {
	asked.Want.PrevKV, asked.Want.AuthRevision, asked.Claims = h.wantPrevKV > 0, h.checked.AuthRevision, h.claims()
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
	if !h.hasCurrent() {
		return from, true
	}
	for _, w := range h.current.members {
		if from = min(from, w.cursor()); from == h.current.next {
			break
		}
	}
	return from, h.shelf.at(h.current.next) == nil
}

func (h *Hub) hasCurrent() bool { return len(h.current.members) > 0 }

// wantParked chooses the earliest cursor from least on that neither the file nor the shelf can serve.
func (h *Hub) wantParked(least int64) func() (int64, bool) {
	return func() (from int64, ok bool) {
		view := h.opts.Pin()
		defer view.Release()
		for from = max(least, view.Mark().Revision+1); ; {
			if from, ok = h.late.lowest(from, math.MaxInt64); !ok {
				return 0, false
			}
			x := h.shelf.at(from)
			if x == nil {
				return from, true
			}
			from = x.through + 1
		}
	}
}

// shelve takes an excerpt. The first of a request says that no current watcher needs what comes before it.
func (h *Hub) shelve(x *excerpt, f *fetch) {
	if x.from == f.from {
		h.skipTo(min(x.from-1, x.through))
	}
	h.metrics.borrowed.Add(float64(len(x.events)))
	switch x.within = f.within; {
	case x.from > x.through:
	case x.through >= f.lacksFrom:
		f.spoiled.Store(true)
		x.reach(false)
	default:
		h.shelf.put(x)
	}
	if !x.more { // else others may be about to join it
		h.advanceFromShelf()
	}
}

// advanceFromShelf moves the head over excerpts that follow it, unless no watcher would take them. It reports whether there were any.
func (h *Hub) advanceFromShelf() bool {
	if h.shelf.at(h.current.next) == nil || !h.hasCurrent() {
		return false
	}
	d := delivery{hub: h, cohort: h.current, paced: true}
	d.finish(d.offerShelf(h.current.next, math.MaxInt64, neverEnough))
	h.lentPause = d.pause()
	return true
}

// offerShelf is offerExcerpt for consecutive excerpts that end by last, until they are as large as a pass or have much for one group.
func (d *delivery) offerShelf(from, last int64, enough func(revision int64) bool) (end int64) {
	end = from
	for x, bytes := d.hub.shelf.at(end), 0; x != nil && x.through <= last; x = d.hub.shelf.at(end) {
		end, bytes = d.offerExcerpt(x, end, enough), bytes+x.frame().size
		if end <= x.through || bytes >= passBytes || d.bulky || d.full() {
			break
		}
	}
	return end
}

func neverEnough(int64) bool { return false }

func (h *Hub) tidyShelf() {
	h.shelf.tidy(func(x *excerpt) bool { return h.countBehind() == 0 && (x.through <= h.head() || h.watchers == 0) })
}

package watch

// A partial file has no events for a watcher that reaches outside its prefixes. Such watchers have cohorts of their
// own, which are served only from excerpts that the upstream has filtered for them (lendoutside.go).
// None passes the head, so their permissions are checked as any other's are.

import (
	"context"
	"errors"
	"slices"

	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/wait"
)

// An AskOutside has the upstream call [Lender.LendOutside].
type AskOutside func(ctx context.Context, request []byte) (reply []byte, err error)

// outsiders are those watchers. The hub's goroutine owns them.
type outsiders struct {
	count int
	// arriving join the cohorts with the next request, since the one under way may leave out their keys.
	arriving cohort
	cohorts  cohorts
	// spans has at least the keys that the cohorts watch, and prevKV is set if any may want previous values.
	// Both must be found again if spans is nil.
	spans  schema.SpanSet
	prevKV bool
	// sweeping is set if the last request was for another cohort than the hindmost. The next such looks from sweep on.
	sweeping bool
	sweep    int64
	// parties has the watchers that are served apart from the cohorts.
	parties parties
	large   largeExcerpts
	// requests counts those that have been made. fetching is set while the last is under way, unless it waits for events.
	requests int
	fetching bool
	// pauses has the streams that wait to be told their progress: see progress.go.
	pauses map[*Stream]*pause

	// interrupt, unless it is nil, ends the wait for events. reached is raised when the head may have moved.
	interrupt func()
	reached   wait.Signal
}

func (o *outsiders) hurry() {
	if o.interrupt != nil {
		o.interrupt()
	}
}

// ServeOutside brings the outside watchers their events, until ctx ends.
func (h *Hub) ServeOutside(ctx context.Context, ask AskOutside) {
	for level, unserved := false, startStopwatch(); ctx.Err() == nil; {
		var want outsideWant
		var apart *party
		asking, cancel := context.WithCancel(ctx)
		h.await(func() {
			o := &h.outside
			want, apart = h.wantOutside(level)
			if o.requests, o.fetching = o.requests+1, want.Through != 0; !o.fetching {
				o.interrupt = cancel
			}
		})
		var err error
		switch {
		case want.From == 0:
			<-asking.Done()
		case apart != nil:
			level, err = false, h.fetchForParty(asking, ask, want, &h.outside.parties, apart)
		default:
			level, err = h.fetchOutside(asking, ask, want)
		}
		if err == nil {
			unserved = startStopwatch()
		} else if asking.Err() == nil {
			if unserved.read() >= outsideTimeout {
				h.opts.Logger.Warn("cannot get the events outside the prefixes; moving the streams that watch there", "error", err)
				h.await(h.moveOutsiders)
				unserved = startStopwatch()
			}
			wait.Sleep(ctx, outsidePause)
		}
		cancel()
	}
}

func (h *Hub) moveOutsiders() {
	for w := range h.all {
		if w.outside && w.stream.out.sink.Resumes() {
			w.stream.move()
		}
	}
}

// wantOutside returns the next request, or the zero one, and its party if it has one. Parties and cohorts take turns.
func (h *Hub) wantOutside(level bool) (outsideWant, *party) {
	o := &h.outside
	level = level && len(o.arriving.members) == 0 && len(o.parties.queue) == 0
	h.answerPauses()
	o.seatArrivals()
	if o.requests%2 == 0 {
		if p := o.parties.take(); p != nil {
			return p.want(), p
		}
	}
	want := h.wantForCohorts(level)
	if want.Through == 0 {
		if p := o.parties.take(); p != nil {
			return p.want(), p
		}
	}
	return want, nil
}

func (o *outsiders) seatArrivals() {
	for _, w := range slices.Backward(o.arriving.members) {
		if o.arriving.remove(w); w.beganAtFloor && w.next == w.firstProgress {
			o.parties.addAtFloor(w)
		} else if o.cohorts.at(w.next).add(w); o.spans != nil {
			o.spans.Add(w.keys())
			o.prevKV = o.prevKV || w.prevKV
		}
	}
}

// wantForCohorts may wait for events if the last request has left nothing behind.
func (h *Hub) wantForCohorts(level bool) (want outsideWant) {
	o := &h.outside
	if len(o.cohorts) == 0 {
		return want
	}
	if o.spans == nil {
		var all []*watcher
		for _, c := range o.cohorts {
			all = append(all, c.members...)
		}
		o.spans, o.prevKV = keysOf(all), slices.ContainsFunc(all, func(w *watcher) bool { return w.prevKV })
	}
	o.spans = widened(o.spans, wantedKeyBytes)
	want.Within, want.PrevKV, want.From = slices.Clone(o.spans), o.prevKV, o.cohorts[0].next
	limit := h.outsideLimit()
	if _, begun := o.cohorts.between(0, limit+2); want.From <= limit && (!level || begun > 1 || len(o.pauses) > 0) {
		want.From, want.Through = o.chooseCohort(limit), h.head()
	}
	return want
}

// chooseCohort gives every second request to the hindmost, which so gathers the others. With equal shares none would
// gain on another, and each would fetch all the rest of the history. The others take turns, so a replay holds up none.
func (o *outsiders) chooseCohort(limit int64) (cursor int64) {
	hindmost := o.cohorts[0].next
	other, found := o.cohorts.lowest(max(o.sweep, hindmost+1), limit+1)
	if !found {
		other, found = o.cohorts.lowest(hindmost+1, limit+1)
	}
	o.sweeping = found && !o.sweeping
	if o.sweeping {
		return other
	}
	return hindmost
}

// excerpt makes one request.
func (ask AskOutside) excerpt(ctx context.Context, want outsideWant) (*excerpt, error) {
	reply, err := ask(ctx, want.encode())
	if err != nil {
		return nil, err
	}
	x, err := parseOutside(reply, want)
	if err == nil && x.floor == 0 && x.through < x.from && want.Through != 0 {
		return nil, errNotLending
	}
	if err == nil && x.tail != nil {
		x.tail.upstream = ask
	}
	return x, err
}

// fetchOutside makes one request for the cohorts, and reports whether the upstream had no more for it.
func (h *Hub) fetchOutside(ctx context.Context, ask AskOutside, want outsideWant) (level bool, _ error) {
	o := &h.outside
	switch x, err := ask.excerpt(ctx, want); {
	case errors.Is(err, errHugeRevision):
		h.await(func() { o.parties.addCohort(&o.cohorts, want.From) })
	case err != nil:
		return false, err
	case x.floor != 0:
		h.await(func() { h.cancelCohorts(&o.cohorts, want.From, want.From+1, x.floor) })
	default:
		if want.Through == 0 && (len(x.events) > 0 || x.more) {
			h.awaitHead(ctx, x.through)
		}
		level = !x.more || x.through == want.Through
		h.await(func() {
			through := h.passOutside(&o.cohorts, x)
			if o.sweeping {
				o.sweep = through + 2
			}
		})
	}
	return level, nil
}

func (h *Hub) awaitHead(ctx context.Context, revision int64) {
	ctx, cancel := context.WithTimeout(ctx, headTimeout)
	defer cancel()
	for head := int64(0); ctx.Err() == nil; {
		if h.await(func() { head = h.outsideLimit() }); head >= revision {
			return
		}
		select {
		case <-h.outside.reached:
		case <-ctx.Done():
		}
	}
}

// passOutside takes cohorts through an excerpt as far as they may go, which it returns. They stop at each pause, to answer it.
func (h *Hub) passOutside(among *cohorts, x *excerpt) (through int64) {
	x, kept := h.admitOutside(among, x)
	if !kept {
		defer x.release()
	}
	for last := x.through; ; {
		x.through = min(last, h.outsideLimit())
		for from, ok := among.lowest(x.from, x.through+1); ok; from, ok = among.lowest(x.from, x.through+1) {
			passed, _ := among.pass(h, nil, from, x.through+1, func(d *delivery) int64 { return d.offerExcerpt(x, from, d.reach) })
			if len(passed.members) > 0 {
				among.put(passed)
			}
		}
		if h.answerPauses(); x.through == min(last, h.outsideLimit()) {
			return x.through
		}
	}
}

package watch

// A partial file has no events for a watcher that reaches outside its prefixes. Such watchers have cohorts of their
// own, which are served only from excerpts that the upstream has filtered for them (lendoutside.go).
// None passes the head, so their permissions are checked as any other's are.

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/wait"
)

var errHugeOutside = status.Error(codes.ResourceExhausted,
	"swapline: one revision has over 32 MiB of events outside this replica's prefixes; watch that range at another replica")

// An AskOutside has the upstream call [Lender.LendOutside].
type AskOutside func(ctx context.Context, request []byte) (reply []byte, err error)

// outsiders are those watchers. The hub's goroutine owns them.
type outsiders struct {
	count int
	// arriving join the cohorts with the next request, since the one under way may leave out their keys.
	arriving cohort
	cohorts  cohorts
	// spans has at least the keys that the cohorts watch. It is nil if they must be found again.
	spans schema.SpanSet
	// sweep is where the next request looks for a cohort, so that a long replay holds up no other.
	sweep int64
	// alone is the last revision that proved huge. It is asked for by itself, with only its own cohort's keys.
	alone int64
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
	for level := false; ctx.Err() == nil; {
		var want outsideWant
		asking, cancel := context.WithCancel(ctx)
		h.await(func() {
			if want = h.wantOutside(level); want.Through == 0 {
				h.outside.interrupt = cancel
			}
		})
		var err error
		if want.From == 0 {
			<-asking.Done()
		} else if level, err = h.fetchOutside(asking, ask, want); err != nil && asking.Err() == nil {
			h.opts.Logger.Debug("cannot get the events outside the prefixes", "error", err)
			wait.Sleep(ctx, outsidePause)
		}
		cancel()
	}
}

// wantOutside returns the next request, or the zero one. It may wait for events if the last has left nothing behind.
func (h *Hub) wantOutside(level bool) (want outsideWant) {
	o := &h.outside
	level = level && len(o.arriving.members) == 0
	for _, w := range slices.Backward(o.arriving.members) {
		o.arriving.remove(w)
		if o.cohorts.at(w.next).add(w); o.spans != nil {
			o.spans.Add(w.keys())
		}
	}
	h.answerPauses()
	if len(o.cohorts) == 0 {
		return want
	}
	if o.spans == nil {
		o.spans = o.cohorts.keys()
	}
	want.Within, want.PrevKV, want.From = slices.Clone(o.spans), h.wantPrevKV > 0, o.cohorts[0].next
	limit := h.outsideLimit()
	if _, begun := o.cohorts.between(0, limit+2); want.From <= limit && (!level || begun > 1 || len(o.pauses) > 0) {
		want.Through = limit
		if from, ok := o.cohorts.lowest(o.sweep, limit+1); ok {
			want.From = from
		}
	}
	if place, _ := o.cohorts.search(want.From); want.From == o.alone {
		want.Within, want.Through = o.cohorts[place:place+1].keys(), o.alone
	}
	return want
}

// fetchOutside makes one request, and reports whether the upstream had no more for it.
func (h *Hub) fetchOutside(ctx context.Context, ask AskOutside, want outsideWant) (level bool, _ error) {
	reply, err := ask(ctx, want.encode())
	if err != nil {
		return false, err
	}
	x, hugeAt, err := parseOutside(reply, want)
	switch {
	case err != nil:
		return false, err
	case hugeAt != nil:
		h.await(func() { h.refuseHuge(want.From, hugeAt) })
	case x.floor != 0:
		h.await(func() { h.cancelCohorts(&h.outside.cohorts, want.From, want.From+1, x.floor) })
	case x.through < x.from && want.Through != 0:
		return false, errNotLending
	default:
		if len(x.events) > 0 || x.more {
			h.awaitHead(ctx, x.through)
		}
		level = !x.more || x.through == want.Through
		h.await(func() { h.passOutside(x) })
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

// passOutside takes the cohorts through an excerpt, as far as they may go.
func (h *Hub) passOutside(x *excerpt) {
	o := &h.outside
	if limit := h.outsideLimit(); x.through > limit {
		x.endBefore(limit + 1)
	}
	x.frame().chargeTo(&h.shelf.ledger).holders.Add(1)
	defer x.release()
	for from, ok := o.cohorts.lowest(x.from, x.through+1); ok; from, ok = o.cohorts.lowest(x.from, x.through+1) {
		passed, _ := o.cohorts.pass(h, nil, from, x.through+1, func(d *delivery) int64 { return d.offerExcerpt(x, from, d.reach) })
		if len(passed.members) > 0 {
			o.cohorts.put(passed)
		}
	}
	o.sweep = x.through + 2
}

// refuseHuge ends the streams that watch a key of a revision which is too large to be passed on: those with a range, if any has one.
func (h *Hub) refuseHuge(revision int64, key []byte) {
	place, found := h.outside.cohorts.search(revision)
	if !found {
		return
	}
	watchers := slices.DeleteFunc(slices.Clone(h.outside.cohorts[place].members), func(w *watcher) bool { return !w.has(key) })
	if slices.ContainsFunc(watchers, func(w *watcher) bool { return !w.oneKey }) {
		watchers = slices.DeleteFunc(watchers, func(w *watcher) bool { return w.oneKey })
	}
	h.outside.alone = revision
	for _, w := range watchers {
		if !w.stream.leaving {
			w.stream.sendAway(errHugeOutside)
		}
	}
}

func (s span) keys() schema.Span {
	if s.end == "" {
		return schema.Span{From: []byte(s.start)}
	}
	return schema.Span{From: []byte(s.start), To: []byte(s.end)}
}

func (cs cohorts) keys() (set schema.SpanSet) {
	var spans []span
	for _, c := range cs {
		for _, w := range c.members {
			spans = append(spans, w.span)
		}
	}
	slices.SortFunc(spans, span.compare) // so that each is added at the end
	for _, s := range spans {
		set.Add(s.keys())
	}
	return set
}

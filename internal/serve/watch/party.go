package watch

// The cohorts share each request for outside events, so it asks for more than any one watcher needs. Where that
// would change what a watcher gets, it leaves its cohort for one revision, and is asked for with a party of others.

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

var errHugeOutside = status.Error(codes.ResourceExhausted,
	"swapline: one revision has over 32 MiB of events outside this replica's prefixes; watch that range at another replica")

// A party is some watchers at one revision. If that is too large for them all, it is halved.
type party struct {
	revision int64
	// atFloor leaves out the previous values. They are compacted, but the upstream has them for a little longer.
	atFloor bool
	// asTail is set once it is too large though they all take the same.
	asTail bool
	// watchers may have some that have ended or stalled since.
	watchers []*watcher
}

// parties wait for their requests, in turn.
type parties struct {
	queue []*party
	seats cohort // of all their watchers
}

// addCohort makes a party of the cohort at a revision.
func (ps *parties) addCohort(from *cohorts, revision int64) {
	place, found := from.search(revision)
	if !found {
		return
	}
	p := &party{revision: revision, watchers: slices.Clone((*from)[place].members)}
	for _, w := range p.watchers {
		from.remove(w)
		ps.seats.seat(w)
	}
	ps.queue = append(ps.queue, p)
}

func (ps *parties) addAtFloor(w *watcher) {
	place := slices.IndexFunc(ps.queue, func(p *party) bool { return p.atFloor && p.revision == w.next })
	if place < 0 {
		place, ps.queue = len(ps.queue), append(ps.queue, &party{revision: w.next, atFloor: true})
	}
	ps.queue[place].watchers = append(ps.queue[place].watchers, w)
	ps.seats.seat(w)
}

// take returns the next party that has any watchers left, or nil.
func (ps *parties) take() *party {
	for len(ps.queue) > 0 {
		p := ps.queue[0]
		if ps.queue = slices.Delete(ps.queue, 0, 1); ps.prune(p) {
			return p
		}
	}
	return nil
}

// prune drops the watchers that have left a party, and reports whether any remain.
func (ps *parties) prune(p *party) bool {
	seen := map[*watcher]bool{} // one that stalled may have joined again
	p.watchers = slices.DeleteFunc(p.watchers, func(w *watcher) bool {
		left := seen[w] || w.cohort != &ps.seats || w.next != p.revision
		seen[w] = true
		return left
	})
	return len(p.watchers) > 0
}

func (p *party) want() outsideWant {
	keys := widened(keysOf(p.watchers), wantedKeyBytes)
	want := outsideWant{Want: Want{From: p.revision, Within: keys}, Through: p.revision, NoPut: true, NoDelete: true}
	for _, w := range p.watchers {
		want.PrevKV = want.PrevKV || w.prevKV && !p.atFloor
		want.NoPut, want.NoDelete = want.NoPut && w.noPut, want.NoDelete && w.noDelete
	}
	if p.asTail {
		want.Within, want.Tail = keysOf(p.watchers), []byte{}
	}
	return want
}

func (h *Hub) fetchForParty(ctx context.Context, ask AskOutside, want outsideWant, ps *parties, p *party) error {
	x, err := ask.excerpt(ctx, want)
	huge := errors.Is(err, errHugeRevision)
	if err == nil {
		h.awaitHead(ctx, p.revision)
	}
	h.await(func() {
		switch {
		case !ps.prune(p):
		case huge:
			ps.halve(p)
		case err != nil, p.revision > h.outsideLimit():
			ps.queue = append(ps.queue, p)
		default:
			h.serveParty(ps, p, x)
		}
	})
	if huge {
		return nil
	}
	return err
}

// serveParty gives the watchers their revision, and sends them back to the cohorts.
func (h *Hub) serveParty(ps *parties, p *party, x *excerpt) {
	var own cohorts
	for _, w := range p.watchers {
		ps.seats.remove(w)
		own.at(p.revision).add(w)
	}
	if x.tail != nil {
		x.tail.awaited = h.opts.Held == nil
	}
	if x.floor != 0 {
		h.cancelCohorts(&own, p.revision, p.revision+1, x.floor)
	} else {
		h.passOutside(&own, x)
	}
	for _, c := range own {
		for _, w := range slices.Backward(c.members) {
			c.remove(w)
			h.place(w)
		}
	}
}

// halve follows the news that a party's revision is too large. If its watchers all take the same, they get it as a tail.
func (ps *parties) halve(p *party) {
	slices.SortFunc(p.watchers, func(a, b *watcher) int {
		return cmp.Or(formOf(a.prevKV)-formOf(b.prevKV), formOf(a.noPut)-formOf(b.noPut), formOf(a.noDelete)-formOf(b.noDelete), a.compare(b.span))
	})
	var cuts []int
	for i, w := range p.watchers[1:] {
		if w.selection != p.watchers[i].selection {
			cuts = append(cuts, i+1)
		}
	}
	if len(cuts) > 0 {
		cut := cuts[len(cuts)/2]
		ps.queue = append(ps.queue, &party{p.revision, p.atFloor, false, p.watchers[:cut:cut]}, &party{p.revision, p.atFloor, false, p.watchers[cut:]})
		return
	}
	if !p.asTail {
		p.asTail, ps.queue = true, append(ps.queue, p)
		return
	}
	for _, w := range p.watchers {
		if !w.stream.leaving {
			w.stream.sendAway(errHugeOutside)
		}
	}
}

package watch

// A revision that is too large for an excerpt is borrowed as a partial replica gets one from outside its prefixes. Its
// watchers are asked for in ever smaller parties (party.go), and those that take too much each get a tail.

import (
	"context"
	"slices"
)

// borrowHuge takes the watchers that wait at a revision past it. A lender must have given a ruling that covers it.
func (h *Hub) borrowHuge(ctx context.Context, ask AskOutside, revision int64) (err error) {
	var waiting parties
	h.await(func() {
		h.skipTo(revision) // no cursor passes the head
		waiting.addCohort(&h.late, revision)
	})
	defer h.await(func() { // after a failure, the file or another loan serves the rest
		for _, w := range slices.Backward(waiting.seats.members) {
			waiting.seats.remove(w)
			h.place(w)
		}
	})
	for err == nil {
		var next *party
		var want outsideWant
		h.await(func() {
			next = waiting.take()
			if next != nil {
				want = next.want()
			}
		})
		if next == nil {
			break
		}
		err = h.fetchForParty(ctx, ask, want, &waiting, next)
	}
	return err
}

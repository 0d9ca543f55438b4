package watch

import (
	"sync/atomic"
	"time"

	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/wait"
)

// excerptsAhead may be waiting for the watchers before the lender has to.
const excerptsAhead = 8

// A readAhead keeps one request a few excerpts ahead of the watchers that it serves.
//
// They need not use every excerpt. A replica that returns finds some of the log in its sockets,
// so the applier brings the first events too, and may be the quicker.
type readAhead struct {
	hub     *Hub
	began   time.Time
	between func()
	brought int32 // excerpts

	// The hub's goroutine sets these, and then raises moved.
	reached atomic.Int32 // the last excerpt that a watcher has used, or that the shelf has dropped
	wasted  atomic.Bool  // it was dropped
	moved   wait.Signal
}

// count takes the request's next excerpt.
func (r *readAhead) count(x *excerpt) {
	r.brought++
	place := r.brought
	x.onReach = func(used bool) {
		if place > r.reached.Load() {
			r.wasted.Store(!used)
			r.reached.Store(place)
			r.moved.Raise()
		}
	}
}

func (r *readAhead) hasRoom() bool { return r.brought-r.reached.Load() < excerptsAhead }

// awaitRoom reports whether a request that has brought the revisions [from, end) should go on.
// Once it has had its turn, it is given up if nobody needs what it brings, or its watchers wait for their clients.
func (r *readAhead) awaitRoom(from, end int64) bool {
	h := r.hub
	for idleSince := time.Now(); ; {
		r.between()
		hadTurn := time.Since(r.began) >= requestTurn
		if hadTurn && r.wasted.Load() {
			return false
		}
		if r.hasRoom() {
			return true
		}
		if hadTurn {
			giveUp := true
			h.await(func() {
				_, parked := h.wantParked(0)()
				othersWait := parked || len(h.doubted) > 0 // their claims go with the next request
				giveUp = !r.hasRoom() && !h.isReading(from, end) && (othersWait || time.Since(idleSince) >= requestTurn)
			})
			if giveUp {
				return false
			}
		}
		select {
		case <-r.moved:
		case <-time.After(headTurn):
		}
	}
}

// isReading reports whether a watcher is ready for a revision in [from, end) that is on the shelf.
func (h *Hub) isReading(from, end int64) bool {
	next, _ := h.lowestReadable(from, backend.Mark{})
	if next < end {
		return true
	}
	return h.hasCurrent() && from <= h.current.next && h.current.next < end && h.shelf.at(h.current.next) != nil
}

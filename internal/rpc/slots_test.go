package rpc

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/swapline/swapline/internal/cores"
)

func TestBegunHandshakesGoFirstAndThenTheOldest(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	synctest.Test(t, func(t *testing.T) {
		h := newHandshakeSlots(func(time.Time) bool { return false })
		slot := h.take(false)
		older, newer, begun := h.ask(false), h.ask(false), h.ask(true)
		h.give(slot)
		h.give(<-begun) // synctest fails a wait that cannot end
		h.give(<-older)
		h.give(<-newer)
		if len(h.free) != h.all {
			t.Errorf("%d slots of %d are free", len(h.free), h.all)
		}
	})
}

func TestTheLatestHandshakeGetsTheNextSlotOnceTheLineIsStale(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	synctest.Test(t, func(t *testing.T) {
		h := newHandshakeSlots(func(time.Time) bool { return false })
		slot, stale := h.take(false), h.ask(false)
		time.Sleep(2 * staleHandshake)
		fresh := h.ask(false)
		h.give(slot)
		h.give(<-fresh)
		<-stale
	})
}

func TestSlotsCloseWhileReadsAreDelayed(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	synctest.Test(t, func(t *testing.T) {
		delayed := false
		h := newHandshakeSlots(func(time.Time) bool { return delayed })
		var waiting []<-chan *cores.Turn
		for range 100 {
			waiting = append(waiting, h.ask(false))
		}
		for i, step := range []struct {
			delayed bool
			inUse   int
		}{{false, 4}, {true, 2}, {true, 1}, {true, 1}, {false, 2}, {false, 3}, {false, 4}, {false, 4}} {
			delayed = step.delayed
			time.Sleep(slotReview)
			for range h.all - len(h.free) { // each handshake that is computing ends
				h.give(<-waiting[0])
				waiting = waiting[1:]
			}
			if inUse := h.all - len(h.free); inUse != step.inUse {
				t.Errorf("step %d: %d slots are in use, want %d", i, inUse, step.inUse)
			}
		}
	})
}

package rpc

import (
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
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
		const step = time.Millisecond / 2
		var delayed, over atomic.Bool
		var steps atomic.Int64
		h := newHandshakeSlots(func(time.Time) bool { return delayed.Load() })
		var crowd sync.WaitGroup
		for range 20 {
			crowd.Go(func() {
				for !over.Load() {
					slot := <-h.ask(false)
					time.Sleep(step)
					steps.Add(1)
					h.give(slot)
				}
			})
		}
		time.Sleep(step / 2)
		for i, period := range []struct {
			delayed bool
			busy    float64 // slots, on average
		}{
			{false, 4}, {true, 2}, {true, 1}, {true, 0.5}, {true, 0.5},
			{false, 1}, {false, 2}, {false, 3}, {false, 4}, {false, 4},
		} {
			began := h.nextReview(period.delayed, &delayed)
			before := steps.Load()
			time.Sleep(slotReview * 4 / 5)
			busy := float64(steps.Load()-before) * float64(step) / float64(time.Since(began))
			if math.Abs(busy-period.busy) > 0.15 {
				t.Errorf("period %d: %.2f slots were busy, want %v", i, busy, period.busy)
			}
		}
		over.Store(true)
		crowd.Wait()
	})
}

// nextReview returns just after the slots have heard whether reads are delayed.
func (h *handshakeSlots) nextReview(are bool, delayed *atomic.Bool) time.Time {
	reviewed := func() time.Time {
		h.mu.Lock()
		defer h.mu.Unlock()
		return h.reviewed
	}
	delayed.Store(are)
	for last := reviewed(); reviewed().Equal(last); {
		time.Sleep(time.Millisecond)
	}
	return time.Now()
}

package rpc

import (
	"errors"
	"math"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/swapline/swapline/internal/serve/admit"
	"github.com/swapline/swapline/internal/wait/waittest"
)

func readsAreQuick(time.Time) admit.Delay { return admit.NoDelay }

func TestBegunHandshakesGoFirstAndThenTheOldest(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	synctest.Test(t, func(t *testing.T) {
		h := newHandshakeSlots(readsAreQuick)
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
		h := newHandshakeSlots(readsAreQuick)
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
		var over atomic.Bool
		var steps, delay atomic.Int64
		h := newHandshakeSlots(func(time.Time) admit.Delay { return admit.Delay(delay.Load()) })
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
		const none, noticed, long = admit.NoDelay, admit.NoticedDelay, admit.LongDelay
		for i, period := range []struct {
			delay admit.Delay
			busy  float64 // slots, on average
		}{
			{none, 2}, {none, 3}, {none, 4}, {none, 4},
			{noticed, 2}, {noticed, 1}, {noticed, 0.5}, {noticed, 0.5}, {long, 0.25}, {long, 0.25},
			{none, 0.5}, {none, 1}, {none, 2},
		} {
			h.nextReview(period.delay, &delay)
			time.Sleep(longSlotRest) // one that has begun
			began, before := time.Now(), steps.Load()
			time.Sleep(slotStint + longSlotRest)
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
func (h *handshakeSlots) nextReview(next admit.Delay, delay *atomic.Int64) {
	reviewed := func() time.Time {
		h.mu.Lock()
		defer h.mu.Unlock()
		return h.reviewed
	}
	delay.Store(int64(next))
	for last := reviewed(); reviewed().Equal(last); {
		time.Sleep(time.Millisecond)
	}
}

func TestAClientThatGaveUpInTheLineGetsNoHandshake(t *testing.T) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	client := must(net.Dial("tcp", listener.Addr().String()))
	accepted := must(listener.Accept())
	defer accepted.Close()
	if hasHungUp(accepted) {
		t.Fatal("it seems to have hung up already")
	}
	const emptyHello = "\x16\x03\x01\x00\x00"
	must(client.Write([]byte(emptyHello)))
	client.Close()
	waittest.Until(t, "the hang-up arrives", func() bool { return hasHungUp(accepted) })

	synctest.Test(t, func(t *testing.T) {
		h := newHandshakeSlots(readsAreQuick)
		h.all, h.free = 1, h.free[:1]
		slot := h.take(false)
		time.AfterFunc(2*staleHandshake, func() { h.give(slot) })
		waiting := &handshakeConn{Conn: accepted, slots: h}
		if _, err := waiting.Read(make([]byte, len(emptyHello))); !errors.Is(err, errGaveUp) {
			t.Errorf("its hello is read with %v", err)
		}
	})
}

package rpc

// A handshake takes as much of a processor as twenty reads, and a fleet that reconnects asks for thousands at once.
// So a handshake computes only while it holds a slot, and the slots follow the time that reads leave over. Up to half
// of the processors have one. Half of the slots close whenever reads are delayed, and they open again one by one.
// If even the last one is too much, it rests for half of the time, or three quarters while reads are late.

import (
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/cores"
	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/serve/admit"
)

// leastForRests is how many slots it takes for the last one to rest. A small replica lets clients in slowly as it is.
const leastForRests = 2

type handshakeSlots struct {
	// readDelay grades how long reads have waited for processors since then.
	readDelay func(since time.Time) admit.Delay

	mu        sync.Mutex
	all, open int
	// rest is zero, or how long the last slot rests after each stint.
	rest       time.Duration
	stintBegan time.Time
	reviewed   time.Time
	free       []*cores.Turn
	// begun wait for a later step, and go first: their first steps would otherwise be wasted.
	// Both lists are in order of arrival.
	begun, fresh []slotRequest
}

type slotRequest struct {
	since   time.Time
	granted chan *cores.Turn
}

func newHandshakeSlots(readDelay func(since time.Time) admit.Delay) *handshakeSlots {
	h := &handshakeSlots{readDelay: readDelay, open: 1, all: max(cores.Most()/2, 1)}
	for range h.all {
		h.free = append(h.free, &cores.Turn{Rank: cores.Upkeep})
	}
	return h
}

// readsWaitForProcessors grades how long they have since then. With processors to spare,
// they have waited for something else, such as a disk, and fewer handshakes would not help.
func (s *Server) readsWaitForProcessors(since time.Time) admit.Delay {
	if !cores.Tight() {
		return admit.NoDelay
	}
	return s.opts.Throttle.DelaySince(since, memory.Swapping())
}

// take waits for a slot. Each has one cores.Turn, so the handshakes that pass
// it on count as one piece of bulk work.
func (h *handshakeSlots) take(begun bool) *cores.Turn {
	slot := <-h.ask(begun)
	slot.Stride()
	return slot
}

func (h *handshakeSlots) ask(begun bool) <-chan *cores.Turn {
	request := slotRequest{time.Now(), make(chan *cores.Turn, 1)}
	h.mu.Lock()
	defer h.mu.Unlock()
	if begun {
		h.begun = append(h.begun, request)
	} else {
		h.fresh = append(h.fresh, request)
	}
	h.grant(request.since)
	return request.granted
}

func (h *handshakeSlots) give(slot *cores.Turn) {
	h.mu.Lock()
	defer h.mu.Unlock()
	now := time.Now()
	if h.rest > 0 && now.Sub(h.stintBegan) >= slotStint {
		h.stintBegan = now.Add(h.rest)
		time.AfterFunc(h.rest, func() { h.giveRested(slot) })
		return
	}
	h.free = append(h.free, slot)
	h.grant(now)
}

func (h *handshakeSlots) giveRested(slot *cores.Turn) {
	h.mu.Lock()
	defer h.mu.Unlock()
	now := time.Now()
	h.stintBegan = now
	h.free = append(h.free, slot)
	h.grant(now)
}

// grant hands out the slots that are open. It needs no timer:
// while any request waits, a slot is in use, and will be given back.
func (h *handshakeSlots) grant(now time.Time) {
	h.review(now)
	for len(h.begun)+len(h.fresh) > 0 && h.all-len(h.free) < h.open {
		last := len(h.free) - 1
		h.next(now).granted <- h.free[last]
		h.free = h.free[:last]
	}
}

// review opens or closes slots, at most once in each slotReview.
func (h *handshakeSlots) review(now time.Time) {
	if now.Sub(h.reviewed) < slotReview {
		return
	}
	h.reviewed = now
	delay, inUse := h.readDelay(now.Add(-slotReview)), h.all-len(h.free)
	switch {
	case delay == admit.NoDelay && h.rest == 0:
		// A slot that nobody wants is closed. A crowd would otherwise begin with all of them, on every replica at once.
		wanted := max(inUse+len(h.begun)+len(h.fresh), 1)
		// The process may be using fewer processors than it was given.
		h.open = min(h.open+1, wanted, h.all, max(runtime.GOMAXPROCS(0)/2, 1))
	case h.open > 1:
		h.open = max(min(h.open, inUse+1)/2, 1)
	case h.all < leastForRests:
	case h.rest > 0 && h.readDelay(now.Add(-longRestsFor)) == admit.LongDelay:
		h.rest = longSlotRest
	case delay == admit.NoDelay && h.rest == slotStint:
		h.rest = 0
	default:
		h.rest = slotStint
	}
}

// next removes the request that is served next. That is the oldest, unless the crowd has come to take over
// staleHandshake. Clients would then give up before their turns came, so the latest goes first.
func (h *handshakeSlots) next(now time.Time) slotRequest {
	line := &h.begun
	if len(*line) == 0 {
		line = &h.fresh
	}
	if now.Sub((*line)[0].since) > staleHandshake {
		last := len(*line) - 1
		request := (*line)[last]
		*line = slices.Delete(*line, last, last+1)
		return request
	}
	request := (*line)[0]
	(*line)[0] = slotRequest{}
	*line = (*line)[1:]
	return request
}

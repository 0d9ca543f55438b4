package rpc

// A handshake takes as much of a processor as twenty reads, and a fleet that reconnects asks for thousands at once.
// So a handshake computes only while it holds a slot, and the slots follow the time that reads leave over. Up to half
// of the processors have one. Half of the slots close whenever reads are delayed, and they open again one by one.
// If even the last one is too much, it rests for half of the time.

import (
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/cores"
	"github.com/swapline/swapline/internal/memory"
)

// leastForRests is how many slots it takes for the last one to rest. A small replica lets clients in slowly as it is.
const leastForRests = 2

type handshakeSlots struct {
	// hurtsReads reports whether reads have been waiting for processors since then.
	hurtsReads func(since time.Time) bool

	mu        sync.Mutex
	all, open int
	// restingSince is set while the last slot rests. It is when that last went back to work.
	restingSince time.Time
	reviewed     time.Time
	free         []*cores.Turn
	// begun wait for a later step, and go first: their first steps would otherwise be wasted.
	// Both lists are in order of arrival.
	begun, fresh []slotRequest
}

type slotRequest struct {
	since   time.Time
	granted chan *cores.Turn
}

func newHandshakeSlots(hurtsReads func(since time.Time) bool) *handshakeSlots {
	h := &handshakeSlots{hurtsReads: hurtsReads, open: 1, all: max(cores.Most()/2, 1)}
	for range h.all {
		h.free = append(h.free, &cores.Turn{Rank: cores.Upkeep})
	}
	return h
}

// readsWaitForProcessors reports whether they have since then. With processors to spare,
// they have waited for something else, such as a disk, and fewer handshakes would not help.
func (s *Server) readsWaitForProcessors(since time.Time) bool {
	switch {
	case !cores.Tight():
		return false
	case memory.Swapping():
		return s.opts.Throttle.PeerDelayedSince(since)
	}
	return s.opts.Throttle.DelayedSince(since)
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
	if !h.restingSince.IsZero() && now.Sub(h.restingSince) >= slotRest {
		h.restingSince = now.Add(slotRest)
		time.AfterFunc(slotRest, func() { h.giveRested(slot) })
		return
	}
	h.free = append(h.free, slot)
	h.grant(now)
}

func (h *handshakeSlots) giveRested(slot *cores.Turn) {
	h.mu.Lock()
	defer h.mu.Unlock()
	now := time.Now()
	if !h.restingSince.IsZero() {
		h.restingSince = now
	}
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

// review opens or closes slots, at most once in each slotReview. After a quiet spell it opens several.
func (h *handshakeSlots) review(now time.Time) {
	periods := int(now.Sub(h.reviewed) / slotReview)
	if periods == 0 {
		return
	}
	hurts, resting := h.hurtsReads(now.Add(-slotReview)), !h.restingSince.IsZero()
	switch {
	case hurts && h.open > 1:
		inUse := h.all - len(h.free)
		h.open = max(min(h.open, inUse+1)/2, 1)
	case hurts && !resting && h.all >= leastForRests:
		h.restingSince = now
	case !hurts && resting:
		h.restingSince = time.Time{}
	case !hurts:
		// The process may be using fewer processors than it was given.
		h.open = min(h.open+periods, h.all, max(runtime.GOMAXPROCS(0)/2, 1))
	}
	h.reviewed = now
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

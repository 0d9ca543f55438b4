package rpc

import (
	"sync"

	"github.com/swapline/swapline/internal/cores"
)

// handshakeSlots lets a few TLS handshakes compute at a time, the latest to ask
// first. In order of arrival, each step of a handshake would wait for the whole
// crowd, and once that took longer than clients wait, none would ever finish.
type handshakeSlots struct {
	mu      sync.Mutex
	free    []*cores.Turn
	waiting []chan *cores.Turn
}

func newHandshakeSlots() *handshakeSlots {
	h := &handshakeSlots{free: make([]*cores.Turn, max(cores.Most()/2, 1))}
	for i := range h.free {
		h.free[i] = &cores.Turn{Rank: cores.Upkeep}
	}
	return h
}

// take waits for a slot. Each has one cores.Turn, so the handshakes that pass
// it on count as one piece of bulk work.
func (h *handshakeSlots) take() *cores.Turn {
	slot := <-h.ask()
	slot.Stride()
	return slot
}

func (h *handshakeSlots) ask() <-chan *cores.Turn {
	h.mu.Lock()
	defer h.mu.Unlock()
	granted := make(chan *cores.Turn, 1)
	if last := len(h.free) - 1; last >= 0 {
		granted <- h.free[last]
		h.free = h.free[:last]
	} else {
		h.waiting = append(h.waiting, granted)
	}
	return granted
}

func (h *handshakeSlots) give(slot *cores.Turn) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if last := len(h.waiting) - 1; last >= 0 {
		h.waiting[last] <- slot
		h.waiting[last], h.waiting = nil, h.waiting[:last]
	} else {
		h.free = append(h.free, slot)
	}
}

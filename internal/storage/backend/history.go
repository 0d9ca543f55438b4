package backend

import (
	"slices"
	"sync"
	"time"
)

// historyLength is enough for a status page.
const historyLength = 32

// An EventKind says what happened to the live file.
type EventKind string

// The kinds of Event.
const (
	Installed    EventKind = "install"
	Defragmented EventKind = "defragment"
)

// An Event is one swap or defragmentation.
type Event struct {
	Kind  EventKind
	Time  time.Time // when it ended
	Index uint64
	Bytes int64

	Build time.Duration // receiving the file, or all of a defragmentation
	// The later steps of a swap.
	Verify, Commit, Publish time.Duration
}

type history struct {
	mu     sync.Mutex
	events []Event
}

func (h *history) add(e Event) {
	h.mu.Lock()
	defer h.mu.Unlock()
	e.Time = time.Now()
	h.events = append(h.events[max(len(h.events)+1-historyLength, 0):], e)
}

// History returns the latest swaps and defragmentations since Open, oldest first.
func (h *Handle) History() []Event {
	h.history.mu.Lock()
	defer h.history.mu.Unlock()
	return slices.Clone(h.history.events)
}

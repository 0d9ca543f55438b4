package backend

import (
	"slices"
	"sync"
	"time"
)

// historyLength is enough for a status page.
const historyLength = 32

// An EventKind says why the live file was replaced.
type EventKind string

// The kinds of Event.
const (
	Installed    EventKind = "install"
	Defragmented EventKind = "defragment"
)

// An Event is one replacement of the live file.
type Event struct {
	Kind  EventKind
	Time  time.Time // when the new file was published
	Index uint64
	Bytes int64

	Build   time.Duration // receiving or copying the file
	Verify  time.Duration // zero for a defragmentation, which checks as it copies
	Commit  time.Duration // zero for a defragmentation, where Build includes it
	Publish time.Duration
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

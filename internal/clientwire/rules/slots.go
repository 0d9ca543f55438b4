package rules

import (
	"crypto/rand"
	"math"
	"sync"
)

// A Slot serves one write at a time. The cluster keeps an entry for each, so they are reused.
type Slot struct {
	Name   [12]byte
	Number uint32
}

// Slots are those that are free. The last to come back goes out first, which keeps the rest unused.
type Slots struct {
	mu   sync.Mutex
	free []Slot
}

// Take returns a slot with the number for its next write.
func (s *Slots) Take() (next Slot) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if last := len(s.free) - 1; last >= 0 {
		next, s.free = s.free[last], s.free[:last]
	} else {
		_, _ = rand.Read(next.Name[:]) // it never fails
	}
	next.Number++
	return next
}

// Put takes a slot back, even if its write is in doubt. Once the next is applied, no late copy of that one can be.
func (s *Slots) Put(used Slot) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if used.Number < math.MaxUint32 {
		s.free = append(s.free, used)
	}
}

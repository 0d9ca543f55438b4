package btree

import (
	"math"
	"slices"
	"sync"
)

// pastAll is after the ID of every record.
var pastAll = ID{math.MaxUint64, math.MaxUint32}

// A pin keeps the extents of one commit from being reused. A reader that goes
// through them once, in order, narrows it as it goes.
type pin struct {
	commit uint64
	// from is, for each heap, where the extents that are still held begin.
	from [heapCount]ID
}

// holds reports whether the pin keeps a run from being freed.
func (p *pin) holds(r *retiredRun) bool {
	return r.born <= p.commit && p.commit < r.died && r.first.compare(p.from[r.heap]) >= 0
}

// pins is those of the open snapshots.
type pins struct {
	mu   sync.Mutex
	open []*pin
}

func (all *pins) add(p pin) *pin {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.open = append(all.open, &p)
	return &p
}

func (all *pins) remove(p *pin) {
	all.mu.Lock()
	defer all.mu.Unlock()
	i := slices.Index(all.open, p)
	if i < 0 {
		panic("btree: a snapshot was released twice")
	}
	all.open = slices.Delete(all.open, i, i+1)
}

// list returns the pins as they are now.
func (all *pins) list() []pin {
	all.mu.Lock()
	defer all.mu.Unlock()
	list := make([]pin, len(all.open))
	for i, p := range all.open {
		list[i] = *p
	}
	return list
}

// Fork returns the same commit under a pin of its own, which the caller must release.
// No part of s may have been released.
func (s *Snapshot) Fork() *Snapshot {
	other := *s
	other.pin = s.file.pins.add(pin{commit: s.root.Commit})
	return &other
}

// ReleaseRecordsBefore lets the file reuse the extents that have only records
// before an ID. The caller must read none of those records afterwards.
func (s *Snapshot) ReleaseRecordsBefore(id ID) {
	h := &s.heaps[recordHeap]
	if place := h.holder(id); place >= 0 {
		s.narrow(recordHeap, h.firsts[place])
	}
}

// narrow lets go of a heap's extents that begin before an ID.
func (s *Snapshot) narrow(heap int, from ID) {
	s.file.pins.mu.Lock()
	defer s.file.pins.mu.Unlock()
	if from.compare(s.pin.from[heap]) > 0 {
		s.pin.from[heap] = from
	}
}

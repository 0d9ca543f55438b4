package activity

import (
	"cmp"
	"slices"
	"sync"
)

const (
	// A Tally holds at most tallyRoom names. When it is full, it keeps the tallyKept highest by each measure.
	tallyRoom, tallyKept = 1024, 128
	// maxNameBytes cuts names, so that a Tally takes under 400 KiB.
	maxNameBytes = 128
)

// A Measure is one way of being busy.
type Measure int

// The measures.
const (
	Requests Measure = iota
	Bytes
	Watches
	// RangeTime is the microseconds that calls over a range of keys have taken. The time of all calls would
	// put first whoever makes the most, and so waits the longest behind those ranges.
	RangeTime
	measureCount
)

// Usage has an amount for each [Measure].
type Usage [measureCount]int64

// Add adds more to u.
func (u *Usage) Add(more Usage) {
	for m, amount := range more {
		u[m] += amount
	}
}

// A Row is what one user, address or prefix has used.
type Row struct {
	Name  []byte `json:"name"` // which need not be text
	Usage Usage  `json:"usage"`
}

// A Tally finds the busiest of any number of names in bounded memory, by the Space-Saving method.
// A name that has over 1/128 of any measure is always listed. No amount is too high, and none is
// too low by more than 1/128 of that measure's total. The zero Tally is ready for concurrent use.
type Tally struct {
	mu      sync.Mutex
	entries map[string]*entry
	// floor is the most that a name which is not held can have used.
	floor Usage
}

type entry struct {
	name   string
	usage  Usage
	missed Usage // at most, before it was held
	kept   bool
}

func (e *entry) most(m Measure) int64 { return e.usage[m] + e.missed[m] }

// Add counts usage for a name, which is only lent.
func (t *Tally) Add(name []byte, usage Usage) {
	name = name[:min(len(name), maxNameBytes)]
	t.mu.Lock()
	defer t.mu.Unlock()
	e := t.entries[string(name)]
	if e == nil {
		if t.entries == nil {
			t.entries = map[string]*entry{}
		} else if len(t.entries) >= tallyRoom {
			t.prune()
		}
		e = &entry{name: string(name), missed: t.floor}
		t.entries[e.name] = e
	}
	e.usage.Add(usage)
}

func (t *Tally) prune() {
	all := make([]*entry, 0, len(t.entries))
	for _, e := range t.entries {
		e.kept, all = false, append(all, e)
	}
	for m := range measureCount {
		slices.SortFunc(all, func(a, b *entry) int { return cmp.Compare(b.most(m), a.most(m)) })
		for _, e := range all[:tallyKept] {
			e.kept = e.kept || e.usage[m] > 0
		}
	}
	for _, e := range all {
		if !e.kept {
			delete(t.entries, e.name)
			for m := range measureCount {
				t.floor[m] = max(t.floor[m], e.most(m))
			}
		}
	}
}

// Rows returns the names that are held, highest first by one measure and then by the others.
func (t *Tally) Rows(by Measure) (rows []Row) {
	t.mu.Lock()
	for _, e := range t.entries {
		rows = append(rows, Row{[]byte(e.name), e.usage})
	}
	t.mu.Unlock()
	slices.SortFunc(rows, func(a, b Row) int {
		return cmp.Or(cmp.Compare(b.Usage[by], a.Usage[by]), slices.Compare(b.Usage[:], a.Usage[:]), slices.Compare(a.Name, b.Name))
	})
	return rows
}

// Package search tries every run of a small model, and stops at the first that breaks a check.
package search

import (
	"fmt"
	"slices"
)

// A Model is a set of states of type S, and the steps of type P between them.
type Model[S any, P fmt.Stringer] interface {
	// Start returns the state in which every run begins.
	Start() S
	// Steps calls visit with each state that one step leads to. It may reuse the state once visit has returned.
	Steps(from *S, visit func(to *S, step P))
	// Fingerprint returns a hash, which is the same for two states only if they have the same future.
	Fingerprint(state *S) uint64
	// Check looks at a state that the search has not seen before.
	Check(state *S)
	// Broken names the first check that has failed, in Check or during a step. It is empty if none has.
	Broken() string
}

// A Result is what a search has found.
type Result struct {
	// States counts the different states that it has seen.
	States int
	// Broken names the check that has failed, and Run lists the steps that lead there. Both are empty if all checks hold.
	Broken string
	Run    []string
}

// Explore searches depth first.
func Explore[S any, P fmt.Stringer](model Model[S, P]) Result {
	var (
		seen  hashSet
		run   []string
		visit func(*S, P)
	)
	visit = func(state *S, step P) {
		if len(run) > 0 {
			return // the search is over, and is unwinding
		}
		if model.Broken() == "" {
			isNew := seen.add(model.Fingerprint(state))
			if !isNew {
				return
			}
			model.Check(state)
		}
		if model.Broken() == "" {
			model.Steps(state, visit)
		}
		if model.Broken() != "" {
			run = append(run, step.String())
		}
	}
	start := model.Start()
	model.Steps(&start, visit)
	slices.Reverse(run)
	return Result{States: seen.count, Broken: model.Broken(), Run: run}
}

// A hashSet takes about half the memory of a map, and memory is what limits a search.
type hashSet struct {
	slots []uint64 // zero marks a free slot; the length is a power of two
	count int
}

// add reports whether the hash is new.
func (h *hashSet) add(hash uint64) bool {
	if 4*h.count >= 3*len(h.slots) {
		h.grow()
	}
	hash |= 1
	mask := uint64(len(h.slots) - 1)
	for i := hash >> 1; ; i++ {
		switch h.slots[i&mask] {
		case hash:
			return false
		case 0:
			h.slots[i&mask] = hash
			h.count++
			return true
		}
	}
}

func (h *hashSet) grow() {
	old := h.slots
	h.slots = make([]uint64, max(2*len(old), 1<<16))
	h.count = 0
	for _, hash := range old {
		if hash != 0 {
			h.add(hash)
		}
	}
}

package raftnode

import (
	"sync"

	"github.com/swapline/swapline/internal/state"
)

// results gathers those of the entries that were proposed together.
type results struct {
	all      []state.Result
	complete chan struct{}

	mu        sync.Mutex
	missing   int
	abandoned bool
}

func newResults(entries int) *results {
	return &results{all: make([]state.Result, entries), complete: make(chan struct{}), missing: entries}
}

func (r *results) set(i int, result state.Result) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.abandoned {
		result.Discard()
		return
	}
	r.all[i] = result
	if r.missing--; r.missing == 0 {
		close(r.complete)
	}
}

// abandon discards the results, those to come too, since each may pin a view.
func (r *results) abandon() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.abandoned = true
	for _, result := range r.all {
		result.Discard()
	}
}

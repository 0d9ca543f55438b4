package follow

// A partial replica cannot work out the digest at any index, as promises.go does. So its upstream
// gives it only read indexes that the feed has as milestones, and a feed that misses one has another history.

import (
	"slices"
	"sync"

	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/state"
)

// milestones are those that a partial replica has lately received, and those that it has been promised.
type milestones struct {
	mu               sync.Mutex
	newest           state.Milestone
	reached, pending []promise
	// feeder is the upstream, or zero between two feeds.
	feeder uint64
}

func (m *milestones) last() state.Milestone {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.newest
}

// promise reports whether a read index with these digests may be waited for. One from the last upstream or a
// stand-in can still arrive once a feed has begun. That feed owes no such milestone, and would be left for missing it.
func (m *milestones) promise(from uint64, digests epoch.Digests) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.feeder != 0 && from != m.feeder {
		return false
	}
	index, sum := digests.Last()
	if index > m.newest.Index {
		m.pending = appendPromise(m.pending, promise{index, sum})
		return true
	}
	for _, reached := range slices.Backward(m.reached) {
		if reached.index <= index {
			return reached == promise{index, sum}
		}
	}
	return false
}

// reach calls take, unless the delta breaks a promise. A feed that has been compared
// anew begins with a leap or a file, and owes nothing that an earlier one has promised.
func (m *milestones) reach(d state.DeltaHead, take func()) (kept bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	here, kept := promise{d.Index, d.Sum}, true
	m.pending = slices.DeleteFunc(m.pending, func(due promise) bool {
		kept = kept && (due.index > d.Index || due == here || d.Kind != state.DeltaNext)
		return due.index <= d.Index
	})
	if kept {
		take()
		m.newest, m.reached = d.Milestone, appendPromise(m.reached, here)
	}
	return kept
}

// changeFeeder drops what was promised before a new feed. With zero, it only notes that the last feed has ended.
func (m *milestones) changeFeeder(member uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.feeder = member
	if member != 0 {
		m.pending = nil
	}
}

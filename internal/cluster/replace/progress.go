package replace

// A learner can answer and yet never get its vote, as when its disk hangs. It must not keep a sound spare out.

import (
	"slices"
	"time"

	"github.com/swapline/swapline/internal/cluster/raftnode"
)

// A stall says for how long a learner's log has ended at an index.
type stall struct {
	saved uint64
	lasts time.Duration
}

// progress is what a member has seen of the learners.
type progress struct {
	// stalls has those that are not ready to vote, by ID. Only a leader knows.
	stalls map[uint64]stall
	// tried is that of the situation. Every member keeps it, so that a new leader need not start again.
	tried []string
}

// after returns the progress once some more time has passed.
func (p progress) after(elapsed time.Duration, standings []raftnode.Standing, leads bool) progress {
	next := progress{stalls: map[uint64]stall{}}
	for _, m := range standings {
		if m.Replaces != 0 {
			others := slices.DeleteFunc(slices.Clone(p.tried), func(name string) bool { return name == m.Name })
			next.tried = append(others, m.Name)
		}
		if !leads || !m.Learner || m.CaughtUp && m.Proven {
			continue
		}
		next.stalls[m.ID] = stall{saved: m.Saved}
		if last, ok := p.stalls[m.ID]; ok && last.saved == m.Saved {
			next.stalls[m.ID] = stall{m.Saved, last.lasts + elapsed}
		}
	}
	return next
}

func (a *Agent) noteProgress(elapsed time.Duration) {
	standings, leads := a.Node.Standings(), a.Leader.Leading() && a.Working()
	a.mu.Lock()
	defer a.mu.Unlock()
	a.progress = a.progress.after(elapsed, standings, leads)
}

package within

import (
	"hash/maphash"

	"github.com/swapline/swapline/internal/lab/forkmodel/search"
)

// A Scenario bounds a search.
type Scenario struct {
	// The first Voters of the Replicas vote at the start, and replica 0 leads. Changes can add the others.
	Replicas, Voters int
	// ReadReplica makes the last replica one, which never votes and is never reverted.
	ReadReplica bool
	// Replacements has a voter that was removed start again on a new disk once it hears of that.
	Replacements bool
	Reverts      []Revert
	Budget       Budget
}

// A model is one scenario, with at most one planted bug.
type model struct {
	Scenario
	bug    Bug
	seed   maphash.Seed
	broken string
}

// Explore tries every run of a scenario.
func Explore(scenario Scenario, bug Bug) search.Result {
	return search.Explore(&model{Scenario: scenario, bug: bug, seed: maphash.MakeSeed()})
}

// Start implements [search.Model].
func (m *model) Start() state {
	start := state{size: 1, left: m.Budget}
	start.tree[root] = entry{term: 1, voters: only(m.Voters) - 1, committedIn: 1}
	for i := range m.Replicas {
		start.replicas[i] = replica{term: 1, proven: true, leads: i == 0}
	}
	return start
}

// Broken implements [search.Model].
func (m *model) Broken() string { return m.broken }

func (m *model) fail(check string) {
	if m.broken == "" {
		m.broken = check
	}
}

func (m *model) isReadReplica(i int) bool { return m.ReadReplica && i == m.Replicas-1 }

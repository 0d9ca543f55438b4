package join

import (
	"testing"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/state"
)

// Promises: fork-8, join-1.
func TestWhichClusterInTheVotersPlacesIsStopped(t *testing.T) {
	const ours, theirs, store = 2, 1, 7
	own := state.Lineage{Name: epoch.Name{Cluster: ours}, Recorded: true}
	voters := asMembers(listOf("a", "b", "c"))
	// at returns the answers at these voters' addresses, from another cluster with this many voters.
	at := func(size int, change func(*answer), names ...string) (answers []answer) {
		for _, name := range names {
			status := NodeStatus{Name: name, Cluster: theirs, Store: store, Newest: compat.Newest, Members: voters[:size]}
			status.Lineage = state.Lineage{Name: epoch.Name{Cluster: theirs}, Recorded: true}
			a := answer{NodeStatus: status, url: urlOf(name)}
			change(&a)
			answers = append(answers, a)
		}
		return answers
	}
	asItIs := func(*answer) {}
	for name, c := range map[string]struct {
		answers []answer
		stopped bool
	}{
		"it has most places":          {at(3, asItIs, "a", "b"), true},
		"it has one":                  {at(3, asItIs, "a"), false},
		"that one is its only voter":  {at(1, asItIs, "a"), true},
		"it lists this cluster":       {at(3, func(a *answer) { a.Lineage.Replaces = own.Names() }, "a", "b"), false},
		"it is of another store":      {at(3, func(a *answer) { a.Store++ }, "a", "b"), false},
		"its voters have other names": {at(3, func(a *answer) { a.Name += "2" }, "a", "b"), false},
		"its voters have no file yet": {at(3, func(a *answer) { a.Lineage = state.Lineage{} }, "a", "b"), false},
	} {
		if stopped := len(rivalsAmong(c.answers, store, own, voters)) > 0; stopped != c.stopped {
			t.Errorf("%s: stopped is %v", name, stopped)
		}
	}
}

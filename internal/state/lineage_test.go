package state_test

import (
	"testing"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

// lineageAfter founds one cluster after another from the same file, each at its version, and returns the last one's.
// The first has the ID storetest.Cluster, and is of the fifth release.
func lineageAfter(t *testing.T, foundings ...founding) state.Lineage {
	members := []state.Member{{ID: 1}}
	disk := storetest.FoundAt(t, compat.Fifth, store.Retention{}, members...)
	for _, f := range foundings {
		for range 2 { // as after a crash
			storetest.Must(t, disk.WriteLineage(f.cluster, &datadir.Founding{Version: f.version, Replaces: f.heard}))
		}
		storetest.Must(t, disk.Applier.Found(f.cluster, members, 0, f.version))
	}
	view := disk.Backend.Pin()
	defer view.Release()
	lineage, err := state.LineageOf(view)
	storetest.Must(t, err)
	return lineage
}

type founding struct {
	cluster uint64
	version compat.Version
	heard   []epoch.Name
}

// Promises: member-8.
func TestWhatAReplicaDoesAboutAnotherClusterOfItsStore(t *testing.T) {
	oldA, oldB := founding{101, compat.Fifth, nil}, founding{102, compat.Fifth, nil}
	newA, newB := founding{201, compat.Sixth, nil}, founding{202, compat.Sixth, nil}
	hearingA := founding{203, compat.Sixth, []epoch.Name{{Cluster: newA.cluster}}}
	type chain = []founding
	for name, c := range map[string]struct {
		own, other chain
		want       state.Succession
	}{
		"a restore of its data":                  {chain{newA}, chain{newA, newB}, state.Replaced},
		"a restore of a restore":                 {nil, chain{newA, newB}, state.Replaced},
		"a restore that has heard it":            {chain{newA}, chain{hearingA}, state.Replaced},
		"a restore that has not":                 {chain{newA}, chain{newB}, state.Rivals},
		"the cluster that it came from":          {chain{newA, newB}, chain{newA}, state.Rivals},
		"an older release's restore of its data": {chain{oldA}, chain{oldA, oldB}, state.Replaced},
		"a restore of that":                      {chain{oldA}, chain{oldA, oldB, newA}, state.Replaced},
		"the older cluster that it came from":    {chain{oldA, oldB}, chain{oldA}, state.Rivals},
		"another restore by an older release":    {chain{oldA}, chain{oldB}, state.Undecided},
		"a new restore, beside its older one":    {chain{oldA}, chain{newA}, state.Undecided},
		"an older restore, beside its new one":   {chain{newA}, chain{oldA}, state.Rivals},
	} {
		storetest.Equal(t, name, lineageAfter(t, c.own...).Towards(lineageAfter(t, c.other...)), c.want)
	}
}

package upkeep

import (
	"context"
	"testing"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

// One store stands for the cluster, and takes each replica's identity in turn.
//
// Promises: restore-3.
func TestCopiesOfAReadReplicaWithOneNameAndURLAreEachListed(t *testing.T) {
	disk := storetest.Found(t, store.Retention{}, state.Member{ID: 1})
	storetest.Must(t, disk.UpdateIdentity(func(id *datadir.Identity) { id.Version, id.Listing = compat.Newest, 5 }))
	type run struct {
		Enrolment
		id datadir.Identity
	}
	start := func(id datadir.Identity) *run {
		r := &run{Enrolment{Replica: quotaOf(disk).replica, Name: "default", URL: "http://localhost:2380"}, id}
		r.Commit = func(ctx context.Context, command state.Command) state.Result {
			return state.Result{Err: r.Propose(ctx, command)}
		}
		return r
	}
	listedAfter := func(runs ...*run) int {
		for range 3 {
			for _, r := range runs {
				storetest.Must(t, disk.UpdateIdentity(func(id *datadir.Identity) { *id = r.id }))
				storetest.Must(t, r.Tend(t.Context()))
				r.id = *disk.Identity()
			}
		}
		view := disk.Backend.Pin()
		defer view.Release()
		listed, err := state.ReadReplicas(view)
		storetest.Must(t, err)
		return len(listed)
	}
	original := start(*disk.Identity())
	storetest.Equal(t, "listings of the original", listedAfter(original), 1)
	original = start(original.id)
	storetest.Equal(t, "after its restart", listedAfter(original), 1)
	older := original.id
	storetest.Equal(t, "after another", listedAfter(start(original.id)), 1)
	original = start(older)
	storetest.Equal(t, "after its disk was rolled back", listedAfter(original), 1)
	first, second := start(original.id), start(original.id)
	storetest.Equal(t, "with two copies", listedAfter(first, second, original), 3)
	storetest.Equal(t, "after a copy's restart", listedAfter(start(first.id), second, original), 3)
}

package upkeep

import (
	"context"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

func TestAClockThatIsAheadDropsNoRunningReadReplicaFromTheList(t *testing.T) {
	disk := storetest.Found(t, store.Retention{}, state.Member{ID: 1})
	e, commits := Enrolment{Replica: quotaOf(disk).replica, URL: "ahead"}, 0
	e.Commit = func(ctx context.Context, command state.Command) state.Result {
		commits++
		return state.Result{Err: e.Propose(ctx, command)}
	}
	e.Running = func(context.Context) ([]string, error) { return []string{"ahead", "running"}, nil }
	truth := time.Now().Add(-10 * state.ListingLife)
	storetest.Must(t, e.Propose(t.Context(), state.Enrol(state.ReadReplica{URL: "running", Enrolled: truth})))
	storetest.Must(t, e.Propose(t.Context(), state.Enrol(state.ReadReplica{URL: "gone", Enrolled: truth.Add(-2 * state.ListingLife)})))
	for range 3 {
		storetest.Must(t, e.Tend(t.Context()))
	}
	storetest.Equal(t, "entries", commits, 1)
	view := disk.Backend.Pin()
	defer view.Release()
	for url, want := range map[string]bool{"ahead": true, "running": true, "gone": false} {
		reader := state.ReadReplica{URL: url}
		if url == e.URL {
			reader.Disk = disk.Identity().Listing
		}
		at, err := state.Enrolled(view, reader)
		storetest.Must(t, err)
		storetest.Equal(t, url+" is listed", !at.IsZero(), want)
	}
}

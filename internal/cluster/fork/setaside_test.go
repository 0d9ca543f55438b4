package fork

import (
	"log/slog"
	"testing"

	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

// Promises: fork-8.
func TestWhichQuarantinedDiskOfAnotherClusterStopsAReplica(t *testing.T) {
	places := []string{"http://a:2380"}
	for name, c := range map[string]struct {
		change func(*Side)
		stops  bool
	}{
		"one from a restore in this cluster's places": {func(*Side) {}, true},
		"one from a restore elsewhere":                {func(s *Side) { s.URLs = []string{"http://b:2380"} }, false},
		"one of another store":                        {func(s *Side) { s.Store++ }, false},
		"one that does not come from this cluster":    {func(s *Side) { s.Lineage.Replaces = nil }, false},
	} {
		disk := storetest.Found(t, store.Retention{}, state.Member{ID: 1, PeerURLs: places})
		e := NewExaminer(Options{Store: disk.Store, Logger: slog.New(slog.DiscardHandler)})
		later := epoch.Name{Cluster: storetest.Cluster + 1}
		former := Side{
			Standing: Standing{Cluster: later.Cluster, URLs: places, SetAside: true},
			Store:    disk.StoreID(),
			Lineage:  state.Lineage{Name: later, Replaces: []epoch.Name{{Cluster: storetest.Cluster}}, Recorded: true},
		}
		c.change(&former)
		e.Meet(former)
		storetest.Equal(t, name, disk.Forked(), c.stops)
	}
}

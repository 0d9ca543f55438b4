package datadir_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

// The doubted disk is of cluster storetest.Cluster, and its file is at index 1.
func TestOnlyASupersededDiskIsDeleted(t *testing.T) {
	const own, other = storetest.Cluster, storetest.Cluster + 1
	for name, c := range map[string]struct {
		doubt          store.Doubt
		lost           []string
		cluster, index uint64
		forked         bool
		kept           int
	}{
		"its cluster has gone on":  {cluster: own, index: 1},
		"known by its file":        {lost: []string{"identity.json"}, cluster: own, index: 1},
		"known by its identity":    {lost: []string{"state"}, cluster: own, index: 1},
		"known by neither":         {lost: []string{"identity.json", "state"}, cluster: own, index: 1, kept: 1},
		"of another cluster":       {cluster: other, index: 9, kept: 1},
		"ahead of its own cluster": {cluster: own, index: 0, kept: 1},
		"of another history":       {cluster: own, index: 1, forked: true, kept: 1},
		"outvoted":                 {doubt: store.Doubt{Keep: true}, cluster: own, index: 1, kept: 1},
	} {
		t.Run(name, func(t *testing.T) {
			old := storetest.Found(t, store.Retention{}, state.Member{ID: 1})
			old.Stop()
			dir, err := datadir.Open(old.Dir.Path())
			storetest.Must(t, err)
			defer dir.Close()
			for _, part := range c.lost {
				storetest.Must(t, os.RemoveAll(filepath.Join(string(dir.Live()), part)))
			}
			c.doubt.Successor = &datadir.Identity{Member: 2, Cluster: c.cluster}
			storetest.Must(t, store.SetAside(dir, &c.doubt))
			history := epoch.Entry(c.index, 1, c.cluster)
			if c.forked {
				history.Epochs[0].ID++
			}
			storetest.Must(t, dir.ReleaseDoubted(history))
			storetest.Equal(t, "still doubted", dir.Doubted().Exists(), false)
			storetest.Equal(t, "disks kept", len(dir.Kept()), c.kept)
		})
	}
}

package datadir_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

const lastLogged = 9

// quarantine sets aside a disk whose log has puts up to lastLogged, in an epoch that began before the log.
// It returns that disk's history too.
func quarantine(t *testing.T, withProvenance bool) (*datadir.Dir, epoch.History) {
	old := storetest.Found(t, store.Retention{}, state.Member{ID: 1})
	for index := uint64(2); index <= lastLogged; index++ {
		entry := &raftpb.Entry{Index: &index, Term: new(uint64(1)), Data: storetest.Put(1000 + index)}
		old.Append([]*raftpb.Entry{entry}, &raftpb.HardState{Term: entry.Term, Commit: &index})
		storetest.Must(t, old.Log.Sync())
	}
	old.Log.SetNote([]byte(`{"last":{}}`)) // in a frame with no entry
	storetest.Must(t, old.Log.Sync())
	if withProvenance {
		old.Recall(nil)
	}
	history := old.History().Undigested()
	old.Stop()
	dir, err := datadir.Open(old.Dir.Path())
	storetest.Must(t, err)
	t.Cleanup(func() { storetest.Must(t, dir.Close()) })
	storetest.Must(t, dir.Replace(datadir.Identity{Member: 2, Cluster: storetest.Cluster}))
	return dir, history
}

// garble overwrites some bytes wherever the files that match have them, or all of those files if there are none.
func garble(t *testing.T, disk datadir.Disk, pattern string, some []byte) {
	paths, err := filepath.Glob(filepath.Join(string(disk), pattern))
	storetest.Must(t, err)
	changed := false
	for _, path := range paths {
		content, err := os.ReadFile(path)
		storetest.Must(t, err)
		garbled := bytes.Repeat([]byte("?"), len(content))
		if some != nil {
			garbled = bytes.ReplaceAll(content, some, garbled[:len(some)])
		}
		changed = changed || !bytes.Equal(garbled, content)
		storetest.Must(t, os.WriteFile(path, garbled, 0o600))
	}
	storetest.Equal(t, "garbled "+pattern, changed, true)
}

// Promises: disk-13.
func TestADamagedDiskIsDeletedOnlyIfTheRestShowsItToBeSuperseded(t *testing.T) {
	for name, c := range map[string]struct {
		pattern      string
		some         string
		noProvenance bool
		noFile       bool
		// The cluster's history has another leader from this index on, if it is not zero.
		forkedAt uint64
		kept     int
	}{
		"the file, in its own history":  {pattern: "state/*"},
		"the file, in another history":  {pattern: "state/*", forkedAt: 5, kept: 1},
		"the file, with no epoch":       {pattern: "state/*", noProvenance: true, kept: 1},
		"amid the log":                  {pattern: "log/*.log", some: "1004"},
		"amid the log, before the fork": {pattern: "log/*.log", some: "1004", forkedAt: 7, kept: 1},
		"the log's last batch":          {pattern: "log/*.log", some: `"last"`, kept: 1},
		"the log's last entry, with no file, in another history": {
			pattern: "log/*.log", some: "1009", noFile: true, forkedAt: 5, kept: 1,
		},
		"the log's last entry, with no file, and no epoch": {
			pattern: "log/*.log", some: "1009", noFile: true, noProvenance: true, kept: 1,
		},
		"every entry, with no file": {pattern: "log/*.log", some: "100", noFile: true, forkedAt: 5, kept: 1},
		"the identity":              {pattern: "identity.json", kept: 1},
	} {
		t.Run(name, func(t *testing.T) {
			dir, history := quarantine(t, !c.noProvenance)
			var some []byte
			if c.some != "" {
				some = []byte(c.some)
			}
			garble(t, dir.Doubted(), c.pattern, some)
			if c.noFile {
				storetest.Must(t, os.RemoveAll(dir.Doubted().State()))
			}
			if c.forkedAt != 0 {
				history = history.Open(epoch.Epoch{First: c.forkedAt, Term: 2, ID: 99})
			}
			history.Committed, history.Last = 2*lastLogged, 2*lastLogged
			storetest.Must(t, dir.ReleaseDoubted(history))
			storetest.Equal(t, "still doubted", dir.Doubted().Exists(), false)
			storetest.Equal(t, "disks kept", len(dir.Kept()), c.kept)
			for _, path := range dir.Kept() {
				storetest.Equal(t, "kept only for its damage", datadir.Disk(path).KeptForDamage(), c.forkedAt == 0)
			}
		})
	}
}

// Promises: disk-13, restore-3.
func TestADiskWithOnlyALogLeftIsNotBlank(t *testing.T) {
	dir, _ := quarantine(t, true)
	storetest.Must(t, os.RemoveAll(dir.Doubted().State()))
	last, mayHaveData := dir.SetAsideReach(storetest.Cluster)
	storetest.Equal(t, "its last index", last, lastLogged)
	storetest.Equal(t, "may have data", mayHaveData, true)

	storetest.Must(t, os.Remove(filepath.Join(string(dir.Doubted()), "identity.json")))
	storetest.Must(t, os.Rename(string(dir.Doubted()), string(dir.Doubted())+"-again"))
	storetest.Must(t, os.Mkdir(string(dir.Doubted()), 0o700))
	storetest.Must(t, dir.SetAside()) // which needs that name
	storetest.Equal(t, "disks kept", len(dir.Kept()), 1)
}

package counterfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/swapline/swapline/internal/cluster/proof"
	"github.com/swapline/swapline/internal/node/datadir"
)

func TestOnlyAnOldReleaseTripsTheGuard(t *testing.T) {
	m, dataDir := machine{runtimeDir: t.TempDir()}, t.TempDir()
	key := proof.Key{Cluster: 1, Member: datadir.NewID()}
	restart := func(after string, want bool) *Counter {
		t.Helper()
		c := open(t, m, "")
		c.NoteVolume("a", dataDir, false)
		dir, err := datadir.Open(dataDir)
		must(t, err)
		must(t, dir.Close())
		if c.Guarded(key) != want || c.Guarded(proof.Key{Cluster: 1, Member: 3}) {
			t.Fatalf("after %s, the disk was guarded: %t, or another was", after, !want)
		}
		return c
	}
	restart("no run", false).Guard(key, true)
	restart("a restart", true).Guard(key, true)
	if wire := datadir.Tripwire(dataDir); !strings.HasPrefix(wire, "/dev/shm/") {
		t.Errorf("%s is read-only or hidden under the old release's systemd unit", wire)
	}

	if _, err := os.Lstat(filepath.Join(dataDir, "member", "wal")); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("an old release's look for etcd's files gives %v", err)
	}
	restart("an old release's run", false).Guard(key, true)
	restart("the next restart", true)

	must(t, os.Remove(datadir.Tripwire(dataDir)))
	restart("a reboot", false).Guard(key, true)
	restart("the next restart", true).Guard(key, false)
	if _, err := os.Lstat(filepath.Join(dataDir, "member")); err == nil {
		t.Error("the link has outlasted the need for it")
	}
}

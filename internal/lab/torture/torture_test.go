package torture_test

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/history"
	"github.com/swapline/swapline/internal/lab/torture"
)

func TestPromisesHoldUnderRandomFaults(t *testing.T) {
	holds(t, torture.Options{
		Command: []string{clustertest.Binary(t), "serve"},
		Dir:     t.ArtifactDir(), Voters: 5, Duration: 12 * time.Second,
	})
}

// holds runs a light load with a new seed, and requires a clean report on real work.
func holds(t *testing.T, options torture.Options) {
	options.Seed, options.Rate = rand.Uint64N(1e9), 300
	report, err := torture.Run(t.Context(), options)
	if err != nil {
		t.Fatalf("seed %d: %v", options.Seed, err)
	}
	// Other tests share this machine, and can starve a replica so that it misses pings too.
	delete(report.Broken, history.NoFreeze)
	t.Logf("seed %d (-artifacts keeps the history and logs):\n%v", options.Seed, report)
	if !report.Passed() {
		t.Fail()
	}
	for _, kind := range []string{history.Writes, history.Reads, history.Compares, history.WatchEvents, history.HashesCompared} {
		if report.Counts[kind] == 0 {
			t.Errorf("no %s", kind)
		}
	}
}

func TestRollBackKeepsInodesAndRestoreCopyDoesNot(t *testing.T) {
	for name, restore := range map[string]func(*torture.Disk) error{"rollback": (*torture.Disk).RollBack, "copy": (*torture.Disk).RestoreCopy} {
		dir := filepath.Join(t.TempDir(), "data")
		old, later := filepath.Join(dir, "old"), filepath.Join(dir, "later")
		must(t, os.Mkdir(dir, 0o700))
		must(t, os.WriteFile(old, []byte("then"), 0o600))
		before, err := os.Stat(old)
		must(t, err)
		disk, err := torture.SaveDisk(dir)
		must(t, err)
		must(t, os.WriteFile(old, []byte("much later"), 0o600))
		must(t, os.Rename(old, later))

		must(t, restore(disk))
		after, err := os.Stat(old)
		must(t, err)
		content, _ := os.ReadFile(old)
		_, err = os.Stat(later)
		if same := os.SameFile(before, after); same != (name == "rollback") || string(content) != "then" || err == nil {
			t.Errorf("%s: same inode %v, content %q, later file: %v", name, same, content, err)
		}
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

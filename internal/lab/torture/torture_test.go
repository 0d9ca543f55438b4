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

func TestARaceInAReplicasLogFailsTheRun(t *testing.T) {
	report, err := torture.Run(t.Context(), torture.Options{
		Command: []string{"sh", "-c", `echo "WARNING: DATA RACE" >&2; exec "$0" serve "$@"`, clustertest.Binary(t)},
		Dir:     t.TempDir(), Voters: 1, Load: torture.Load{Rate: 100},
	})
	if must(t, err); report.Passed() || report.Broken[history.NoRace] == nil {
		t.Errorf("the report is:\n%v", report)
	}
}

// holds is holdsExcept for faults that restart replicas. A read can then wait for its connection, which
// passes for a freeze. TestNoReplicaFreezesInASwap judges that.
func holds(t *testing.T, options torture.Options) { holdsExcept(t, options, history.NoFreeze) }

// holdsExcept runs a light load with a new seed, and requires a clean report on real work.
func holdsExcept(t *testing.T, options torture.Options, unjudged ...history.Promise) {
	options.Seed, options.Rate = rand.Uint64N(1e9), 300
	report, err := torture.Run(t.Context(), options)
	if err != nil {
		t.Fatalf("seed %d: %v", options.Seed, err)
	}
	for _, promise := range unjudged {
		delete(report.Broken, promise)
	}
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

//go:build faults

package torture_test

import (
	"context"
	"errors"
	"math"
	"path/filepath"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/history"
	"github.com/swapline/swapline/internal/lab/torture"
	"github.com/swapline/swapline/internal/lab/torture/simulated"
)

func simulatedDisks(t *testing.T, dir string, nodes int) simulated.Disks {
	disks, err := simulated.NewDisks(dir, nodes)
	must(t, err)
	return disks
}

// The log is short, so most partitions end in a swap. Time for which the machine starves a replica is not charged.
//
// Promises: read-6.
func TestNoReplicaFreezesInASwap(t *testing.T) {
	holdsExcept(t, torture.Options{
		Command: []string{clustertest.Binary(t), "serve"}, Dir: t.ArtifactDir(),
		Voters: 3, ReadReplicas: 1, Duration: 12 * time.Second, Faults: []string{"partition", "defragment", "move-leader"},
	})
}

func TestBallastMayHaveTheLargestValuesThatItsFlagAllows(t *testing.T) {
	t.Parallel()
	report, err := torture.Run(t.Context(), torture.Options{
		Command: []string{clustertest.Binary(t), "serve"}, Dir: t.ArtifactDir(), Voters: 1,
		Load: torture.Load{Rate: 100, Ballast: 8 << 20, BallastValue: math.MaxUint16},
	})
	if must(t, err); !report.Passed() {
		t.Error(report)
	}
}

func TestPromisesHoldOnSickDisks(t *testing.T) {
	t.Parallel()
	dir := t.ArtifactDir()
	holds(t, torture.Options{
		Command: []string{clustertest.Binary(t, "-tags=crashpoints"), "serve"}, Dir: dir, Disks: simulatedDisks(t, dir, 4),
		Voters: 3, ReadReplicas: 1, Duration: 45 * time.Second,
		Faults: []string{"slow-disks", "hung-disk", "failed-sync", "lost-write", "lost-write", "kill", "broken-install"},
	})
}

func TestPromisesHoldWhenEveryKillIsAPowerCut(t *testing.T) {
	t.Parallel()
	dir := t.ArtifactDir()
	disks := simulatedDisks(t, dir, 3)
	holds(t, torture.Options{
		Command: []string{clustertest.Binary(t, "-tags=crashpoints"), "serve"}, Dir: dir, Disks: disks,
		Voters: len(disks), Duration: time.Minute, Faults: []string{"kill", "kill-all", "broken-install", "defragment", "wipe", "broken-rejoin", "member"},
	})
}

// The recorder is told nothing of the faults, and must raise no false alarm.
func TestRecordingToleratesFaultsThatItCannotSee(t *testing.T) {
	t.Parallel()
	load := torture.Load{Rate: 300, Ballast: 4 << 20, BallastRate: 100}
	c := clustertest.Start(t, cluster.Options{Size: 3, Flags: torture.ShortLog(load)})
	recording, stop := context.WithCancel(t.Context())
	faults := func() {
		defer stop()
		for _, node := range c.Nodes() {
			node.Pause()
			time.Sleep(2 * time.Second)
			if err := errors.Join(node.Restart(), node.WaitHealthy(t.Context())); err != nil {
				t.Error(err)
			}
			time.Sleep(3 * time.Second)
		}
	}
	path := filepath.Join(t.ArtifactDir(), torture.HistoryFile)
	must(t, torture.Record(recording, torture.Remote{
		Load: load, Endpoints: c.Endpoints(), Path: path, Duration: time.Minute, Began: func() { go faults() },
	}))
	report, err := torture.Check(path)
	must(t, err)
	if !report.Passed() || report.Counts[history.SilentReads] == 0 || report.Counts[history.Installs] == 0 {
		t.Errorf("want a pass, with installs and with reads that a pause held up:\n%v", report)
	}
}

// Promises: read-11.
func TestPromisesHoldWithPartialReplicasTLSAndAuth(t *testing.T) {
	t.Parallel()
	holds(t, torture.Options{
		Load: torture.Load{PartialReplicas: 2}, Command: []string{clustertest.Binary(t), "serve"}, Dir: t.ArtifactDir(),
		Voters: 3, Secure: true, Duration: 30 * time.Second,
	})
}

func TestPromisesHoldWithReadReplicasTLSAndAuth(t *testing.T) {
	t.Parallel()
	holds(t, torture.Options{
		Command: []string{clustertest.Binary(t), "serve"}, Dir: t.ArtifactDir(),
		Voters: 3, ReadReplicas: 3, Secure: true, Duration: time.Minute,
	})
}

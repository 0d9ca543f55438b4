//go:build faults

package torture_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/history"
	"github.com/swapline/swapline/internal/lab/torture"
	"github.com/swapline/swapline/internal/storage/vfs/fault"
)

// tearingDisks lose a random part of what was not synced.
type tearingDisks []*fault.Disk

func (d tearingDisks) Env(node int) []string   { return []string{d[node].Env()} }
func (d tearingDisks) PowerCut(node int) error { return d[node].TornPowerCut(rand.Uint64()) }
func (d tearingDisks) Settle(node int) error   { return d[node].Settle() }

func dataDir(dir string, node int) string { return filepath.Join(dir, fmt.Sprint("replica-", node+1)) }

func threeTearingDisks(t *testing.T, dir string) (disks tearingDisks) {
	for node := range 3 {
		disk, err := fault.NewDisk(t.TempDir(), dataDir(dir, node))
		must(t, err)
		disks = append(disks, disk)
	}
	return disks
}

func TestPromisesHoldWhenEveryKillIsAPowerCut(t *testing.T) {
	t.Parallel()
	dir := t.ArtifactDir()
	disks := threeTearingDisks(t, dir)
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

func TestPromisesHoldWithReadReplicasTLSAndAuth(t *testing.T) {
	t.Parallel()
	holds(t, torture.Options{
		Command: []string{clustertest.Binary(t), "serve"}, Dir: t.ArtifactDir(),
		Voters: 3, ReadReplicas: 3, Secure: true, Duration: time.Minute,
	})
}

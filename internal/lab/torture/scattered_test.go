//go:build faults

package torture_test

import (
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/torture"
	"github.com/swapline/swapline/internal/lab/torture/simulated"
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/storage/btree"
	"github.com/swapline/swapline/internal/storage/vfs"
)

// Changes wait in a tree's buffers only if it is large, and the cleaner has work
// only in a store that has been busy for some seconds. The other runs have neither.
func TestPromisesHoldWithALargeIndexAndABusyCleaner(t *testing.T) {
	t.Parallel()
	dir := t.ArtifactDir()
	disks := &inspectedDisks{Disks: simulatedDisks(t, dir, 3), dir: dir}
	holds(t, torture.Options{
		Load:    torture.Load{Ballast: 8 << 20, BallastValue: 128, BallastRate: 2000},
		Command: []string{clustertest.Binary(t, "-tags=crashpoints"), "serve"}, Dir: dir, Disks: disks,
		Voters: len(disks.Disks), Duration: 80 * time.Second, Rest: 8 * time.Second,
		Faults: []string{"kill", "kill", "broken-install", "defragment"},
	})
	for node, disk := range disks.Disks {
		if passed, err := disk.Passed(); err != nil || !slices.Contains(passed, "clean.extent") {
			t.Errorf("the cleaner of node %d never ran (%v)", node, err)
		}
	}
	t.Logf("power cuts left %d files with buffered changes, and %d with dead records", disks.buffering.Load(), disks.littered.Load())
	if disks.buffering.Load() == 0 || disks.littered.Load() == 0 {
		t.Error("the run did not reach both")
	}
}

// inspectedDisks count what the storage files held when their power was cut.
type inspectedDisks struct {
	simulated.Disks
	dir                 string
	buffering, littered atomic.Int64
}

func (d *inspectedDisks) PowerCut(node int) error {
	if err := d.Disks.PowerCut(node); err != nil {
		return err
	}
	// A replica that was hit early has no file yet. A broken one is for the replica to find.
	if path, err := backend.NewestFile(filepath.Join(simulated.DataDir(d.dir, node), "replica", "state")); err == nil {
		_ = d.inspect(path)
	}
	return nil
}

func (d *inspectedDisks) inspect(path string) error {
	file, err := vfs.OpenReadOnly(path)
	if err != nil {
		return err
	}
	defer file.Close()
	_, last, err := btree.Open(file, btree.NewCache(0))
	if err != nil {
		return err
	}
	if last.Usage().Garbage > 0 {
		d.littered.Add(1)
	}
	buffers, err := last.Buffers(int(schema.IndexBucket))
	if buffers > 0 {
		d.buffering.Add(1)
	}
	return err
}

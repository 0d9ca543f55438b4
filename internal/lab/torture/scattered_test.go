//go:build faults

package torture_test

import (
	"encoding/binary"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/bbolt"

	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/torture"
	"github.com/swapline/swapline/internal/lab/torture/simulated"
	"github.com/swapline/swapline/internal/storage/backend"
)

// A flush defers changes only in a large index, and compaction spares garbage
// only in a store that has been busy for some seconds. The other runs have neither.
func TestPromisesHoldWithDeferredEntriesAndSparedGarbage(t *testing.T) {
	t.Parallel()
	dir := t.ArtifactDir()
	disks := &inspectedDisks{Disks: simulatedDisks(t, dir, 3), dir: dir}
	holds(t, torture.Options{
		Load:    torture.Load{Ballast: 8 << 20, BallastValue: 128, BallastRate: 2000},
		Command: []string{clustertest.Binary(t, "-tags=crashpoints"), "serve"}, Dir: dir, Disks: disks,
		Voters: len(disks.Disks), Duration: 80 * time.Second, Rest: 8 * time.Second,
		Faults: []string{"kill", "kill", "broken-install", "defragment"},
	})
	t.Logf("power cuts left %d files with deferred entries, and %d with spared garbage", disks.deferring.Load(), disks.sparing.Load())
	if disks.deferring.Load() == 0 || disks.sparing.Load() == 0 {
		t.Error("the run did not reach both")
	}
}

// inspectedDisks count what the storage files held when their power was cut.
type inspectedDisks struct {
	simulated.Disks
	dir                string
	deferring, sparing atomic.Int64
}

func (d *inspectedDisks) PowerCut(node int) error {
	if err := d.Disks.PowerCut(node); err != nil {
		return err
	}
	// A replica that was hit early has no file yet. A broken one is for the replica to find.
	if path, err := backend.NewestFile(filepath.Join(simulated.DataDir(d.dir, node), "replica", "state")); err == nil {
		if db, err := bbolt.Open(path, 0, &bbolt.Options{ReadOnly: true, Timeout: time.Second}); err == nil {
			defer db.Close()
			return db.View(d.inspect)
		}
	}
	return nil
}

// inspect follows docs/file-format.md.
func (d *inspectedDisks) inspect(tx *bbolt.Tx) error {
	if key, _ := tx.Bucket([]byte("j")).Cursor().First(); key != nil {
		d.deferring.Add(1)
	}
	const checksumSize, fieldsWithoutLap = 4, 3
	cursor, fields := tx.Bucket([]byte("a")).Get([]byte("sweep")), 0
	for ; len(cursor) > checksumSize; fields++ {
		_, size := binary.Uvarint(cursor)
		cursor = cursor[size:]
	}
	if fields > fieldsWithoutLap {
		d.sparing.Add(1)
	}
	return nil
}

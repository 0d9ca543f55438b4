package backend

import (
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swapline/swapline/internal/storage/btree"
	"github.com/swapline/swapline/internal/storage/vfs"
	"github.com/swapline/swapline/internal/wait/waittest"
)

// coldReplica returns a replica whose file of 40,000 revisions is not in memory.
func coldReplica(t *testing.T) (*replica, *device) {
	r := newReplica(t)
	r.install(r.stage(snapshotAt(t, 40_000, 0)))
	d := r.view.Load().base.file.device
	check(t, unix.Fadvise(int(d.Fd()), 0, 0, unix.FADV_DONTNEED))
	if cached, known := d.ReadCached(make([]byte, 1), 1<<20); cached || !known {
		t.Skip("this file system keeps files in memory")
	}
	return r, d
}

func TestWarmingAColdFileMakesItDiskBound(t *testing.T) {
	r, d := coldReplica(t)
	for _, warming := range []bool{false, true} {
		check(t, unix.Fadvise(int(d.Fd()), 0, 0, unix.FADV_DONTNEED))
		d.warming.Store(warming)
		_, err := d.ReadAt(make([]byte, bulkSize), 2<<20)
		if check(t, err); (d.boundUntil.Load() != 0) != warming {
			t.Fatalf("with warming %t, DiskBound is %t", warming, r.DiskBound())
		}
	}
}

func TestAFileIsDiskBoundWhileAReadIsStuck(t *testing.T) {
	r, d := coldReplica(t)
	for range maxDiskReads {
		d.diskReads <- struct{}{}
	}
	var stuck sync.WaitGroup
	stuck.Go(func() { r.expect(40_000) })
	waittest.Until(t, "the file is disk-bound", r.DiskBound)
	time.Sleep(2 * boundFor)
	if !r.DiskBound() {
		t.Error("the file is no longer disk-bound, though the read has not ended")
	}
	for range maxDiskReads {
		<-d.diskReads
	}
	stuck.Wait()
	waittest.Until(t, "that has passed", func() bool { return !r.DiskBound() })
}

func TestOpenReadsLittleOfTheFile(t *testing.T) {
	r := newReplica(t)
	r.applyTo(40_000)
	check(t, r.Close())
	var reads atomic.Int32
	r.beforeRead.Store(new(func() error { reads.Add(1); return nil }))
	open := r.limits.openEngine
	r.limits.openEngine = func(d btree.Device, c *btree.Cache) (*btree.File, *btree.Snapshot, error) {
		defer r.beforeRead.Store(nil)
		return open(d, c)
	}
	if check(t, r.open()); reads.Load() > 3 {
		t.Fatalf("opening took %d reads, for two roots and a manifest", reads.Load())
	}
}

// The system reports a write that it has dropped only once, and that may be an
// earlier extent of the cleaner's. The next sync succeeds, and a root would name the extent.
//
// Promises: disk-8.
func TestWriteThatAFullDiskDropsIsNeverCommitted(t *testing.T) {
	r := healthyReplica(t)
	r.view.Load().base.file.device.backlog.send = func(int64, int64) (time.Duration, error) { return 0, syscall.ENOSPC }
	r.compact(10)
	if r.Defragment(patient(t)) == nil {
		t.Fatal("the cleaner wrote nothing")
	}
	if r.applyTo(1001); r.Flush(patient(t)) == nil {
		t.Fatal("the file took another commit")
	}
	if err := receive(t, "the report", r.failures); errors.Is(err, vfs.ErrDamaged) {
		t.Errorf("got %v, want an I/O error that is not damage", err)
	}
	r.restart()
	r.expect(1000)
}

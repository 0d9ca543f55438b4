package backend

import (
	"encoding/binary"
	"io"
	"os"
	"slices"
	"sync"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/swapline/swapline/internal/wait/waittest"
)

// churn applies and compacts 200 entries, so the bytes in use stay the same.
func (r *replica) churn() {
	r.applyTo(r.mark().Index + 200)
	r.compact(r.mark().Revision - 100)
	check(r.t, r.AwaitSwept(patient(r.t), r.mark().Floor))
}

// stalledWriter takes nothing until it is closed.
type stalledWriter chan struct{}

func (w stalledWriter) Write(p []byte) (int, error) {
	<-w
	return len(p), nil
}

func TestBackupThatStopsReadingCannotGrowTheFileWithoutBound(t *testing.T) {
	const allowed = 2 << 20
	r := newReplica(t, func(l *limits) { l.pinGrowth, l.sweepBytes = allowed, 1<<20 })
	r.churn()
	c, err := r.Checkpoint(patient(t))
	check(t, err)
	defer c.Release()
	client := make(stalledWriter)
	backup := inBackground(func() error { _, err := c.WriteTo(client); return err })

	for range 60 { // 12 MB of writes
		r.churn()
	}
	size, _ := r.Size()
	close(client)
	expectError(t, "the backup", receive(t, "the backup", backup), ErrPinExpired)
	if size > c.Size()+2*allowed {
		t.Fatalf("the file grew from %d to %d bytes", c.Size(), size)
	}
}

func TestScanThatHoldsARetiredFileExpires(t *testing.T) {
	r := newReplica(t, func(l *limits) { l.pinTime = 10 * time.Millisecond })
	r.applyTo(100)
	r.flush()
	scan := r.Pin()
	r.install(r.stage(snapshotAt(t, 500, 0)))
	receive(t, "the view's expiry", scan.Expired())
	expectError(t, "the scan", stateError(scan), ErrPinExpired)
	scan.Release()
	r.awaitOneFile()
	r.expect(500)
}

func TestApplierNeverExpires(t *testing.T) {
	r := newReplica(t, func(l *limits) { l.pinTime = 0 })
	r.applyTo(100)
	b := r.Begin()
	r.flush()
	receive(t, "the expiry of the batch's view", b.parent.Expired())
	applyEntries(b, 200)
	check(t, stateError(b))
	b.Publish()
	r.expect(200)
}

// A remap would wait for the pinned view forever.
func TestFileGrowsUnderAReaderWithoutARemap(t *testing.T) {
	r := newReplica(t)
	grow := func() {
		v := r.Pin()
		defer v.Release()
		before, _ := r.Size()
		r.applyTo(r.mark().Index + 3*uint64(before)/512)
		r.flush()
		if after, _ := r.Size(); after < 2*before || len(v.base.file.mapped) < 8*int(r.opts.Quota) {
			t.Fatalf("the file grew from %d to %d bytes in a map of %d", before, after, len(v.base.file.mapped))
		}
		check(t, stateError(v))
	}
	grow()
	r.install(r.stage(snapshotAt(t, 1000, 0)))
	grow()
	check(t, r.Defragment(patient(t)))
	grow()
}

func TestDefragmentationReclaimsFreePagesAndTheirList(t *testing.T) {
	r := newReplica(t, func(l *limits) { l.sweepBytes = 1 << 20 })
	r.applyTo(20_000)
	r.flush()
	r.compact(19_000)
	check(t, r.AwaitSwept(patient(t), 19_000))
	before, inUse := r.Size()
	if inUse > before/5 || r.Fragmented() {
		t.Fatalf("%d of %d bytes are in use; within the reserve, yet Fragmented is %t", inUse, before, r.Fragmented())
	}
	check(t, r.Defragment(patient(t)))
	if after, _ := r.Size(); after > 2*inUse {
		t.Fatalf("the file went from %d to %d bytes, with %d in use", before, after, inUse)
	}
	r.restart()
	r.expect(20_000)
}

func TestChangesAreFlushedWithoutBeingAsked(t *testing.T) {
	r := newReplica(t, func(l *limits) { l.flushEvery = 5 * time.Millisecond })
	for index := range uint64(5) {
		r.applyTo(index + 1)
		waittest.Until(t, "the entry is flushed", func() bool { return r.Flushed().Index == index+1 })
	}
}

// resident reports whether all of a page-aligned part of a map is in memory.
func resident(part []byte) bool {
	status := make([]byte, len(part)/os.Getpagesize())
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&part[0])), uintptr(len(part)), uintptr(unsafe.Pointer(&status[0])))
	return errno != 0 || !slices.ContainsFunc(status, func(s byte) bool { return s&1 == 0 })
}

// evict drops a file from memory, and reports whether the file system allows it.
func evict(b *base) bool {
	return unix.Madvise(b.data, unix.MADV_DONTNEED) == nil &&
		unix.Fadvise(int(b.file.raw.Fd()), 0, 0, unix.FADV_DONTNEED) == nil && !resident(b.data[len(b.data)/2:])
}

// pinColdFile returns a replica whose file of 40,000 revisions is not in memory, and a view of it.
func pinColdFile(t *testing.T) (*replica, *View) {
	r := newReplica(t)
	r.install(r.stage(snapshotAt(t, 40_000, 0)))
	v := r.Pin()
	t.Cleanup(v.Release)
	if !evict(v.base) {
		t.Skip("this file system keeps files in memory")
	}
	return r, v
}

func TestColdFileIsNoticedAndFetchedBeforeItIsTouched(t *testing.T) {
	_, v := pinColdFile(t)
	faults := func() int64 {
		var usage unix.Rusage
		check(t, unix.Getrusage(unix.RUSAGE_SELF, &usage))
		return usage.Majflt
	}
	for i := uint64(1); v.base.cache.coldUntil.Load() == 0; i += 37 {
		evict(v.base)
		_, err := v.Get(historyBucket, revisionKey(i%40_000))
		check(t, err)
	}
	evict(v.base)
	before := faults()
	check(t, stateError(v))
	if n := faults() - before; n > int64(v.base.meta.Pages)/20 {
		t.Fatalf("%d page faults waited for the disk, in a file of %d pages", n, v.base.meta.Pages)
	}
}

func TestWarmingAFileKeepsItCold(t *testing.T) {
	_, v := pinColdFile(t)
	v.base.cache.coldUntil.Store(0)
	if v.base.cache.load(v.base.data); v.base.cache.coldUntil.Load() == 0 {
		t.Fatal("readers are left to find out by their faults")
	}
}

func TestAFileIsDiskBoundWhileAReadIsStuck(t *testing.T) {
	r, v := pinColdFile(t)
	cache := v.base.cache
	for range maxDiskReads {
		cache.diskReads <- struct{}{}
	}
	var stuck sync.WaitGroup
	stuck.Go(func() { cache.probe(v.base.data, 0) })
	waittest.Until(t, "the file is disk-bound", r.DiskBound)
	time.Sleep(2 * boundFor)
	if !r.DiskBound() {
		t.Error("the file is no longer disk-bound, though the read has not ended")
	}
	for range maxDiskReads {
		<-cache.diskReads
	}
	stuck.Wait()
	waittest.Until(t, "that has passed", func() bool { return !r.DiskBound() })
}

func TestOpenReadsLittleOfTheFile(t *testing.T) {
	r := newReplica(t)
	r.applyTo(40_000)
	r.flush()
	check(t, r.Close())
	path, err := NewestFile(r.dir)
	check(t, err)
	image, err := OpenFile(path)
	check(t, err)
	evicted := evict(image.base)
	check(t, image.Close())
	if !evicted {
		t.Skip("this file system keeps files in memory")
	}

	f, b, err := openFile(path, minMapSize, false)
	check(t, err)
	defer func() { b.release(); check(t, r.closeFile(f)) }()
	if f.cache.coldUntil.Load() == 0 {
		t.Error("opening did not find the file cold")
	}
	read := 0
	for id := range b.count() {
		if resident(b.data[id*pageSize:][:pageSize]) {
			read++
		}
	}
	if read > int(b.count())/5 {
		t.Fatalf("opening read %d of %d pages", read, b.count())
	}
}

func TestPointReadsAllocateNothing(t *testing.T) {
	r := newReplica(t)
	r.applyTo(5000)
	r.flush()
	r.applyTo(5050)
	keys := [][]byte{revisionKey(10), revisionKey(5010), revisionKey(9999)}
	if n := testing.AllocsPerRun(1000, func() {
		v := r.Pin()
		defer v.Release()
		for _, key := range keys {
			_, err := v.Get(historyBucket, key)
			check(t, err)
		}
	}); n != 0 {
		t.Fatalf("%v allocations", n)
	}
}

func BenchmarkPointRead(b *testing.B) {
	const entries = 200_000
	r := newReplica(b)
	r.applyTo(entries)
	r.flush()
	b.ResetTimer()
	b.RunParallel(func(pb *testing.PB) {
		key := revisionKey(0)
		for i := uint64(time.Now().UnixNano()); pb.Next(); i += 7919 {
			binary.BigEndian.PutUint64(key, 1+i%40_000)
			v := r.Pin()
			if value, err := v.Get(historyBucket, key); value == nil {
				b.Error("no value: ", err)
			}
			v.Release()
		}
	})
}

func TestLargeSweepIsSplitWithItsPutsLast(t *testing.T) {
	r := newReplica(t)
	r.applyTo(1000)
	r.flush()
	v := r.Pin()
	defer v.Release()
	writes := noChanges.fork()
	writes.set(keysBucket, put([]byte("cursor"), nil))
	for i := range uint64(10) { // each on its own leaf
		writes.set(historyBucket, change{key: revisionKey(100*i + 1)})
	}
	writes.set(historyBucket, change{key: revisionKey(2)})
	parts, err := v.base.split(writes, 4)
	check(t, err)
	var sizes []int
	for _, part := range parts {
		sizes = append(sizes, part.len())
	}
	if _, last := parts[len(parts)-1].get(keysBucket, []byte("cursor")); !last || !slices.Equal(sizes, []int{5, 4, 3}) {
		t.Fatalf("parts of %v writes; the put is in the last: %t", sizes, last)
	}
}

func TestCrowdOfStalledScansExpiresAndACheckpointDoesNot(t *testing.T) {
	r := newReplica(t, func(l *limits) { l.crowdedPinTime = 0 })
	r.applyTo(10)
	c, err := r.Checkpoint(patient(t))
	check(t, err)
	defer c.Release()
	var scans []*View
	for i := range uint64(maxPinned) {
		r.applyTo(11 + i)
		r.flush()
		scans = append(scans, r.Pin())
		defer scans[i].Release()
	}
	expectError(t, "the oldest scan", stateError(scans[0]), ErrPinExpired)
	check(t, stateError(scans[maxPinned-1]))
	_, err = c.WriteTo(io.Discard)
	check(t, err)
}

func TestReaderThatOutlivesCloseDeletesNothing(t *testing.T) {
	r := newReplica(t, func(l *limits) { l.closeWait = 10 * time.Millisecond })
	scan := r.Pin()
	path := scan.base.file.path
	r.install(r.stage(snapshotAt(t, 10, 0)))
	if r.Close() == nil {
		t.Fatal("Close did not report the pinned view")
	}
	check(t, os.Remove(path))
	check(t, os.WriteFile(path, []byte("the next replica's"), 0o600))
	scan.Release()
	r.workers.Wait()
	_, err := os.Stat(path)
	check(t, err)
}

func TestPagesThatAPinHoldsAreNoReasonToDefragment(t *testing.T) {
	r := newReplica(t)
	rewrite := func() {
		b := r.Begin()
		b.Put(keysBucket, []byte("large"), make([]byte, freeReserve/8))
		b.Publish()
		r.flush()
	}
	rewrite()
	image, err := r.Checkpoint(patient(t))
	check(t, err)
	defer image.Release()
	for range 12 {
		rewrite()
	}
	if size, inUse := r.Size(); size < 2*inUse+freeReserve || r.Fragmented() {
		t.Fatalf("under a pin, %d of %d bytes are in use, and Fragmented is %t", inUse, size, r.Fragmented())
	}
	image.Release()
	waittest.Until(t, "the file counts as fragmented", func() bool {
		r.applyTo(r.mark().Index + 1)
		r.flush()
		return r.Fragmented()
	})
}

func TestDefragmentationOutrunsWrites(t *testing.T) {
	r := newReplica(t, func(l *limits) { l.copyBytes, l.flushBytes, l.overlayBytes = 4<<10, 1, 1 })
	r.applyTo(100)
	r.flush()
	done := inBackground(func() error { return r.Defragment(patient(t)) })
	for { // each flush appends as much as twenty steps copy
		select {
		case err := <-done:
			check(t, err)
			r.expect(r.mark().Index)
			return
		case <-r.Room():
			r.applyTo(r.mark().Index + 100)
		}
	}
}

package backend

import (
	"os"
	"runtime"
	"sync"
	"testing"

	"github.com/swapline/swapline/internal/wait/waittest"
)

// These are the three ways in which a swap goes wrong under load. Each story
// starts from the same worst moment.

// A busyReplica is at index 1200. Its flusher is stopped in mid-flush, with a
// compaction to 900 and a defragmentation both half done. A compaction to 1150
// and a second defragmentation are queued, each with a caller waiting.
type busyReplica struct {
	*replica
	old    *generation
	resume func()

	compactions, defragmentations [2]<-chan error // the running one, then the queued
}

func newBusyReplica(t *testing.T) *busyReplica {
	r := &busyReplica{replica: newReplica(t)}
	r.applyTo(1000)
	r.restart()
	r.old = r.view.Load().generation
	waittest.Until(t, "the file has been checked", func() bool { return !r.old.file.device.warming.Load() })

	// Line up both jobs while the flusher is held, so that they start together.
	awaitHold, release := r.pauseFlusher(func(*Sweep) bool { return true })
	r.applyTo(1050)
	r.old.urgent.Raise()
	awaitHold()
	r.applyTo(1100)
	r.askForWork(0, 900)
	r.compact(900) // second, or the defragmentation would wait for it
	awaitPause, resume := r.pauseFlusher(func(s *Sweep) bool {
		return r.old.defrag != nil && s.base.mark.Floor == 900
	})
	release()
	awaitPause()
	r.resume = resume
	if oldest := r.oldestRevision(); oldest <= 1 || oldest >= 900 || !r.old.file.engine.Purging() {
		t.Fatalf("the jobs are not half done: the oldest revision is %d", oldest)
	}

	r.applyTo(1200)
	r.compact(1150)
	r.askForWork(1, 1150)
	return r
}

func (r *busyReplica) askForWork(i int, floor int64) {
	ctx := patient(r.t)
	r.compactions[i] = inBackground(func() error { return r.AwaitSwept(ctx, floor) })
	r.defragmentations[i] = inBackground(func() error { return r.Defragment(ctx) })
	waittest.Until(r.t, "the defragmentation is queued", func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		return r.old.queuedDefrag != nil
	})
}

// awaitOldFlusher lets the old flusher go on, and waits until it has stopped.
func (r *busyReplica) awaitOldFlusher() {
	r.t.Helper()
	r.resume()
	for _, done := range r.defragmentations {
		expectError(r.t, "a defragmentation of the old file", receive(r.t, "a defragmentation", done), ErrSuperseded)
	}
}

// Failure 1: for a while two files are open, and a batch lands on the old one.
//
// Promises: write-1.
func TestSwapLosesNoBatchToTheOldFile(t *testing.T) {
	r := newBusyReplica(t)
	staged := r.stage(snapshotAt(t, 2000, 1150))

	// Both files are open. The applier goes on with entries that the snapshot
	// covers, even after the commit point.
	r.applyTo(1250)
	check(t, staged.Commit())
	r.applyTo(1300)
	r.expect(1300)

	// The old flusher goes on into its commit, where the disk is slow.
	syncing, synced := make(chan struct{}), make(chan struct{})
	finishCommit := sync.OnceFunc(func() { close(synced) })
	defer finishCommit()
	r.beforeSync.Store(new(func() error {
		r.beforeSync.Store(nil)
		close(syncing)
		<-synced
		return nil
	}))
	r.resume()
	receive(t, "the old file's sync", syncing)

	r.Install(staged)
	r.expect(2000)
	r.applyTo(2100) // acknowledged, and only in memory

	// The old file's commit now succeeds, late. It must change nothing.
	finishCommit()
	r.awaitOldFlusher()
	r.expect(2100)
	r.awaitOneFile()
	if flushed := r.Flushed().Index; flushed < 2000 {
		t.Fatalf("the old file's flush set the durable index back to %d", flushed)
	}
	r.applyTo(2200)
	r.restart()
	r.expect(2200)
}

// Failure 2: compaction and the swap wait for each other, or compaction ends up
// removing revisions from the new file by the old file's floor.
//
// Promises: swap-2.
func TestSwapNeitherWaitsForCompactionNorInheritsIt(t *testing.T) {
	r := newBusyReplica(t)

	// No real snapshot has a lower floor than the replica. This one does, so
	// that any use of the old floors, 900 and 1150, destroys something.
	r.install(r.stage(snapshotAt(t, 2000, 500)))
	r.expect(2000) // and the old flusher is still stopped
	check(t, r.AwaitSwept(patient(t), 500))

	r.awaitOldFlusher()
	r.awaitOneFile()
	r.applyTo(2100)
	r.flush()
	r.expect(2100)
	if oldest := r.oldestRevision(); oldest != 500 {
		t.Fatalf("the new file's history starts at %d, want its own floor, 500", oldest)
	}

	// Those who wait for a physical compaction are not told that it is done
	// until it is, on the file that is live.
	if len(r.compactions[0]) > 0 || len(r.compactions[1]) > 0 {
		t.Fatal("a compaction was acknowledged that the live file has not had")
	}
	r.compact(1150)
	r.flush()
	for _, done := range r.compactions {
		check(t, receive(t, "a physical compaction", done))
	}
	if oldest := r.oldestRevision(); oldest != 1150 {
		t.Fatalf("after compaction the history starts at %d, want 1150", oldest)
	}
	r.restart()
	r.expect(2100)
}

// Failure 3: scans hold the old file and reads copy the write buffer, so that
// the swap stalls reads or doubles memory.
//
// Promises: read-6.
func TestSwapUnderScansStallsNoReadAndCopiesNothing(t *testing.T) {
	const readers = 20_000
	r := newBusyReplica(t)
	staged := r.stage(snapshotAt(t, 2000, 1150))
	oldPath := r.old.file.path

	// 20,000 reads are in progress, over a buffer of unflushed writes.
	views, key := make([]*View, readers), keyAt(1200)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for i := range views {
		views[i] = r.Pin()
		_, err := views[i].Get(keysBucket, key)
		check(t, err)
	}
	runtime.ReadMemStats(&after)
	releaseAll := sync.OnceFunc(func() {
		for _, v := range views {
			v.Release()
		}
	})
	defer releaseAll()
	if perRead := (after.TotalAlloc - before.TotalAlloc) / readers; perRead > 8 {
		t.Fatalf("each read allocated %d bytes", perRead)
	}

	// The swap happens in the middle of a scan. It does not wait, and new reads
	// are answered from the new file at once.
	scanned := 0
	check(t, views[0].Scan(historyBucket, revisionKey(1150), nil, func(_, _ []byte) bool {
		if scanned++; scanned == 10 {
			r.install(staged)
			r.expect(2000)
			r.resume()
			expectError(t, "the defragmentation", receive(t, "the old flusher", r.defragmentations[0]), ErrSuperseded)
		}
		return true
	}))
	if scanned != 51 {
		t.Fatalf("the scan saw %d revisions, want the 51 of the state that it began on", scanned)
	}

	// The old file stays whole until the last of them is done, and no longer.
	check(t, stateError(views[readers-1]))
	_, err := os.Stat(oldPath)
	check(t, err)
	releaseAll()
	r.awaitOneFile()
	r.expect(2000)
}

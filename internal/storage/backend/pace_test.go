package backend

import (
	"bytes"
	"os"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/wait/waittest"
)

// sendingReplica returns a replica with 5,000 revisions whose file is pinned by
// a checkpoint, and which has since been told to compact most of them.
func sendingReplica(t *testing.T) (*replica, *Checkpoint) {
	r := newReplica(t, func(l *limits) { l.flushEvery, l.sweepBytes = 5*time.Millisecond, 1<<20 })
	r.applyTo(5000)
	image, err := r.Checkpoint(patient(t))
	check(t, err)
	t.Cleanup(image.Release)
	r.compact(4000)
	r.flush()
	return r, image
}

func (r *replica) hasRevision(index uint64) bool {
	v := r.Pin()
	defer v.Release()
	value, err := v.Get(historyBucket, revisionKey(index))
	check(r.t, err)
	return value != nil
}

func TestSweepWaitsForACheckpointToEnd(t *testing.T) {
	r, image := sendingReplica(t)
	r.applyTo(5100)
	r.flush()
	if !r.hasRevision(1) {
		t.Fatal("the file was swept under a checkpoint")
	}
	image.Release()
	waittest.Until(t, "the sweep goes on", func() bool { return !r.hasRevision(3999) })
}

func TestSweepThatIsAwaitedDoesNotWaitForACheckpoint(t *testing.T) {
	r, _ := sendingReplica(t)
	check(t, r.AwaitSwept(patient(t), 4000))
	if r.hasRevision(3999) {
		t.Fatal("a compacted revision is still there")
	}
}

func TestSweepThatIsOverdueDoesNotWaitForACheckpoint(t *testing.T) {
	r, _ := sendingReplica(t)
	r.applyTo(10_000)
	waittest.Until(t, "the sweep goes on", func() bool { return !r.hasRevision(3999) })
}

// pacedReplica returns a busy replica that has been told to compact 4,000 of its
// revisions, and whose sweep counts each step as days of writes.
func pacedReplica(t *testing.T) *replica {
	r := newReplica(t, func(l *limits) { l.sweepBytes, l.sweepPause, l.busyRate = 1<<20, time.Hour, 0 })
	r.applyTo(5000)
	r.flush()
	check(t, r.AwaitSwept(patient(t), 0))
	daysOfWrites := func(s *Sweep) { s.Passed(1 << 30) }
	r.beforeSweep.Store(&daysOfWrites)
	r.compact(4000)
	r.flush()
	return r
}

func TestBusySweepKeepsItsPaceUntilSomeoneWaits(t *testing.T) {
	r := pacedReplica(t)
	for index := uint64(5001); index < 5020; index++ {
		r.applyTo(index)
		r.flush()
	}
	if oldest := r.oldestRevision(); oldest != 51 {
		t.Fatalf("the history starts at %d, want 51: one step", oldest)
	}
	check(t, r.AwaitSwept(patient(t), 4000))
	if oldest := r.oldestRevision(); oldest != 4000 {
		t.Fatalf("the history starts at %d, want 4000", oldest)
	}
}

func TestSweepGoesOnAfterAStepOverSkippedRevisions(t *testing.T) {
	r := newReplica(t, func(l *limits) { l.sweepPause, l.busyRate = time.Millisecond, 1 })
	r.applyTo(1000)
	skipped := func(s *Sweep) { s.Passed(1 << 55) }
	r.beforeSweep.Store(&skipped)
	r.compact(900)
	r.flush()
	waittest.Until(t, "the history starts at the floor", func() bool { return r.oldestRevision() == 900 })
}

func TestDefragmentationWaitsForTheCompactionBeforeIt(t *testing.T) {
	r := newReplica(t, func(l *limits) { l.copyBytes = 1 << 30 })
	r.applyTo(5000)
	r.flush()
	r.compact(4000)
	check(t, r.Defragment(patient(t)))
	file, err := os.ReadFile(r.view.Load().base.file.path)
	check(t, err)
	if bytes.Contains(file, valueAt(3999)) || !bytes.Contains(file, valueAt(4000)) {
		t.Fatal("the new file should hold the value at the floor, and none below")
	}
}

func TestSweepThatARestartInterruptedDoesNotWait(t *testing.T) {
	r := pacedReplica(t)
	r.restart()
	waittest.Until(t, "the history starts at the floor", func() bool { return r.oldestRevision() == 4000 })
}

func TestReplayAfterASwapGetsOneFlushOfRoom(t *testing.T) {
	r := newReplica(t, func(l *limits) { l.flushBytes, l.overlayBytes = 100<<10, 10<<20 })
	// roomBehindAFlush writes several flushes' worth while one is held up.
	roomBehindAFlush := func() bool {
		index := r.mark().Index
		awaitPause, resume := r.pauseFlusher(func(s *Sweep) bool { return s.Mark().Index > index })
		r.sweepWaiters.Add(1) // or the sweep, and the pause in it, would be put off
		defer r.sweepWaiters.Add(-1)
		r.applyTo(index + 1000)
		awaitPause()
		r.applyTo(index + 2000)
		room := r.Room() == alwaysRoom
		resume()
		r.flush()
		return room
	}
	r.install(r.stage(snapshotAt(t, 1000, 0)))
	if roomBehindAFlush() {
		t.Error("a replay may fill the whole overlay")
	}
	if !roomBehindAFlush() {
		t.Error("the overlay has no slack, though the replay is over")
	}
}

func TestFullOverlayIsFlushedHoweverLateTheFlushWasDrawn(t *testing.T) {
	r := newReplica(t, func(l *limits) { l.flushBytes = 100 << 10 })
	r.install(r.stage(snapshotAt(t, 1000, 0)))
	check(t, r.AwaitSwept(patient(t), 0))
	for range 50 { // each flush draws anew
		r.view.Load().generation.replaying.Store(true)
		for r.Room() == alwaysRoom && r.view.Load().upper.bytes < r.limits.flushBytes {
			r.applyTo(r.mark().Index + 1)
		}
		receive(t, "room in the overlay", r.Room())
	}
}

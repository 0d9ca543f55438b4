package backend

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/swapline/swapline/internal/wait/waittest"
)

func TestCrashAtEachStepRestartsOnTheOldStateOrTheNew(t *testing.T) {
	r := newReplica(t)
	r.applyTo(300)
	r.flush()
	image := snapshotAt(t, 1000, 400)
	restartsOn := func(index uint64) {
		t.Helper()
		restarted := r.afterCrash()
		restarted.expect(index)
		restarted.awaitOneFile()
	}

	staging, err := r.Stage(int64(len(image)))
	check(t, err)
	_, err = staging.Write(image[:len(image)/2])
	check(t, err)
	restartsOn(300)
	_, err = staging.Write(image[len(image)/2:])
	check(t, err)
	staged, err := staging.Finish(patient(t))
	check(t, err)
	restartsOn(300)

	check(t, staged.Commit())
	restartsOn(1000)
	r.applyTo(350) // the old file is flushed once more, after the commit point
	r.flush()
	restartsOn(1000)
	r.Install(staged)
	check(t, r.AwaitSwept(patient(t), 400))
	restartsOn(1000)
}

// Promises: swap-1.
func TestInstalledFileKeepsTheSnapshotsIndex(t *testing.T) {
	r := newReplica(t)
	r.applyTo(300) // never flushed
	r.install(r.stage(snapshotAt(t, 1000, 400)))
	check(t, r.AwaitSwept(patient(t), 400)) // commits to the new file, with nothing applied
	check(t, r.Close())

	path, err := NewestFile(r.dir)
	check(t, err)
	image, err := OpenFile(path)
	check(t, err)
	defer func() { check(t, image.Close()) }()
	if want := (Mark{Index: 1000, Term: 1, Revision: 1000, Floor: 400}); image.Mark() != want {
		t.Fatalf("the file holds %+v, want %+v", image.Mark(), want)
	}
	check(t, image.Verify(patient(t)))
	check(t, stateError(image))
}

func TestCompactionUnfinishedInTheSnapshotIsFinishedByTheReceiver(t *testing.T) {
	r := newReplica(t)
	donor := newReplica(t)
	donor.applyTo(1000)
	donor.flush()
	awaitPause, _ := donor.pauseFlusher(func(s *Sweep) bool { return s.base.mark.Floor == 900 })
	donor.compact(900)
	donor.flush()
	awaitPause()
	r.install(r.stage(donor.image()))
	waittest.Until(t, "the history starts at the floor", func() bool { return r.oldestRevision() == 900 })
	r.expect(1000)
}

// Promises: swap-2.
func TestDefragmentationAfterASnapshotsCommitPointLeavesItInForce(t *testing.T) {
	r := newReplica(t)
	r.applyTo(300)
	staged := r.stage(snapshotAt(t, 1000, 0))
	check(t, r.Defragment(patient(t))) // staging does not hold it up
	check(t, staged.Commit())
	check(t, r.Defragment(patient(t))) // of the old file
	r.afterCrash().expect(1000)

	r.Install(staged)
	r.applyTo(1100)
	check(t, r.Defragment(patient(t)))
	r.applyTo(1200)
	r.awaitOneFile()
	if named := filepath.Join(r.dir, r.fileNames()[0]); named != r.view.Load().base.file.path {
		t.Fatal("the open file is not the one that a restart would find")
	}
	r.restart()
	r.expect(1200)
}

func TestSecondSnapshotLeavesTheFirstAlone(t *testing.T) {
	r := newReplica(t)
	first, second := snapshotAt(t, 500, 0), snapshotAt(t, 900, 0)
	a, b, duplicate := r.stage(first), r.stage(second), r.stage(first)
	check(t, a.Commit())
	check(t, b.Commit())
	expectError(t, "committing an older snapshot", duplicate.Commit(), ErrStale)
	duplicate.Discard()
	r.Install(a)
	r.expect(500)
	r.afterCrash().expect(900)
	r.Install(b)
	b.Discard() // does nothing now
	r.awaitOneFile()
	r.restart()
	r.expect(900)
}

func TestSnapshotBehindTheAppliedIndexIsRefused(t *testing.T) {
	r := newReplica(t)
	staged := r.stage(snapshotAt(t, 500, 0))
	r.applyTo(501)
	expectError(t, "commit", staged.Commit(), ErrStale)
	staged.Discard()
	r.awaitOneFile()
	r.restart()
	r.expect(501)
}

func TestFailedRenameLeavesTheOldStateInForce(t *testing.T) {
	r := newReplica(t)
	r.applyTo(100)
	staged := r.stage(snapshotAt(t, 500, 0))
	check(t, os.Remove(staged.base.file.path))
	expectError(t, "commit", staged.Commit(), os.ErrNotExist)
	staged.Discard()
	r.applyTo(200)
	check(t, r.Defragment(patient(t)))
	r.restart()
	r.expect(200)
}

func TestCommitOfUnknownOutcomeStopsTheReplica(t *testing.T) {
	r := newReplica(t)
	staged := r.stage(snapshotAt(t, 500, 0))
	// The rename fails, yet something has the name that it was to take.
	check(t, os.Mkdir(r.generationPath(2), 0o700))
	if staged.Commit() == nil {
		t.Fatal("the commit succeeded")
	}
	failure := receive(t, "the failure", r.failures)
	r.applyTo(100)
	expectError(t, "a later flush", r.Flush(patient(t)), failure)
}

func TestSnapshotThatDoesNotFitIsRefused(t *testing.T) {
	r := newReplica(t)
	_, err := r.Stage(1 << 60)
	expectError(t, "staging", err, syscall.ENOSPC)
	r.awaitOneFile()
}

func TestBatchBegunBeforeASwapCannotBePublishedAfterIt(t *testing.T) {
	r := newReplica(t)
	b := r.Begin()
	applyEntries(b, 10)
	r.install(r.stage(snapshotAt(t, 500, 0)))
	defer func() {
		if recover() == nil {
			t.Error("Publish did not panic")
		}
		r.expect(500)
	}()
	b.Publish()
}

func TestFullOverlayHoldsTheApplierButNotASwap(t *testing.T) {
	r := newReplica(t, func(l *limits) { l.flushBytes, l.overlayBytes = 10<<10, 100<<10 })
	awaitPause, resume := r.pauseFlusher(func(s *Sweep) bool { return s.Mark().Index > 0 })
	r.applyTo(20) // enough to start a flush
	awaitPause()
	receive(t, "room", r.Room())
	r.applyTo(300)
	room := r.Room()
	select {
	case <-room:
		t.Fatal("there is room in an overlay that is over its limit")
	default:
	}
	flushed := inBackground(func() error { return r.Flush(patient(t)) })
	r.install(r.stage(snapshotAt(t, 500, 0)))
	receive(t, "room", room)
	check(t, receive(t, "the flush that the swap overtook", flushed))
	resume()
}

func TestCheckpointIsUnchangedByWritesDefragmentationAndASwap(t *testing.T) {
	r := newReplica(t)
	r.applyTo(2000)
	c, err := r.Checkpoint(patient(t))
	check(t, err)
	defer c.Release()
	for i := range uint64(5) {
		r.applyTo(2100 + 100*i)
		r.compact(2000)
		r.flush()
	}
	check(t, r.Defragment(patient(t)))
	r.install(r.stage(snapshotAt(t, 3000, 2000)))

	var image bytes.Buffer
	n, err := c.WriteTo(&image)
	if err != nil || n != c.Size() || c.Mark().Index != 2000 {
		t.Fatalf("wrote %d of %d bytes at %+v: %v", n, c.Size(), c.Mark(), err)
	}
	other := newReplica(t)
	other.install(other.stage(image.Bytes()))
	other.expect(2000)
}

func TestCheckpointHoldsNothingDeleted(t *testing.T) {
	r := newReplica(t)
	r.applyTo(2000)
	r.flush()
	r.compact(1900)
	check(t, r.AwaitSwept(patient(t), 1900))
	if bytes.Contains(r.image(), valueAt(1000)) {
		t.Fatal("a compacted value is in the image")
	}
}

func TestSwapsAreCountedAndListed(t *testing.T) {
	r := newReplica(t)
	image := snapshotAt(t, 500, 0)
	r.install(r.stage(image))
	check(t, r.Defragment(patient(t)))
	r.awaitOneFile()
	check(t, testutil.GatherAndCompare(r.registry, strings.NewReader(`
# HELP swapline_snapshot_installs_total Snapshots that replaced the live file.
# TYPE swapline_snapshot_installs_total counter
swapline_snapshot_installs_total 1
`), "swapline_snapshot_installs_total"))
	events := r.History()
	if len(events) != 2 || events[0].Kind != Installed || events[0].Index != 500 ||
		events[0].Bytes != int64(len(image)) || events[1].Kind != Defragmented {
		t.Fatalf("history: %+v", events)
	}
}

func TestCloseEndsWaitsAndLaterReads(t *testing.T) {
	r := newReplica(t)
	r.applyTo(10)
	r.stage(snapshotAt(t, 500, 0))
	waiting := inBackground(func() error { return r.AwaitSwept(context.Background(), 5) })
	scan := r.Pin()
	go func() {
		<-scan.Expired()
		scan.Release()
	}()
	check(t, r.Close())
	expectError(t, "the wait", receive(t, "the wait", waiting), ErrClosed)
	late := r.Pin()
	defer late.Release()
	expectError(t, "a read after Close", stateError(late), ErrPinExpired)
	if names := r.fileNames(); len(names) != 1 {
		t.Fatalf("files left: %v", names)
	}
}

package backend

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swapline/swapline/internal/storage/vfs"
)

var lostWrite = fileHarms["lost write leaves an intact older entry"]

func TestFileWithALostWriteIsNeverCheckedNorAppliedTo(t *testing.T) {
	r := healthyReplica(t)
	path, contents := r.harmed(lostWrite)
	check(t, r.Close())
	overwrite(t, path, contents)
	r.checkInBackground = true
	check(t, r.open())
	expectError(t, "the wait for the check", r.AwaitChecked(patient(t)), vfs.ErrDamaged)
	select {
	case <-r.Room():
		t.Error("the applier has room")
	default:
	}
	if r.Checked() {
		t.Error("the file counts as checked")
	}
	r.expectDamageReported()
}

func TestIntactFileGetsRoomOnceItIsChecked(t *testing.T) {
	r := healthyReplica(t)
	r.checkInBackground = true
	r.restart()
	receive(t, "room", r.Room())
	if !r.Checked() {
		t.Error("the applier has room in a file that is not checked")
	}
}

// Each pass takes dozens of steps, and there are commits between them.
func scrubUnderWrites(l *limits) { l.scrubEvery, l.scrubBytes = 100*time.Microsecond, 16<<10 }

func TestScrubFindsALostWriteUnderWrites(t *testing.T) {
	r := healthyReplica(t, scrubUnderWrites)
	r.harm(lostWrite)
	for ctx := patient(t); r.Flush(ctx) == nil; time.Sleep(time.Millisecond) {
		r.applyTo(r.mark().Index + 1)
	}
	r.expectDamageReported()
}

func TestScrubFindsNothingInAFileThatKeepsChanging(t *testing.T) {
	r := newReplica(t, scrubUnderWrites, func(l *limits) { l.minSaved = 0 })
	passes, wasFurther := 0, false
	count := func(*Sweep) { // on the flusher, which owns the scrub's position
		further := r.view.Load().generation.file.scrubbed.before.bucket >= historyBucket
		if wasFurther && !further {
			passes++
		}
		wasFurther = further
	}
	r.beforeSweep.Store(&count)
	for range 150 {
		r.applyTo(r.mark().Index + 30)
		r.compact(max(r.mark().Revision-100, 0))
		r.flush()
		time.Sleep(2 * time.Millisecond)
	}
	check(t, r.Close())
	if passes == 0 {
		t.Error("the scrub never finished a pass")
	}
}

func TestUnreadablePageIsNotDamage(t *testing.T) {
	r := healthyReplica(t)
	v := r.Pin()
	page := v.base.middleLeaf()
	check(t, unix.Mprotect(page, unix.PROT_NONE)) // it faults as it would after an I/O error
	_, readErr := v.Get(historyBucket, revisionKey(500))
	check(t, unix.Mprotect(page, unix.PROT_READ))
	v.Release()
	for _, err := range []error{readErr, receive(t, "the report", r.failures)} {
		if !errors.Is(err, syscall.EIO) || errors.Is(err, vfs.ErrDamaged) {
			t.Errorf("got %v, want an I/O error that is not damage", err)
		}
	}
	r.restart()
	r.expect(1000)
}

func TestOpenDeletesOnlyItsOwnFiles(t *testing.T) {
	r := healthyReplica(t)
	r.awaitOneFile()
	foreign := []string{"copy.db", "state-1.db", "state-000001.old.db", "staged-01.tmp", "notes.tmp"}
	want := slices.Sorted(slices.Values(append(r.fileNames(), foreign...)))
	for _, name := range append(foreign, "state-000001.db", "staged-7.tmp") {
		check(t, os.WriteFile(filepath.Join(r.dir, name), nil, 0o600))
	}
	r.restart()
	if got := r.fileNames(); !slices.Equal(got, want) {
		t.Errorf("the directory holds %q, want %q", got, want)
	}
}

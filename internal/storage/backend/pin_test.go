package backend

import (
	"io"
	"os"
	"slices"
	"testing"
	"time"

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

// Each pin holds another copy of the data. One may, however long it takes, and more may not.
func TestBackupsThatStopReadingCannotGrowTheFileWithoutBound(t *testing.T) {
	r := newReplica(t, func(l *limits) { l.pinnedBytes, l.sweepBytes = 0, 1<<20 })
	client := make(stalledWriter)
	var backups []<-chan error
	var pinned []*base
	for range 30 { // 6 MB of writes
		r.churn()
		c, err := r.Checkpoint(patient(t))
		check(t, err)
		defer c.Release()
		pinned = append(pinned, c.base)
		backups = append(backups, inBackground(func() error { _, err := c.WriteTo(client); return err }))
		// An expired backup lets go on a goroutine of its own, which a loop that never waits for a disk would outrun.
		waittest.Until(t, "the expired backups let go", func() bool {
			return !slices.ContainsFunc(pinned, func(b *base) bool { return b.expired.Load() && b.refs.Load() > 0 })
		})
	}
	size, _ := r.Size()
	close(client)
	expectError(t, "the first backup", receive(t, "the first backup", backups[0]), ErrPinExpired)
	check(t, receive(t, "the last backup", backups[len(backups)-1]))
	for _, done := range backups[1 : len(backups)-1] {
		_ = receive(t, "a backup", done) // either way
	}
	if size > 2<<20 {
		t.Fatalf("the file grew to %d bytes", size)
	}
}

func TestOneBackupOutlastsAnyAmountOfWriting(t *testing.T) {
	r := newReplica(t, func(l *limits) { l.pinnedBytes, l.sweepBytes = 0, 1<<20 })
	r.applyTo(3000)
	c, err := r.Checkpoint(patient(t))
	check(t, err)
	defer c.Release()
	for range 60 { // 12 MB of writes
		r.churn()
	}
	if size, _ := r.Size(); size > 2*c.Size() {
		t.Fatalf("the file grew from %d to %d bytes", c.Size(), size)
	}
	_, err = c.WriteTo(io.Discard)
	check(t, err)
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

func TestViewsThatHoldTooMuchMemoryExpireAndNoOthers(t *testing.T) {
	const scans, entries = 40, 100
	r := newReplica(t, func(l *limits) { l.crowdedPinTime, l.pinnedMemory, l.flushEvery = 0, 512<<10, time.Hour })
	r.applyTo(10)
	c, err := r.Checkpoint(patient(t))
	check(t, err)
	defer c.Release()
	var overlaid, flushed []*View
	for range scans {
		r.applyTo(r.mark().Index + entries)
		v := r.Pin()
		defer v.Release()
		overlaid = append(overlaid, v)
		r.flush()
	}
	var held int64
	for _, v := range overlaid[1 : scans-1] { // but those beside the checkpoint, and on the commit just replaced
		if stateError(v) == nil {
			held += v.overlayBytes()
		}
	}
	if held == 0 || held > r.limits.pinnedMemory {
		t.Errorf("the views that are left hold %d bytes", held)
	}
	for range scans {
		r.applyTo(r.mark().Index + entries)
		v := r.Pin()
		r.flush()
		light := v.Flushed()
		v.Release()
		defer light.Release()
		flushed = append(flushed, light)
	}
	for _, v := range flushed {
		check(t, stateError(v))
	}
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

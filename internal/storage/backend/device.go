package backend

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/swapline/swapline/internal/storage/vfs"
)

const (
	// maxDiskReads bounds the threads that wait for one file's disk.
	maxDiskReads = 32
	// A wait of slowRead makes the file disk-bound, until boundFor after it ends.
	slowRead = 10 * time.Millisecond
	boundFor = 250 * time.Millisecond
	// bulkSize tells the reads and writes of whole extents from those that a client waits for.
	bulkSize = 128 << 10
)

// A device is the file under the engine. It notices when reads wait for the
// disk, and keeps its writes from piling up ahead of the log's syncs.
type device struct {
	*vfs.File
	diskReads  chan struct{}
	opened     time.Time
	slowReads  atomic.Int32 // that have yet to end
	boundUntil atomic.Int64 // a time since opened
	// warming is set until the scrub has read the file once. If that has to go to the
	// disk, clients need not find out for themselves that it is slow.
	warming atomic.Bool
	seen    seenPages // kept up while warming

	written   *writeCounts
	writeBack func(offset, size int64) error
}

// writeCounts add up the writes to several files.
type writeCounts struct{ writes, bytes atomic.Int64 }

func newDevice(f *vfs.File, written *writeCounts) *device {
	f.AdviseRandom()
	var behind writeBehind
	return &device{
		File: f, written: written, diskReads: make(chan struct{}, maxDiskReads), opened: time.Now(),
		writeBack: func(offset, size int64) error { return behind.send(f, offset, size) },
	}
}

// beginWarming must come before the device is shared.
func (d *device) beginWarming(fileSize int64) {
	d.seen = newSeenPages(fileSize)
	d.warming.Store(true)
}

func (d *device) noteSeen(offset int64, size int) {
	if d.warming.Load() {
		d.seen.add(offset, size)
	}
}

// readCached is ReadCached, but does not ask a busy disk's kernel for a page that it can hardly have.
// The kernel starts to read whatever it lacks, and holds the caller up once the disk's queue is full.
func (d *device) readCached(p []byte, offset int64) (filled, known bool) {
	if len(p) < bulkSize && d.coldSinceStart() && !d.seen.has(offset, len(p)) {
		return false, true
	}
	if filled, known = d.ReadCached(p, offset); filled {
		d.noteSeen(offset, len(p))
	}
	return filled, known
}

// ReadAt implements [io.ReaderAt].
func (d *device) ReadAt(p []byte, offset int64) (int, error) {
	warming := len(p) >= bulkSize && d.warming.Load()
	if len(p) >= bulkSize && !warming {
		return d.File.ReadAt(p, offset)
	}
	filled, known := d.readCached(p, offset)
	if filled {
		return len(p), nil
	} else if warming && known {
		d.noteDiskBound()
	}
	// The file is disk-bound as soon as a read turns out slow, however long it then takes.
	timer := time.AfterFunc(slowRead, func() { d.slowReads.Add(1) })
	d.diskReads <- struct{}{}
	n, err := d.File.ReadAt(p, offset)
	<-d.diskReads
	d.noteSeen(offset, n)
	if !timer.Stop() {
		if known { // or it may have been the processor that was slow
			d.noteDiskBound()
		}
		d.slowReads.Add(-1)
	}
	return n, err
}

func (d *device) noteDiskBound() { d.boundUntil.Store(int64(time.Since(d.opened) + boundFor)) }

// DiskBound reports whether reads of the live file are queueing for the disk,
// as after a reboot. A read that another replica can answer is better sent there.
func (h *Handle) DiskBound() bool { return h.view.Load().generation.file.device.diskBound() }

// ColdSinceStart reports whether the live file is disk-bound, and has yet to be read once.
// A read through [View.InMemory] then adds nothing to the disk's queue.
func (h *Handle) ColdSinceStart() bool { return h.view.Load().generation.file.device.coldSinceStart() }

func (d *device) diskBound() bool {
	return d.slowReads.Load() > 0 || int64(time.Since(d.opened)) < d.boundUntil.Load()
}

func (d *device) coldSinceStart() bool { return d.warming.Load() && d.diskBound() }

// WriteAt writes, and sends a large write on its way to the disk.
func (d *device) WriteAt(step vfs.Step, p []byte, offset int64) error {
	d.noteSeen(offset, len(p))
	d.written.writes.Add(1)
	d.written.bytes.Add(int64(len(p)))
	if err := d.File.WriteAt(step, p, offset); err != nil || len(p) < bulkSize {
		return err
	}
	if err := d.writeBack(offset, int64(len(p))); err != nil {
		// An earlier write may have been dropped, and no sync will say so again. The cause is
		// kept as text alone, or the cleaner would take a full disk for a refusal of this write, and go on.
		return errors.New("write back the state file: " + err.Error())
	}
	return nil
}

// writeBehind has at most two ranges of a file on their way to the disk at once.
type writeBehind struct{ offset, size int64 }

// send starts a range on its way, and waits for the one before.
func (w *writeBehind) send(f *vfs.File, offset, size int64) error {
	before := *w
	*w = writeBehind{offset, size}
	if err := f.StartWriteBack(offset, size); err != nil || before.size == 0 {
		return err
	}
	return f.AwaitWriteBack(before.offset, before.size)
}

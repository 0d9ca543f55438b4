package btree

import (
	"errors"
	"syscall"
	"testing"

	"github.com/swapline/swapline/internal/storage/vfs"
)

// A lateDevice drops one write of the cleaner's, and says so at the next write or sync, as NFS does.
type lateDevice struct {
	*memoryDevice
	writesLeft int
	owed       bool
}

func (d *lateDevice) report() error {
	if d.owed {
		d.owed = false
		return syscall.ENOSPC
	}
	return nil
}

func (d *lateDevice) WriteAt(step vfs.Step, p []byte, offset int64) error {
	if err := d.report(); err != nil {
		return err
	}
	if step == stepClean {
		if d.writesLeft--; d.writesLeft == 0 {
			d.owed, p = true, make([]byte, len(p))
		}
	}
	return d.memoryDevice.WriteAt(step, p, offset)
}

func (d *lateDevice) Sync(step vfs.Step) error {
	return errors.Join(d.report(), d.memoryDevice.Sync(step))
}

// spotted returns a file in which every second extent has some garbage.
func spotted(t *testing.T) *fixture {
	f := newFixture(t, 1)
	var ids []ID
	for range 40 {
		ids = append(ids, f.add(randomBytes(f.random, 200_000)))
	}
	f.commit()
	for i := 0; i < len(ids); i += 10 {
		f.records[ids[i]] = nil
	}
	f.commit()
	return f
}

// Promises: disk-8.
func TestWriteThatIsReportedLostOnlyLaterIsNeverCommitted(t *testing.T) {
	t.Parallel()
	for dropped := 1; dropped <= 3; dropped++ {
		f := spotted(t)
		f.file.device = &lateDevice{memoryDevice: f.device, writesLeft: dropped}
		var err error
		for f.file.Purge(); err == nil && f.file.Purging(); {
			var step Cleaning
			if step, err = f.file.Clean(); err == nil && step.Commit {
				err = f.tryCommit()
			}
		}
		if err == nil {
			t.Fatalf("the loss of write %d went unreported", dropped)
		}
		if errors.Is(err, syscall.ENOSPC) { // after which the file may be used again
			f.commit()
		}
		f.reopen(deviceWith(f.device.data))
		f.must(f.last.Verify(t.Context()))
	}
}

func TestCleaningInPlaceNeverMakesTheFileLonger(t *testing.T) {
	t.Parallel()
	f := spotted(t)
	length := len(f.device.data)
	for f.file.Purge(); f.file.Purging(); {
		step, err := f.file.CleanInPlace()
		if len(f.device.data) > length {
			t.Fatalf("the file grew from %d to %d bytes", length, len(f.device.data))
		} else if !errors.Is(err, syscall.ENOSPC) {
			f.must(err)
		}
		if step.Commit {
			f.commit()
			length = len(f.device.data)
		}
	}
	f.commit()
	f.check()
}

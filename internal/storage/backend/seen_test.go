package backend

import (
	"errors"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestLookingInMemoryStartsNoReadOfAColdFile(t *testing.T) {
	r, d := coldReplica(t)
	const unread, read = 2 << 20, 3<<20 + 100
	d.beginWarming(r.view.Load().base.usage.File)
	d.slowReads.Add(1)
	inMemory, p := pageCache{d}, make([]byte, 2*cachePage)

	var before, after unix.Rusage
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	check(t, unix.Getrusage(unix.RUSAGE_THREAD, &before))
	if _, err := inMemory.ReadAt(p, unread); !errors.Is(err, ErrOnDisk) {
		t.Errorf("for pages on the disk, got %v", err)
	}
	check(t, unix.Getrusage(unix.RUSAGE_THREAD, &after))
	if blocks := after.Inblock - before.Inblock; blocks > 0 {
		t.Errorf("%d blocks were asked of the disk", blocks)
	}

	_, err := d.ReadAt(p, read)
	check(t, err)
	if _, err := inMemory.ReadAt(p, read); err != nil {
		t.Errorf("for pages that have been read, got %v", err)
	}
}

package backend

// A defragmentation erases the file's holes, but not what a scan, a backup or a transfer still holds. No operator
// can know of all those. So the flusher erases the holes again once they have let go, or after a restart.

import (
	"errors"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/swapline/swapline/internal/storage/vfs"
)

const (
	// eraseName is an empty file beside the storage file, which is there while that is owed.
	eraseName = "erase"
	// eraseRetry follows an attempt that has failed, as on a full disk.
	eraseRetry = time.Minute
)

// An erasure is what a generation owes of that. It belongs to the flusher.
type erasure struct {
	owed bool
	// heldAt is the commit by which the defragmentation had let go of all that it removed.
	heldAt uint64
	next   time.Time
}

func (g *generation) erasePath() string { return filepath.Join(g.handle.opts.Dir, eraseName) }

// recallErasure takes over what an earlier run owed, whose pins have ended with it.
func (g *generation) recallErasure() {
	_, err := vfs.Lstat(g.erasePath())
	g.erasure.owed = !errors.Is(err, fs.ErrNotExist)
}

// noteErasure follows a defragmentation that the cleaner has finished.
func (g *generation) noteErasure(d *defragmentation) error {
	e := &g.erasure
	e.next = time.Time{}
	switch {
	case d.whole && d.heldBack:
		e.owed, e.heldAt = true, g.file.engine.LastCommit()-1
		return g.saveErasure()
	case d.settlesErasure:
		e.owed = false
		if err := vfs.Remove(stepEraseRemove, g.erasePath()); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (g *generation) saveErasure() error {
	note, err := vfs.Create(stepEraseCreate, g.erasePath())
	if err == nil {
		err = note.Close()
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return vfs.SyncDir(stepEraseSyncDir, g.handle.opts.Dir)
}

// dueErasure returns the defragmentation that erases what was held back, once nothing holds that.
func (g *generation) dueErasure() *defragmentation {
	e := &g.erasure
	if !e.owed || time.Now().Before(e.next) || g.file.engine.Holds(e.heldAt) {
		return nil
	}
	e.next = time.Now().Add(eraseRetry)
	return &defragmentation{settlesErasure: true, done: make(chan struct{})}
}

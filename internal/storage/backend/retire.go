package backend

import (
	"errors"
	"io/fs"
	"time"

	"github.com/swapline/swapline/internal/storage/vfs"
)

// Freeing a large file's blocks at once delays the log's syncs, so it is done in steps.
const (
	retireStep  = 32 << 20
	retirePause = 5 * time.Millisecond
)

// retire deletes a replaced generation's file, once its readers have left.
func (g *generation) retire(index uint64, size int64) {
	h, f, began := g.handle, g.file, time.Now()
	f.limitPins(nil, h.limits)
	err := h.dir.closeFile(f)
	if err != nil {
		h.opts.Logger.Warn("could not close a retired file", "error", err)
	}
	h.dir.remove(f.path)
	h.logStep("retire", index, size, time.Since(began))
}

// drop releases the last commit of a file that never became live, and closes the
// file. It is deleted, unless it has a generation's name and so might be the newest.
func (d *directory) drop(last *base) {
	last.release()
	f := last.file
	if err := d.closeFile(f); err != nil {
		d.logger.Warn("could not close a discarded file", "error", err)
	}
	if f.number == 0 {
		d.remove(f.path)
	}
}

// track records an open file, until closeFile.
func (d *directory) track(f *file) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.files[f] = struct{}{}
}

// closeFile waits for a file's last pin, and closes it.
func (d *directory) closeFile(f *file) error {
	err := f.close()
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.files, f)
	return err
}

func (d *directory) openFiles() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.files)
}

func (d *directory) expirePins() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for f := range d.files {
		f.expirePins()
	}
}

// remove deletes a file that is closed. What an error leaves behind goes at
// the next Open.
func (d *directory) remove(path string) {
	if d.abandoned.Load() {
		return
	}
	if err := d.shrinkAndRemove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		d.logger.Warn("could not delete a file", "path", path, "error", err)
	}
}

func (d *directory) shrinkAndRemove(path string) error {
	f, err := vfs.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	// The name goes first: a crash must not leave half a file under it.
	if err := vfs.Remove(stepRetireRemove, path); err != nil {
		return err
	}
	if named, err := f.Named(); err != nil || named {
		return err // somebody has made a hard link to it, and keeps the contents
	}
	size, err := f.Size()
	if err != nil {
		return err
	}
	for size -= retireStep; size > 0 && d.life.Err() == nil; size -= retireStep {
		if err := f.Truncate(stepRetireTruncate, size); err != nil {
			return err
		}
		time.Sleep(retirePause)
	}
	return nil
}

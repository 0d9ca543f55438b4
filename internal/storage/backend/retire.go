package backend

import (
	"errors"
	"io/fs"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swapline/swapline/internal/storage/vfs"
)

// Unmapping a large file at once blocks the process's other mmap calls for half
// a second, and freeing its blocks at once delays the log's syncs. Both are
// done in steps.
const (
	retireStep  = 32 << 20
	retirePause = 5 * time.Millisecond
)

// retire deletes a replaced generation's file, once its readers have left.
func (h *Handle) retire(f *file, index uint64) {
	began, size := time.Now(), f.size()
	f.limitPins(nil, h.limits)
	err := h.closeFile(f)
	if err != nil {
		h.opts.Logger.Warn("could not close a retired file", "error", err)
	}
	h.remove(f.path)
	h.logStep("retire", index, size, time.Since(began))
}

// discard closes a file that never became live. It is deleted, unless it has a
// generation's name and might be the newest: the next Open decides about that.
func (h *Handle) discard(f *file) {
	if err := h.closeFile(f); err != nil {
		h.opts.Logger.Warn("could not close a discarded file", "error", err)
	}
	if filepath.Ext(f.path) == ".tmp" || h.stopped() == nil && h.view.Load().generation.file.number > f.number {
		h.remove(f.path)
	}
}

// track records an open file, until closeFile.
func (h *Handle) track(f *file) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.files[f] = struct{}{}
}

// closeFile waits for a file's last pin, then unmaps and closes it.
func (h *Handle) closeFile(f *file) error {
	f.pinned.Wait()
	for part := f.mapped[:f.size()]; len(part) > 0; {
		step := min(len(part), retireStep)
		_ = unix.Madvise(part[:step], unix.MADV_DONTNEED) // at worst, Close does it
		part = part[step:]
	}
	err := f.db.Close()
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.files, f)
	return err
}

// size returns the file's length, or zero if that is unknown.
func (f *file) size() int64 {
	info, err := f.raw.Stat()
	if err != nil {
		return 0
	}
	return info.Size()
}

// remove deletes a file that is not mapped. What an error leaves behind goes at
// the next Open.
func (h *Handle) remove(path string) {
	if h.abandoned.Load() {
		return
	}
	if err := h.shrinkAndRemove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		h.opts.Logger.Warn("could not delete a file", "path", path, "error", err)
	}
}

func (h *Handle) shrinkAndRemove(path string) error {
	f, err := vfs.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	// The name goes first: a crash must not leave half a file under it.
	if err := vfs.Remove(stepRetireRemove, path); err != nil {
		return err
	}
	var info unix.Stat_t
	if err := unix.Fstat(int(f.Fd()), &info); err != nil || info.Nlink > 0 {
		return err // somebody has made a hard link to it, and keeps the contents
	}
	for size := info.Size - retireStep; size > 0 && h.life.Err() == nil; size -= retireStep {
		if err := f.Truncate(stepRetireTruncate, size); err != nil {
			return err
		}
		time.Sleep(retirePause)
	}
	return nil
}

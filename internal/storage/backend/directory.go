package backend

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"github.com/swapline/swapline/internal/storage/vfs"
)

const (
	generationName = "state-%06d.db"
	temporaryName  = "staged-%d.tmp"

	// reservedBytes of disk are left for the log and the live file when a second
	// file is built.
	reservedBytes = 64 << 20
)

func (h *Handle) generationPath(number uint64) string {
	return filepath.Join(h.opts.Dir, fmt.Sprintf(generationName, number))
}

// temporaryPath returns a name that no other file of this process has had.
func (h *Handle) temporaryPath() string {
	return filepath.Join(h.opts.Dir, fmt.Sprintf(temporaryName, h.temporaries.Add(1)))
}

// NewestFile returns the path of the state file that Open would use, or an
// error that matches fs.ErrNotExist.
func NewestFile(dir string) (string, error) {
	number, err := newestNumber(dir)
	if err == nil && number == 0 {
		err = fmt.Errorf("no state file in %s: %w", dir, fs.ErrNotExist)
	}
	return filepath.Join(dir, fmt.Sprintf(generationName, number)), err
}

func newestNumber(dir string) (newest uint64, err error) {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		newest = max(newest, numberIn(entry.Name(), generationName))
	}
	return newest, err
}

// numberIn returns the number from which format makes exactly this name, or zero.
func numberIn(name, format string) uint64 {
	digits := strings.TrimFunc(name, func(r rune) bool { return r < '0' || r > '9' })
	if number, err := strconv.ParseUint(digits, 10, 64); err == nil && name == fmt.Sprintf(format, number) {
		return number
	}
	return 0
}

// findNewest returns the highest generation number on disk, after creating a
// blank generation if there is none.
func (h *Handle) findNewest() (uint64, error) {
	if err := vfs.Mkdir(stepOpenMkdir, h.opts.Dir); err != nil {
		return 0, err
	}
	number, err := newestNumber(h.opts.Dir)
	if err == nil && number == 0 {
		number, err = 1, h.createBlank(h.generationPath(1))
	}
	return number, err
}

// secureRoot makes a file's newest commit durable, before anything relies on it.
// The last process may have died before its sync. Or the sync failed: the kernel
// then keeps the meta page in its cache, marked clean, and no later sync writes
// it. So both are written again.
func secureRoot(path string) (err error) {
	f, err := vfs.Open(path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	root := make([]byte, rootSize)
	if err := readAt(f, root, 0); err != nil {
		return err
	}
	if err := f.WriteAt(stepOpenRewrite, root, 0); err != nil {
		return err
	}
	return f.Sync(stepOpenSync)
}

// settle makes the newest file's name durable, as the last process may have died
// just after a rename. Only then may the other files go.
func (h *Handle) settle(newest *file) error {
	if err := vfs.SyncDir(stepOpenSyncDir, h.opts.Dir); err != nil {
		return err
	}
	return h.removeAllBut(newest.path)
}

// createBlank builds the file under a temporary name, because bbolt's first
// write to a file is not atomic.
func (h *Handle) createBlank(path string) error {
	if err := h.removeAllBut(""); err != nil {
		return err
	}
	f, blank, err := createFile(stepOpenCreate, h.temporaryPath(), h.mapSize())
	if err != nil {
		return err
	}
	blank.release()
	if err := h.closeFile(f); err != nil {
		return err
	}
	return vfs.Rename(stepOpenRename, f.path, path)
}

// removeAllBut deletes generations and staged files, except keep. It leaves
// anything else alone, such as an operator's copy.
func (h *Handle) removeAllBut(keep string) error {
	entries, err := os.ReadDir(h.opts.Dir)
	for _, entry := range entries {
		switch path := filepath.Join(h.opts.Dir, entry.Name()); {
		case numberIn(entry.Name(), generationName) == 0 && numberIn(entry.Name(), temporaryName) == 0:
			h.opts.Logger.Warn("ignoring a file that Swapline did not make: move it out, or it goes with this disk if that is ever replaced", "path", path)
		case path != keep:
			err = errors.Join(err, vfs.Remove(stepOpenRemove, path))
		}
	}
	return err
}

// checkRoom returns an error that matches syscall.ENOSPC unless a second file
// of the given size fits on the disk.
func (h *Handle) checkRoom(size int64) error {
	if free := vfs.Free(h.opts.Dir); size > free-reservedBytes {
		return fmt.Errorf("a file of %d MiB does not fit in %s, which has %d MiB free: %w",
			size>>20, h.opts.Dir, free>>20, syscall.ENOSPC)
	}
	return nil
}

// commitAs renames a complete, synced file to a generation's name and syncs
// the directory. From then on a restart opens it, unless a later one exists.
//
// If the rename fails, nothing has changed. After that a restart might find
// either generation, so neither may go on: an error then stops the handle.
func (h *Handle) commitAs(f *file, number uint64, rename, sync vfs.Step) error {
	path := h.generationPath(number)
	err := vfs.Rename(rename, f.path, path)
	if err != nil {
		if _, statErr := os.Lstat(path); errors.Is(statErr, fs.ErrNotExist) {
			return err
		}
	} else {
		err = vfs.SyncDir(sync, h.opts.Dir)
	}
	f.path, f.number = path, number
	if err != nil {
		h.fail(fmt.Errorf("commit %s: %w", path, err))
	}
	return err
}

package backend

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/swapline/swapline/internal/storage/btree"
	"github.com/swapline/swapline/internal/storage/format2"
	"github.com/swapline/swapline/internal/storage/vfs"
)

const (
	generationName = "state-%06d.db"
	temporaryName  = "staged-%d.tmp"

	// reservedBytes of disk are left for the log and the live file when a second
	// file is built.
	reservedBytes = 64 << 20
)

// A directory names, opens, closes and deletes the state files. It does not know which one is live.
type directory struct {
	path         string
	logger       *slog.Logger
	cache        *btree.Cache
	openEngine   startEngine
	convertState func(*Conversion) error
	life         context.Context // ends at Close

	written     writeCounts
	temporaries atomic.Uint64
	abandoned   atomic.Bool // Close gave up waiting: the directory may be another's by now

	mu    sync.Mutex
	files map[*file]struct{} // all that are open
}

func (d *directory) generationPath(number uint64) string {
	return filepath.Join(d.path, fmt.Sprintf(generationName, number))
}

// temporaryPath returns a name that no other file of this process has had.
func (d *directory) temporaryPath() string {
	return filepath.Join(d.path, fmt.Sprintf(temporaryName, d.temporaries.Add(1)))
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
	entries, err := vfs.ReadDir(dir)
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

// Owns reports whether a file in the directory has one of the names that the backend makes.
func Owns(name string) bool {
	return numberIn(name, generationName) != 0 || numberIn(name, temporaryName) != 0
}

// openNewest opens the highest generation on disk, or makes the first. What it
// returns is durable, name and all, and is the only generation left.
func (d *directory) openNewest() (first *base, err error) {
	if err := vfs.Mkdir(stepOpenMkdir, d.path); err != nil {
		return nil, err
	}
	number, err := newestNumber(d.path)
	if err != nil {
		return nil, err
	}
	path := d.generationPath(number)
	if number == 0 {
		first, err = d.succeed(number, func() (*base, error) { return d.createFile(stepOpenCreate) })
	} else if first, err = d.openFile(path); errors.Is(err, btree.ErrOtherFormat) {
		first, err = d.openOld(number)
	} else if err == nil {
		first.file.number = number
		if err = first.file.engine.Settle(); err == nil {
			err = d.settle(number)
		}
		if err != nil {
			d.drop(first)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", path, err)
	}
	return first, nil
}

// openOld replaces a file of format 2 by its conversion.
func (d *directory) openOld(number uint64) (*base, error) {
	old, err := format2.Open(d.generationPath(number))
	if err != nil {
		return nil, err
	}
	defer old.Close()
	return d.succeed(number, func() (*base, error) { return d.convert(d.life, old) })
}

// succeed makes a new file the generation after this number, in place of any that there is.
func (d *directory) succeed(number uint64, build func() (*base, error)) (*base, error) {
	if err := d.settle(number); err != nil { // which makes room
		return nil, err
	}
	next, err := build()
	if err != nil {
		return nil, err
	}
	if _, err = d.commitAs(next.file, number+1, stepOpenRename, stepOpenSyncDir); err == nil {
		err = d.removeAllBut(next.file.path)
	}
	if err != nil {
		d.drop(next)
		return nil, err
	}
	return next, nil
}

// settle makes the newest generation's name durable, as the last process may have
// died just after a rename. Only then may the other files go.
func (d *directory) settle(number uint64) error {
	if err := vfs.SyncDir(stepOpenSyncDir, d.path); err != nil {
		return err
	}
	return d.removeAllBut(d.generationPath(number))
}

// removeAllBut deletes generations and staged files, except keep. It leaves
// anything else alone, such as an operator's copy.
func (d *directory) removeAllBut(keep string) error {
	entries, err := vfs.ReadDir(d.path)
	for _, entry := range entries {
		switch path := filepath.Join(d.path, entry.Name()); {
		case !Owns(entry.Name()):
			d.logger.Warn("ignoring a file that Swapline did not make", "path", path)
		case path != keep:
			err = errors.Join(err, vfs.Remove(stepOpenRemove, path))
		}
	}
	return err
}

// checkRoom returns an error that matches syscall.ENOSPC unless a second file
// of the given size fits on the disk.
func (d *directory) checkRoom(size int64) error {
	if free := vfs.Free(d.path); size > free-reservedBytes {
		return fmt.Errorf("a file of %d MiB does not fit in %s, which has %d MiB free: %w",
			size>>20, d.path, free>>20, syscall.ENOSPC)
	}
	return nil
}

// commitAs renames a complete, synced file to a generation's name and syncs
// the directory. From then on a restart opens it, unless a later one exists.
//
// If the rename fails, nothing has changed. After that, an error leaves it unsure
// which generation a restart would find.
func (d *directory) commitAs(f *file, number uint64, rename, sync vfs.Step) (unsure bool, err error) {
	path := d.generationPath(number)
	if err = vfs.Rename(rename, f.path, path); err != nil {
		if _, statErr := vfs.Type(path); errors.Is(statErr, fs.ErrNotExist) {
			return false, err
		}
	} else {
		err = vfs.SyncDir(sync, d.path)
	}
	if f.path, f.number = path, number; err != nil {
		return true, fmt.Errorf("commit %s: %w", path, err)
	}
	return false, nil
}

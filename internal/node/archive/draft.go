package archive

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/swapline/swapline/internal/storage/vfs"
)

// writeBackBytes is the most of a file that is left for its sync, which would otherwise hold up the replica's own.
const writeBackBytes = 4 << 20

// steps names the disk operations that make one kind of file.
type steps struct{ create, write, sync, rename, syncDir vfs.Step }

var stepsOf = map[kind]steps{
	kindBase:    {"archive.base.create", "archive.base.write", "archive.base.sync", "archive.base.rename", "archive.base.syncdir"},
	kindChanges: {"archive.changes.create", "archive.changes.write", "archive.changes.sync", "archive.changes.rename", "archive.changes.syncdir"},
}

// A draft is a file that is being written. It ends with finish or discard.
type draft struct {
	steps
	disk       *disk
	file       *vfs.File
	size, sent int64
}

func (a *Archiver) newDraft(k kind) (*draft, error) {
	path := filepath.Join(a.Dir, fmt.Sprintf(".%016x.%s.partial", a.owner, k))
	f, err := fromDisk(&a.disk, func() (*vfs.File, error) {
		if err := removeRegular(path); err != nil { // left by a crash
			return nil, err
		}
		return vfs.Create(stepsOf[k].create, path)
	})
	return &draft{steps: stepsOf[k], disk: &a.disk, file: f}, err
}

// removeRegular leaves anything but a regular file alone.
func removeRegular(path string) error {
	info, err := vfs.Lstat(path)
	if err == nil && info.Mode().IsRegular() {
		err = vfs.Remove(stepRemove, path)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (d *draft) Write(p []byte) (int, error) {
	at := d.size
	if err := d.disk.do(func() error { return d.file.WriteAt(d.write, p, at) }); err != nil {
		return 0, err
	}
	if d.size += int64(len(p)); d.size-d.sent < writeBackBytes {
		return len(p), nil
	}
	from, to := d.sent, d.size
	d.sent = to
	return len(p), d.disk.do(func() error {
		err := d.file.StartWriteBack(from, to-from)
		if before := max(from-2*writeBackBytes, 0); err == nil && from > 0 {
			err = d.file.AwaitWriteBack(before, from-before)
		}
		return err
	})
}

// finish gives the file its name, durably.
func (d *draft) finish(f file) error {
	return d.disk.do(func() error {
		dir := filepath.Dir(d.file.Name())
		if err := d.file.Sync(d.sync); err != nil {
			return err
		}
		if err := vfs.Rename(d.rename, d.file.Name(), filepath.Join(dir, f.name())); err != nil {
			return err
		}
		return vfs.SyncDir(d.syncDir, dir)
	})
}

// discard closes the file, and deletes it unless it was finished. If that fails, the next draft deletes it.
func (d *draft) discard() {
	_ = d.disk.do(func() error { return errors.Join(d.file.Close(), removeRegular(d.file.Name())) })
}

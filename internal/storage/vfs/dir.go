package vfs

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// Rename moves a file or directory, replacing a file at the destination.
func Rename(step Step, from, to string) error {
	return change(step, func() error { return os.Rename(from, to) })
}

// Remove removes a file.
func Remove(step Step, path string) error {
	return change(step, func() error { return os.Remove(path) })
}

// RemoveAll removes path and all that it holds. A missing path is no error.
func RemoveAll(step Step, path string) error {
	return change(step, func() error { return os.RemoveAll(path) })
}

// SyncDir makes the names in dir durable.
func SyncDir(step Step, dir string) error {
	return syncDir(step, dir, func() error {
		d, err := os.Open(dir)
		if err != nil {
			return err
		}
		return errors.Join(d.Sync(), d.Close())
	})
}

// Mkdir durably makes dir and any missing parents. It may exist already. Its
// steps are step, and step followed by ".syncdir".
func Mkdir(step Step, dir string) error {
	parent := filepath.Dir(filepath.Clean(dir))
	if _, err := os.Stat(dir); err == nil {
		// It may have been made just before a crash, unless that was not ours to do.
		if ours := unix.Access(parent, unix.R_OK|unix.W_OK) == nil; !ours {
			return nil
		}
		return SyncDir(step+".syncdir", parent)
	}
	if _, err := os.Stat(parent); errors.Is(err, fs.ErrNotExist) {
		if err := Mkdir(step, parent); err != nil {
			return err
		}
	}
	err := allocate(step, func() error { return os.Mkdir(dir, dirMode) })
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return SyncDir(step+".syncdir", parent)
}

// WriteFile replaces the file at path, atomically and durably. Its steps are
// step followed by ".create", ".write", ".sync", ".rename" and ".syncdir".
func WriteFile(step Step, path string, data []byte) error {
	tmp := path + ".tmp"
	if err := os.Remove(tmp); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	f, err := Create(step+".create", tmp)
	if err != nil {
		return err
	}
	err = f.WriteAt(step+".write", data, 0)
	if err == nil {
		err = f.Sync(step + ".sync")
	}
	if err := errors.Join(err, f.Close()); err != nil {
		return err
	}
	if err := Rename(step+".rename", tmp, path); err != nil {
		return err
	}
	return SyncDir(step+".syncdir", filepath.Dir(path))
}

// Lock takes the data directory for this process, until the result is closed
// or the process ends. It fails at once with [ErrLocked] if another holds it.
//
// It locks a file, which earlier releases and other NFS clients see. Since that
// can be deleted or moved, it also locks the directory, where the file system can.
func Lock(dir string) (io.Closer, error) {
	folder, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err := flock(folder); errors.Is(err, ErrLocked) {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", dir, err), folder.Close())
	}
	file, err := os.OpenFile(filepath.Join(dir, "lock"), os.O_RDWR|os.O_CREATE, fileMode)
	if err != nil {
		return nil, errors.Join(err, folder.Close())
	}
	held := dirLock{folder, file}
	if err := flock(file); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", dir, err), held.Close())
	}
	return held, nil
}

type dirLock struct{ folder, file *os.File }

func (l dirLock) Close() error { return errors.Join(l.file.Close(), l.folder.Close()) }

func flock(f *os.File) error {
	err := unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		return ErrLocked
	}
	return err
}

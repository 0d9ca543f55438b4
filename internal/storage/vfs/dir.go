package vfs

import (
	"errors"
	"io"
	"io/fs"
	"path/filepath"
)

// Rename moves a file or directory, replacing a file at the destination.
func Rename(step Step, from, to string) error { return holderOf(from).Rename(step, from, to) }

// Remove removes a file or an empty directory.
func Remove(step Step, path string) error { return holderOf(path).Remove(step, path) }

// RemoveAll removes path and all that it holds. A missing path is no error.
func RemoveAll(step Step, path string) error { return holderOf(path).RemoveAll(step, path) }

// SyncDir makes the names in dir durable.
func SyncDir(step Step, dir string) error { return holderOf(dir).SyncDir(step, dir) }

// ReadDir lists a directory, in order of name.
func ReadDir(dir string) ([]fs.DirEntry, error) { return holderOf(dir).ReadDir(dir) }

// Lstat describes what is at path. It does not follow a link.
func Lstat(path string) (fs.FileInfo, error) { return holderOf(path).Lstat(path) }

// Mkdir durably makes dir and any missing parents. It may exist already. Its
// steps are step, and step followed by ".syncdir".
func Mkdir(step Step, dir string) error {
	holder, parent := holderOf(dir), filepath.Dir(filepath.Clean(dir))
	if _, err := holder.Stat(dir); err == nil {
		// It may have been made just before a crash, unless that was not ours to do.
		if !holder.Writable(parent) {
			return nil
		}
		return SyncDir(step+".syncdir", parent)
	}
	if _, err := holder.Stat(parent); errors.Is(err, fs.ErrNotExist) {
		if err := Mkdir(step, parent); err != nil {
			return err
		}
	}
	if err := holder.Mkdir(step, dir); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return SyncDir(step+".syncdir", parent)
}

// WriteFile replaces the file at path, atomically and durably. Its steps are
// step followed by ".create", ".write", ".sync", ".rename" and ".syncdir".
func WriteFile(step Step, path string, data []byte) error {
	tmp := path + ".tmp"
	if _, err := Lstat(tmp); err == nil { // left by a crash
		if err := Remove(step+".create", tmp); err != nil {
			return err
		}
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
func Lock(dir string) (io.Closer, error) { return holderOf(dir).Lock(dir) }

package vfs

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"
)

const lockName = "lock"

// Lock locks a file, which earlier releases and other NFS clients see. Since that
// can be deleted or moved, it also locks the directory, where the file system can.
func (kernel) Lock(dir string) (io.Closer, error) {
	folder, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err := flock(folder); errors.Is(err, ErrLocked) {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", dir, err), folder.Close())
	}
	file, err := os.OpenFile(filepath.Join(dir, lockName), os.O_RDWR|os.O_CREATE, fileMode)
	if err != nil {
		return nil, errors.Join(err, folder.Close())
	}
	held := dirLock{folder, file}
	if err = flock(file); err == nil {
		err = held.addName(dir)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", dir, err), held.Close())
	}
	return held, nil
}

// dirLock is the open files that hold a directory's locks.
type dirLock []*os.File

func (l dirLock) Close() (err error) {
	for _, f := range l {
		err = errors.Join(err, f.Close())
	}
	return err
}

// addName locks the directory's name too, as one byte of its parent. The holder finds its files by path,
// so if its directory is renamed, it would write into any other that took the name.
// A directory takes only shared locks, so each process takes one and then looks for another's.
func (l *dirLock) addName(dir string) error {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return err
	}
	parent, err := os.Open(filepath.Dir(dir))
	if errors.Is(err, fs.ErrPermission) {
		return nil // the other two locks remain
	} else if err != nil {
		return err
	}
	*l = append(*l, parent)
	ours := unix.Flock_t{Type: unix.F_RDLCK, Start: int64(xxhash.Sum64String(filepath.Base(dir)) >> 2), Len: 1}
	others := ours
	others.Type = unix.F_WRLCK
	supported := unix.FcntlFlock(parent.Fd(), unix.F_OFD_SETLK, &ours) == nil && unix.FcntlFlock(parent.Fd(), unix.F_OFD_GETLK, &others) == nil
	if supported && others.Type != unix.F_UNLCK {
		return ErrLocked
	}
	return nil
}

func flock(f *os.File) error {
	err := unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		return ErrLocked
	}
	return err
}

// Locked reports whether some process holds [Lock] on a directory of the kernel's. It writes nothing, so the volume may be read-only.
func Locked(dir string) bool {
	file, err := os.Open(filepath.Join(dir, lockName))
	if err != nil {
		return false
	}
	defer file.Close()
	return errors.Is(unix.Flock(int(file.Fd()), unix.LOCK_SH|unix.LOCK_NB), unix.EWOULDBLOCK)
}

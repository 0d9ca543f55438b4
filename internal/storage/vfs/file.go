package vfs

import (
	"errors"
	"os"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// File is an open file whose changes are steps. It is safe for concurrent use.
type File struct {
	f  *os.File
	fd uintptr
	// path follows a rename, which the name in f does not.
	path atomic.Pointer[string]
	// diskless is set if the file system keeps its files in memory.
	diskless bool
}

func newFile(f *os.File) *File {
	file := &File{f: f, fd: f.Fd(), diskless: diskless(f.Fd())}
	file.Renamed(f.Name())
	return file
}

// Create makes an empty file for reading and writing. The path must not exist.
func Create(step Step, path string) (*File, error) {
	var f *os.File
	err := allocate(step, func() (err error) {
		f, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, fileMode)
		return err
	})
	if err != nil {
		return nil, err
	}
	return newFile(f), nil
}

// Open opens an existing file for reading and writing.
func Open(path string) (*File, error) { return open(path, os.O_RDWR) }

// OpenReadOnly opens an existing file for reading.
func OpenReadOnly(path string) (*File, error) { return open(path, os.O_RDONLY) }

func open(path string, flag int) (*File, error) {
	f, err := os.OpenFile(path, flag, 0)
	if err != nil {
		return nil, err
	}
	return newFile(f), nil
}

// ReadAt implements [io.ReaderAt].
func (f *File) ReadAt(p []byte, off int64) (int, error) {
	n, err := f.f.ReadAt(p, off)
	return n, f.named(err)
}

// WriteAt writes all of p at off. After an error, any part may have been written.
func (f *File) WriteAt(step Step, p []byte, off int64) error {
	return write(step, f.f, off, len(p), func() error {
		_, err := f.f.WriteAt(p, off)
		return f.named(err)
	})
}

// Truncate sets the file's size.
func (f *File) Truncate(step Step, size int64) error {
	return truncate(step, f.f, size, func() error { return f.named(f.f.Truncate(size)) })
}

// Sync makes the file's data and size durable. A failure is final: the kernel
// may have dropped the data, and a second call may succeed without it.
func (f *File) Sync(step Step) error {
	return syncFile(step, f.f, func() error {
		if err := unix.Fdatasync(int(f.Fd())); err != nil {
			return &os.PathError{Op: "fdatasync", Path: f.Name(), Err: err}
		}
		return nil
	})
}

// Size returns the file's size in bytes.
func (f *File) Size() (int64, error) {
	info, err := f.f.Stat()
	if err != nil {
		return 0, f.named(err)
	}
	return info.Size(), nil
}

// Unallocated returns how many of the file's bytes have no place on the disk, so that writing them takes room.
func (f *File) Unallocated() int64 {
	var stat unix.Stat_t
	if unix.Fstat(int(f.fd), &stat) != nil {
		return 0
	}
	return max(stat.Size-stat.Blocks*512, 0)
}

// Fd returns the descriptor, which is valid until Close.
func (f *File) Fd() uintptr { return f.fd }

// Name returns the path by which the file was opened, or the last that Renamed was given.
func (f *File) Name() string { return *f.path.Load() }

// Renamed notes the file's new path, which its errors then name.
func (f *File) Renamed(path string) { f.path.Store(&path) }

// named puts the file's present path into an error of package os.
func (f *File) named(err error) error {
	if failure, ok := errors.AsType[*os.PathError](err); ok {
		failure.Path = f.Name()
	}
	return err
}

// Close closes the file without syncing it.
func (f *File) Close() error { return f.named(f.f.Close()) }

// ReadAhead asks the kernel to start reading the whole file. It is only a hint.
func (f *File) ReadAhead() {
	_ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_WILLNEED)
}

// Identity tells a file from a copy of it. It survives renames, remounts and
// changes of owner, which the device number and the change time do not.
type Identity struct {
	Inode uint64
	Birth int64 // Unix nanoseconds; 0 if the file system keeps none
}

// Identity returns the file's identity.
func (f *File) Identity() (Identity, error) {
	var stat unix.Statx_t
	err := unix.Statx(int(f.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME, &stat)
	if unsupported(err) {
		var plain unix.Stat_t
		err = unix.Fstat(int(f.Fd()), &plain)
		stat = unix.Statx_t{Ino: plain.Ino}
	}
	if err != nil {
		return Identity{}, &os.PathError{Op: "statx", Path: f.Name(), Err: err}
	}
	id := Identity{Inode: stat.Ino}
	if stat.Mask&unix.STATX_BTIME != 0 {
		id.Birth = stat.Btime.Sec*1e9 + int64(stat.Btime.Nsec)
	}
	return id, nil
}

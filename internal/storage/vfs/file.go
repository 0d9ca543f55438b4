package vfs

import (
	"os"

	"golang.org/x/sys/unix"
)

// File is an open file whose changes are steps. It is safe for concurrent use.
type File struct {
	f  *os.File
	fd uintptr
	// diskless is set if the file system keeps its files in memory.
	diskless bool
}

func newFile(f *os.File) *File { return &File{f, f.Fd(), diskless(f.Fd())} }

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
func (f *File) ReadAt(p []byte, off int64) (int, error) { return f.f.ReadAt(p, off) }

// WriteAt writes all of p at off. After an error, any part may have been written.
func (f *File) WriteAt(step Step, p []byte, off int64) error {
	return write(step, f.f, off, len(p), func() error {
		_, err := f.f.WriteAt(p, off)
		return err
	})
}

// Truncate sets the file's size.
func (f *File) Truncate(step Step, size int64) error {
	return truncate(step, f.f, size, func() error { return f.f.Truncate(size) })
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
		return 0, err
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

// Name returns the path by which the file was opened.
func (f *File) Name() string { return f.f.Name() }

// Close closes the file without syncing it.
func (f *File) Close() error { return f.f.Close() }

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

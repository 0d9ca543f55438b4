package vfs

import (
	"errors"
	"math"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// This file has the calls that a kernel, a file system or a sandbox may lack.
// Each only makes things quicker or an error earlier, so its absence is no error.

// unsupported reports whether err says that a call is not available, rather than that it failed.
func unsupported(err error) bool {
	return errors.Is(err, errors.ErrUnsupported) || errors.Is(err, unix.EINVAL) ||
		errors.Is(err, unix.EPERM) || errors.Is(err, unix.ESPIPE)
}

// Free returns how many more bytes this user may store in dir's file system. If
// the file system does not say, there is no limit until a write fails.
func Free(dir string) int64 {
	var stat unix.Statfs_t
	if unix.Statfs(dir, &stat) != nil || stat.Blocks == 0 || stat.Bsize <= 0 {
		return room(math.MaxInt64)
	}
	return room(int64(min(stat.Bavail, uint64(math.MaxInt64/stat.Bsize))) * stat.Bsize)
}

// StartWriteBack starts a range of a file on its way to the disk.
func StartWriteBack(fd uintptr, offset, size int64) error {
	if err := unix.SyncFileRange(int(fd), offset, size, unix.SYNC_FILE_RANGE_WRITE); !unsupported(err) {
		return err
	}
	return nil
}

// AwaitWriteBack returns once a range of a file has been sent to the disk, which
// does not make it durable. A size of zero means the rest of the file. An error
// counts as a failed sync, since a later sync would not report it again.
func AwaitWriteBack(fd uintptr, offset, size int64) error {
	if err := unix.SyncFileRange(int(fd), offset, size, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT); !unsupported(err) {
		return err
	}
	return unix.Fdatasync(int(fd))
}

type scratch [64 << 10]byte

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// Uncached reports whether some of a range of a file is known not to be in memory.
// It tries a read that may not wait, as mincore is fatal under systemd's usual filter.
func Uncached(fd uintptr, offset int64, size int) bool {
	buffer := scratches.Get().(*scratch)
	defer scratches.Put(buffer)
	for size > 0 {
		piece := min(size, len(buffer))
		vector := unix.Iovec{Base: &buffer[0]}
		vector.SetLen(piece)
		// unix.Preadv2 would allocate.
		n, _, errno := unix.Syscall6(unix.SYS_PREADV2, fd, uintptr(unsafe.Pointer(&vector)), 1, uintptr(offset), 0, unix.RWF_NOWAIT)
		if errno != 0 {
			return errno == unix.EAGAIN
		} else if int(n) < piece {
			return true
		}
		offset, size = offset+int64(piece), size-piece
	}
	return false
}

package vfs

import (
	"io"
	"io/fs"
	"strings"
	"sync/atomic"
)

// FileSystem is all that a replica needs of the place where its files are. The
// functions of this package with the same names say what each method promises.
type FileSystem interface {
	Create(step Step, path string) (Handle, error)
	Open(path string, writable bool) (Handle, error)
	Rename(step Step, from, to string) error
	Remove(step Step, path string) error
	RemoveAll(step Step, path string) error
	// Mkdir makes one directory, which is not durable yet.
	Mkdir(step Step, dir string) error
	SyncDir(step Step, dir string) error
	ReadDir(dir string) ([]fs.DirEntry, error)
	Stat(path string) (fs.FileInfo, error)
	Lstat(path string) (fs.FileInfo, error)
	// Writable reports whether this user may change a directory.
	Writable(dir string) bool
	Lock(dir string) (io.Closer, error)
	Free(dir string) int64
	RequireLastingIdentity(dir string) error
}

// Handle is an open file of a FileSystem. It is safe for concurrent use.
type Handle interface {
	io.ReaderAt
	// ReadCached fills p if all of that range is in memory, and never waits for the
	// disk. If the system cannot say, known is false.
	ReadCached(p []byte, offset int64) (filled, known bool)
	// WriteAt writes all of p. After an error, any part may have been written.
	WriteAt(step Step, p []byte, offset int64) error
	// Truncate sets the file's size.
	Truncate(step Step, size int64) error
	// Punch gives a range's blocks back to the file system, after which it reads as zeros.
	Punch(step Step, offset, size int64) error
	// Sync makes the file's data and size durable. A failure is final: the kernel
	// may have dropped the data, and a second call may succeed without it.
	Sync(step Step) error
	// StartWriteBack starts a range on its way to the disk.
	StartWriteBack(offset, size int64) error
	// AwaitWriteBack returns once a range has been sent to the disk, which does
	// not make it durable. A size of zero means the rest of the file. An error
	// counts as a failed sync, since a later sync would not report it again.
	AwaitWriteBack(offset, size int64) error
	// ReadAhead asks the kernel to start reading the whole file. It is only a hint.
	ReadAhead()
	// AdviseRandom asks the kernel to read no more of the file than is asked for.
	AdviseRandom()
	// Evict asks the kernel to drop a range from memory. It is only a hint.
	Evict(offset, size int64)
	Size() (int64, error)
	// Unallocated returns how many of the file's bytes have no place on the disk, so that writing them takes room.
	Unallocated() int64
	// Linked reports whether any directory still has a name for the file.
	Linked() (bool, error)
	Identity() (Identity, error)
	// Name returns the path by which the file was opened, or the last that Renamed was given.
	Name() string
	// Renamed notes the file's new path, which its errors then name.
	Renamed(path string)
	// Fd returns the descriptor, which is valid until Close. A simulated file has no valid one.
	Fd() uintptr
	// Close closes the file without syncing it.
	Close() error
}

type mount struct {
	prefix string
	FileSystem
}

var mounted atomic.Pointer[mount]

// Mount serves every path under root from a file system other than the kernel's,
// for the rest of the process's life. It replaces any earlier one.
func Mount(root string, other FileSystem) { mounted.Store(&mount{root + "/", other}) }

func holderOf(path string) FileSystem {
	if m := mounted.Load(); m != nil && strings.HasPrefix(path, m.prefix) {
		return m.FileSystem
	}
	return kernel{}
}

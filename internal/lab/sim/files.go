package sim

import (
	"io"
	"io/fs"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/swapline/swapline/internal/storage/vfs"
)

// mountPoint holds a directory for each process, by number, which shows its machine's disk.
// So what a killed process still tries can be told from its successor's work, and fails.
const mountPoint = "/simulated"

// files implements [vfs.FileSystem] for every process.
type files struct {
	mu        sync.Mutex
	processes []*process
}

// add returns the path at which a process finds its disk.
func (f *files) add(p *process) string {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.processes = append(f.processes, p)
	return mountPoint + "/" + strconv.Itoa(len(f.processes)-1)
}

// location is a path as one process sees it. Its methods need the disk's lock.
type location struct {
	*process
	path  string
	names []string // from the disk's root
}

func (f *files) locate(path string) location {
	names := strings.Split(strings.TrimPrefix(path, mountPoint+"/"), "/")
	number, _ := strconv.Atoi(names[0]) // only add makes these paths
	f.mu.Lock()
	defer f.mu.Unlock()
	return location{f.processes[number], path, names[1:]}
}

func (l location) fail(errno syscall.Errno) error {
	return &fs.PathError{Op: "simulate", Path: l.path, Err: errno}
}

// find returns the place that the path names, and what is there, which may be nil.
func (l location) find() (at place, found *inode, err error) {
	found = l.machine.disk.root
	for _, name := range l.names {
		if found == nil {
			return at, nil, l.fail(syscall.ENOENT)
		} else if !found.isDir() {
			return at, nil, l.fail(syscall.ENOTDIR)
		}
		at, found = place{found, name}, found.names[name]
	}
	return at, found, nil
}

func (l location) existing() (place, *inode, error) {
	at, found, err := l.find()
	if err == nil && found == nil {
		err = l.fail(syscall.ENOENT)
	}
	return at, found, err
}

func (l location) create(step vfs.Step, kind func(vfs.Identity) *inode) (made *inode, err error) {
	err = l.allocate(step, func() error {
		at, found, err := l.find()
		if err != nil {
			return err
		} else if found != nil {
			return l.fail(syscall.EEXIST)
		}
		made = kind(l.machine.disk.dice.newIdentity())
		l.machine.disk.rename(renaming{to: at, inode: made})
		return nil
	})
	return made, err
}

// read returns the inode at the path to a function that runs under the disk's lock.
func (l location) read(use func(*inode)) error {
	return l.onDisk(func() error {
		_, found, err := l.existing()
		if err == nil {
			use(found)
		}
		return err
	})
}

func (f *files) Create(step vfs.Step, path string) (vfs.Handle, error) {
	l := f.locate(path)
	made, err := l.create(step, newFile)
	return &handle{location: l, inode: made, writable: true}, err
}

func (f *files) Open(path string, writable bool) (vfs.Handle, error) {
	h := &handle{location: f.locate(path), writable: writable}
	if h.machine.disk.quarantineFails.Load() && !h.operator && strings.Contains(path, "/doubted") {
		return h, h.fail(syscall.EIO)
	}
	return h, h.read(func(found *inode) { h.inode = found })
}

func (f *files) Mkdir(step vfs.Step, dir string) error {
	_, err := f.locate(dir).create(step, newDirectory)
	return err
}

func (f *files) Rename(step vfs.Step, from, to string) error {
	source, target := f.locate(from), f.locate(to)
	return source.change(step, func() (err error) {
		var r renaming
		if r.from, r.inode, err = source.existing(); err != nil {
			return err
		}
		var replaced *inode
		if r.to, replaced, err = target.find(); err != nil {
			return err
		} else if replaced != nil && replaced.isDir() {
			return target.fail(syscall.EEXIST)
		}
		source.machine.disk.rename(r)
		return nil
	})
}

func (f *files) Remove(step vfs.Step, path string) error {
	l := f.locate(path)
	return l.change(step, func() error {
		at, found, err := l.existing()
		if err != nil {
			return err
		} else if len(found.names) > 0 {
			return l.fail(syscall.ENOTEMPTY)
		}
		l.machine.disk.rename(renaming{from: at})
		return nil
	})
}

func (f *files) RemoveAll(step vfs.Step, path string) error {
	if _, err := f.Lstat(path); err != nil {
		return nil //nolint:nilerr // a missing path is no error
	}
	entries, _ := f.ReadDir(path) // a file has none
	for _, entry := range entries {
		if err := f.RemoveAll(step, path+"/"+entry.Name()); err != nil {
			return err
		}
	}
	return f.Remove(step, path)
}

func (f *files) SyncDir(step vfs.Step, dir string) error {
	l := f.locate(dir)
	return l.sync(step, func() error {
		_, found, err := l.existing()
		if err == nil {
			l.machine.disk.syncNames(found)
		}
		return err
	})
}

func (f *files) ReadDir(dir string) (entries []fs.DirEntry, err error) {
	err = f.locate(dir).read(func(found *inode) {
		for _, name := range slices.Sorted(maps.Keys(found.names)) {
			entries = append(entries, fs.FileInfoToDirEntry(describe(name, found.names[name])))
		}
	})
	return entries, err
}

// Stat is Lstat, since a simulated disk has no links.
func (f *files) Stat(path string) (fs.FileInfo, error) { return f.Lstat(path) }

func (f *files) Lstat(path string) (info fs.FileInfo, err error) {
	err = f.locate(path).read(func(found *inode) { info = describe(filepath.Base(path), found) })
	return info, err
}

func (f *files) Lock(dir string) (io.Closer, error) {
	l := f.locate(dir)
	name := filepath.Join(l.names...)
	return diskLock{l.process, name}, l.onDisk(func() error {
		if holder := l.machine.disk.lockedBy[name]; holder != nil && holder.alive() {
			return vfs.ErrLocked
		}
		l.machine.disk.lockedBy[name] = l.process
		return nil
	})
}

func (f *files) Writable(string) bool                { return true }
func (f *files) RequireLastingIdentity(string) error { return nil }

func (f *files) Free(dir string) int64 {
	d := f.locate(dir).machine.disk
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.plan.Full {
		return 0
	}
	return math.MaxInt64
}

type diskLock struct {
	holder *process
	dir    string
}

func (l diskLock) Close() error {
	return l.holder.onDisk(func() error {
		delete(l.holder.machine.disk.lockedBy, l.dir)
		return nil
	})
}

// fileInfo implements [fs.FileInfo].
type fileInfo struct {
	name     string
	mode     fs.FileMode
	size     int64
	modified time.Time
}

func describe(name string, n *inode) fileInfo {
	info := fileInfo{name: name, size: n.cached.size, modified: n.modified}
	if n.isDir() {
		info.mode = fs.ModeDir
	}
	return info
}

func (i fileInfo) Name() string       { return i.name }
func (i fileInfo) Size() int64        { return i.size }
func (i fileInfo) Mode() fs.FileMode  { return i.mode }
func (i fileInfo) ModTime() time.Time { return i.modified }
func (i fileInfo) IsDir() bool        { return i.mode.IsDir() }
func (i fileInfo) Sys() any           { return nil }

// handle implements [vfs.Handle].
type handle struct {
	location
	inode    *inode
	writable bool
	closed   atomic.Bool
}

// use runs op under the disk's lock, unless the file is closed.
func (h *handle) use(op func()) error {
	if h.closed.Load() {
		return &fs.PathError{Op: "simulate", Path: h.path, Err: fs.ErrClosed}
	}
	return h.onDisk(func() error { op(); return nil })
}

func (h *handle) ReadAt(p []byte, offset int64) (n int, err error) {
	if slow := h.machine.disk.logReadTime.Load(); slow > 0 && filepath.Base(filepath.Dir(h.path)) == "log" {
		time.Sleep(time.Duration(slow))
	}
	if err = h.use(func() { n = h.inode.cached.readAt(p, offset) }); err == nil && n < len(p) {
		err = io.EOF
	}
	return n, err
}

func (h *handle) ReadCached(p []byte, offset int64) (filled, known bool) {
	_, err := h.ReadAt(p, offset)
	return err == nil, true
}

// modify changes the cached contents. The operator's changes stand for damage, and go straight to the disk too.
func (h *handle) modify(run func(vfs.Step, func() error) error, step vfs.Step, op func(m *image, touched func(number int64))) error {
	if !h.writable || h.closed.Load() {
		return h.fail(syscall.EBADF)
	}
	return run(step, func() error {
		if op(&h.inode.cached, h.inode.touch); h.operator {
			op(&h.inode.durable, func(int64) {})
		}
		return nil
	})
}

func (h *handle) WriteAt(step vfs.Step, p []byte, offset int64) error {
	return h.modify(h.allocate, step, func(m *image, touched func(int64)) { m.writeAt(p, offset, touched) })
}

func (h *handle) Truncate(step vfs.Step, size int64) error {
	return h.modify(h.change, step, func(m *image, touched func(int64)) { m.resize(size, touched) })
}

func (h *handle) Punch(step vfs.Step, offset, size int64) error {
	return h.modify(h.change, step, func(m *image, touched func(int64)) { m.zero(offset, offset+size, touched) })
}

func (h *handle) Sync(step vfs.Step) error {
	var end func(succeeded bool)
	if err := h.use(func() { end = h.inode.beginSync() }); err != nil {
		return err
	}
	err := h.sync(step, func() error { end(true); return nil })
	if err != nil {
		_ = h.onDisk(func() error { end(false); return nil }) // a dead process's pages stay dirty
	}
	return err
}

func (h *handle) Size() (size int64, err error) {
	err = h.use(func() { size = h.inode.cached.size })
	return size, err
}

func (h *handle) Linked() (linked bool, err error) {
	err = h.use(func() { h.machine.disk.root.walk(func(n *inode) { linked = linked || n == h.inode }) })
	return linked, err
}

func (h *handle) Unallocated() (bytes int64) {
	_ = h.use(func() { bytes = h.inode.cached.size - int64(len(h.inode.cached.pages))*pageSize }) // a closed file has none
	return max(bytes, 0)
}

func (h *handle) Close() error {
	if h.closed.Swap(true) {
		return fs.ErrClosed
	}
	return nil
}

func (h *handle) Identity() (vfs.Identity, error) { return h.inode.id, nil }
func (h *handle) Name() string                    { return h.path }
func (h *handle) Fd() uintptr                     { return math.MaxInt32 }
func (h *handle) StartWriteBack(_, _ int64) error { return nil }
func (h *handle) AwaitWriteBack(_, _ int64) error { return nil }
func (h *handle) ReadAhead()                      {}
func (h *handle) Evict(_, _ int64)                {}
func (h *handle) AdviseRandom()                   {}
func (h *handle) Renamed(string)                  {} // the path only goes into errors

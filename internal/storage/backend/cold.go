package backend

import (
	"math/rand/v2"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swapline/swapline/internal/storage/vfs"
)

const (
	// probeOneIn is how often a warm file's pages are checked. About this many
	// page faults, a third of a millisecond each, pass before it counts as cold.
	probeOneIn = 64
	// coldFor is how long a file counts as cold after a page was missing.
	coldFor = 2 * time.Second
	// maxDiskReads bounds the threads that wait for one file's pages.
	maxDiskReads = 32
	// A wait of slowRead for a page makes the file disk-bound, until boundFor after it ends.
	slowRead = 10 * time.Millisecond
	boundFor = 250 * time.Millisecond
)

// A pageCache keeps a file that is not in memory from freezing the process.
//
// A goroutine that faults on a mapped page keeps its scheduler slot until the
// disk answers, so a few cold readers stop everything, raft's timers included.
// One in a system call gives its slot up. So while a file is cold, each page is
// looked for in the cache and, if missing, fetched by a system call.
type pageCache struct {
	mapped     []byte
	file       *os.File
	coldUntil  atomic.Int64 // on the sinceStart clock; zero when warm
	boundUntil atomic.Int64 // on the same clock
	slowReads  atomic.Int32 // that have yet to end
	diskReads  chan struct{}
}

func newPageCache(file *os.File, mapped []byte) *pageCache {
	return &pageCache{file: file, mapped: mapped, diskReads: make(chan struct{}, maxDiskReads)}
}

var processStart = time.Now()

func sinceStart() int64 { return int64(time.Since(processStart)) }

// need is called before reading a page-aligned part of the map.
func (c *pageCache) need(part []byte) {
	if until := c.coldUntil.Load(); until != 0 || rand.Uint32()%probeOneIn == 0 {
		c.probe(part, until)
	}
}

func (c *pageCache) probe(part []byte, coldUntil int64) {
	if !c.uncached(part) {
		if coldUntil != 0 && sinceStart() > coldUntil {
			c.coldUntil.CompareAndSwap(coldUntil, 0)
		}
		return
	}
	c.noteCold()
	defer c.watchRead()()
	c.diskReads <- struct{}{}
	c.fetch(part)
	<-c.diskReads
}

// watchRead makes the file disk-bound as soon as a read turns out slow, however long it then takes.
func (c *pageCache) watchRead() (ended func()) {
	timer := time.AfterFunc(slowRead, func() { c.slowReads.Add(1) })
	return func() {
		if !timer.Stop() {
			c.noteDiskBound()
			c.slowReads.Add(-1)
		}
	}
}

// load brings a part of the map into memory ahead of its readers. They need not
// find out by faults of their own that the file is cold, while it fills the disk's queue.
func (c *pageCache) load(part []byte) {
	if c.uncached(part) {
		c.noteCold()
		c.noteDiskBound()
		defer c.watchRead()()
		c.fetch(part)
	}
}

func (c *pageCache) noteCold()      { c.coldUntil.Store(sinceStart() + int64(coldFor)) }
func (c *pageCache) noteDiskBound() { c.boundUntil.Store(sinceStart() + int64(boundFor)) }

// DiskBound reports whether reads of the live file are queueing for the disk,
// as after a reboot. A read that another replica can answer is better sent there.
func (h *Handle) DiskBound() bool {
	cache := h.view.Load().generation.file.cache
	return cache.slowReads.Load() > 0 || sinceStart() < cache.boundUntil.Load()
}

// fetch brings a part of the map into memory, and returns when its last byte
// is there. It leaves errors for the read of the map to find.
func (c *pageCache) fetch(part []byte) {
	offset := c.offset(part)
	_ = unix.Fadvise(int(c.file.Fd()), offset, int64(len(part)), unix.FADV_WILLNEED)
	var last [1]byte
	_, _ = c.file.ReadAt(last[:], offset+int64(len(part))-1)
}

// uncached reports whether some of a part of the map is known not to be in memory.
func (c *pageCache) uncached(part []byte) bool {
	return vfs.Uncached(c.file.Fd(), c.offset(part), len(part))
}

func (c *pageCache) offset(part []byte) int64 { return int64(cap(c.mapped) - cap(part)) }

package backend

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/swapline/swapline/internal/storage/btree"
)

// ErrPinExpired ends a read or a checkpoint that has held an old state for too
// long. A new one may succeed.
var ErrPinExpired = errors.New("the read took too long: the state that it began on has been dropped")

// maxPinned is how many commits stalled scans may keep for long. The views of
// each hold megabytes of overlay.
const maxPinned = 16

// A base is one commit of a file, whose extents are not reused while it is
// pinned. All views of that commit share it.
type base struct {
	file     *file
	snapshot *btree.Snapshot
	inMemory *btree.Snapshot // the same, but never waits for the disk
	mark     Mark
	usage    btree.Usage
	number   uint64 // counts the file's commits
	refs     atomic.Int64

	// A base that was superseded but stays pinned makes the file grow, or keeps
	// a retired file on disk. Past a limit it expires.
	expired     atomic.Bool
	life        context.Context
	end         context.CancelFunc
	timeout     *time.Timer
	superseded  time.Time
	checkpoints atomic.Int32
	lastCopied  atomic.Pointer[time.Time] // by a Checkpoint
}

func (b *base) retain() { b.refs.Add(1) }

func (b *base) release() {
	if b.refs.Add(-1) != 0 {
		return
	}
	b.snapshot.Release()
	b.file.mu.Lock()
	delete(b.file.bases, b)
	if b.timeout != nil {
		b.timeout.Stop()
	}
	b.file.mu.Unlock()
	b.file.pinned.Done()
}

func (b *base) expire() {
	b.expired.Store(true)
	b.end()
}

// expireIfIdle expires b, or waits on if a Checkpoint has read it within limit.
func (b *base) expireIfIdle(limit time.Duration) {
	b.file.mu.Lock()
	defer b.file.mu.Unlock()
	if copied := b.lastCopied.Load(); copied != nil && b.checkpoints.Load() > 0 && time.Since(*copied) < limit {
		b.timeout.Reset(limit - time.Since(*copied))
		return
	}
	b.expire()
}

// limitPins starts the clock on every base but the newest, which may be nil,
// and expires those that cost too much disk or memory.
//
// One pin can hold no more than its file's length, and may. Beyond that the
// oldest goes, and the others wait to see what that frees.
func (f *file) limitPins(newest *base, l limits) {
	f.mu.Lock()
	defer f.mu.Unlock()
	oldest := newest
	for b := range f.bases {
		if b == newest {
			continue
		}
		if b.timeout == nil {
			b.timeout, b.superseded = time.AfterFunc(l.pinTime, func() { b.expireIfIdle(l.pinTime) }), time.Now()
		}
		if len(f.bases) > maxPinned && time.Since(b.superseded) >= l.crowdedPinTime && b.checkpoints.Load() == 0 {
			b.expire()
		}
		if oldest != nil && b.number < oldest.number {
			oldest = b
		}
	}
	if oldest != newest && newest.usage.Pinned > max(l.pinnedBytes, oldest.usage.File) {
		oldest.expire()
	}
}

// expirePins expires every base.
func (f *file) expirePins() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for b := range f.bases {
		b.expire()
	}
}

// reader reads the commit alone.
func (b *base) reader() Reader {
	return &layers{upper: noChanges, lower: noChanges, base: b, mark: b.mark}
}

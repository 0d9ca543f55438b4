package backend

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/storage/btree"
)

// ErrPinExpired ends a read or a checkpoint that has held an old state for too
// long. A new one may succeed.
var ErrPinExpired = errors.New("the read took too long: the state that it began on has been dropped")

// fileBytesPerIndexByte gives about the memory of a commit's list of extents.
const fileBytesPerIndexByte = 16 << 10

// A base is one commit of a file, whose extents are not reused while it is
// pinned. All views of that commit share it.
type base struct {
	file     *file
	snapshot *btree.Snapshot
	inMemory *btree.Snapshot // the same, but never waits for the disk
	resident *btree.Snapshot // inMemory, with large records too
	mark     Mark
	drafts   int  // since the last commit, this one included; see lag.go
	durable  Mark // that of the last commit: mark, unless this is a draft
	usage    btree.Usage
	number   uint64 // counts the file's commits
	settings storedSettings
	refs     atomic.Int64
	// overlaid counts its views that have overlays. They share most of those, so they hold about what the largest does.
	overlaid, largestOverlay atomic.Int64

	// A base that was superseded but stays pinned makes the file grow, or keeps
	// a retired file on disk. Past a limit it expires.
	expired     atomic.Bool
	life        context.Context
	end         context.CancelFunc
	timeout     *time.Timer
	superseded  time.Time
	checkpoints atomic.Int32
	transfers   atomic.Int32              // those of the checkpoints that another replica is taking
	lastCopied  atomic.Pointer[time.Time] // by a Checkpoint
	lastKept    atomic.Pointer[time.Time] // see pin.renew
}

func (b *base) isDraft() bool { return b.drafts > 0 }

func (b *base) retain() { b.refs.Add(1) }

func (b *base) release() {
	if b.refs.Add(-1) != 0 {
		return
	}
	b.snapshot.Release()
	b.file.unpinned.Raise()
	b.file.mu.Lock()
	delete(b.file.bases, b)
	if b.timeout != nil {
		b.timeout.Stop()
	}
	b.file.mu.Unlock()
	b.file.pinned.Done()
}

// noteView counts a view in or out. Only under Handle.mu does one with overlays come in.
func (b *base) noteView(overlayBytes, change int64) {
	if overlayBytes > 0 {
		b.overlaid.Add(change)
	}
	if overlayBytes > b.largestOverlay.Load() {
		b.largestOverlay.Store(overlayBytes)
	}
}

// memory returns about how much the pins of b keep from being freed.
func (b *base) memory() int64 {
	bytes := b.usage.File / fileBytesPerIndexByte
	if b.overlaid.Load() > 0 {
		bytes += b.largestOverlay.Load()
	}
	return bytes
}

func (b *base) expire() {
	b.expired.Store(true)
	b.end()
}

// expireIfIdle expires b, or waits on if a Checkpoint has read it within limit, or a long read has kept it.
func (b *base) expireIfIdle(limit time.Duration) {
	b.file.mu.Lock()
	defer b.file.mu.Unlock()
	idle := limit
	if copied := b.lastCopied.Load(); copied != nil && b.checkpoints.Load() > 0 {
		idle = time.Since(*copied)
	}
	if kept := b.lastKept.Load(); kept != nil {
		idle = min(idle, time.Since(*kept))
	}
	if idle < limit {
		b.timeout.Reset(limit - idle)
		return
	}
	b.expire()
}

// limitPins starts the clock on every base but the newest, which may be nil,
// and expires those that cost too much disk or memory.
//
// One pin can hold no more than its file's length, and may. So may each transfer's, of which
// there are few. Beyond that the oldest of the others goes, and the rest wait to see what that frees.
func (f *file) limitPins(newest *base, l limits) {
	f.mu.Lock()
	defer f.mu.Unlock()
	oldest := newest
	var viewed []*base
	var transferred int64
	for b := range f.bases {
		if b == newest {
			continue
		}
		if b.timeout == nil {
			b.timeout, b.superseded = time.AfterFunc(l.pinTime, func() { b.expireIfIdle(l.pinTime) }), time.Now()
		} else if !b.expired.Load() && b.checkpoints.Load() == 0 { // and the published view has left it
			viewed = append(viewed, b)
		}
		if b.transfers.Load() > 0 {
			transferred += b.usage.File
		} else if oldest != nil && b.number < oldest.number {
			oldest = b
		}
	}
	if oldest != newest && newest.usage.Pinned > max(l.pinnedBytes, oldest.usage.File, transferred) {
		oldest.expire()
	}
	limitMemory(viewed, l)
}

// limitMemory expires the dearest of the old bases until the rest fit. A scan sheds
// its overlays within seconds, so these are views that could not: see View.Flushed.
func limitMemory(bases []*base, l limits) {
	costs, excess := make(map[*base]int64, len(bases)), -memory.Budget(l.pinnedMemory)
	for _, b := range bases {
		costs[b] = b.memory()
		excess += costs[b]
	}
	slices.SortFunc(bases, func(a, b *base) int { return cmp.Or(cmp.Compare(costs[b], costs[a]), cmp.Compare(a.number, b.number)) })
	for _, b := range bases {
		if excess > 0 && time.Since(b.superseded) >= l.crowdedPinTime {
			b.expire()
		}
		excess -= costs[b]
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

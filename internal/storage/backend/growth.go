package backend

import (
	"sync/atomic"
	"time"

	"github.com/swapline/swapline/internal/memory"
)

// A growth is what a heavy load of small, scattered writes adds to the size of a flush. Each flush
// rewrites pages all over the index, so a larger one writes fewer for each change.
type growth struct {
	added atomic.Int64
	last  time.Time // when the last flush began
}

// A flushReport describes one flush.
type flushReport struct {
	began     time.Time
	changes   int   // their bytes in the overlay
	pageBytes int64 // written for the trees
	replaying bool
}

// Flushes grow only while pages are at least this share of their changes. Large values would gain nothing.
const worthwhilePages = 16

func (g *growth) bytes() int { return int(g.added.Load()) }

// follow sizes the next flush. It grows by a quarter at most, so that a short burst takes little memory.
// The replay after a swap is such a burst at any load, so there it grows more slowly still, unless the index is so large that
// pages are most of what it writes.
func (g *growth) follow(l limits, r flushReport) {
	wanted := float64(r.changes) * grownInterval.Seconds() / max(r.began.Sub(g.last), time.Millisecond).Seconds()
	first := g.last.IsZero()
	if g.last = r.began; first { // so there is no rate yet
		return
	}
	if r.pageBytes < int64(r.changes/worthwhilePages) {
		wanted = 0
	}
	now := float64(l.flushBytes + g.bytes())
	most := now * 1.25
	if r.replaying && r.pageBytes < int64(r.changes) {
		most = now * 1.05
	}
	next := int64(min(max(wanted, now/2), most)) - int64(l.flushBytes)
	g.added.Store(min(max(next, 0), memory.Spare(l.flushGrowth)))
}

// flushBytes of changes are flushed without waiting.
func (g *generation) flushBytes() int { return g.handle.limits.flushBytes + g.growth.bytes() }

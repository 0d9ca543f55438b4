package server

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/swapline/swapline/internal/memory"
)

const (
	// pacedHeap is the most that the heap may grow to for the sake of that gap.
	pacedHeap = 256 << 20
	// pacedMemory is the runtime's soft limit meanwhile. The pacer hears of a
	// collection late, and until then a high GOGC would multiply a heap that has grown.
	// It also has the free pages between large replies given back, so it is kept tight.
	pacedMemory = 304 << 20
	// usualPercent is Go's own setting, and the least that pacing chooses.
	usualPercent = 100
)

// paceCollector keeps a small heap from being collected many times a second,
// until ctx ends. Each collection marks every idle connection, takes every free
// processor and stops the world twice, so a busy replica lets garbage gather up
// to a fixed size. An idle one, or a large heap, is collected as usual. It does
// nothing if GOGC is set.
func paceCollector(ctx context.Context) {
	if os.Getenv("GOGC") == "" {
		p := &pacer{percent: usualPercent, last: time.Now(), givenLimit: memory.Limit()}
		p.afterNextCollection(ctx)
	}
}

type pacer struct {
	givenLimit int64
	percent    int
	last       time.Time
	allocated  uint64  // by then
	rate       float64 // of allocation, in bytes a second
}

func (p *pacer) afterNextCollection(ctx context.Context) {
	bait := new([32]byte) // too large to share its memory with something live
	runtime.AddCleanup(bait, p.collected, ctx)
}

func (p *pacer) collected(ctx context.Context) {
	if ctx.Err() != nil {
		p.set(usualPercent, 0)
		return
	}
	live, allocated, held := readHeap()
	now := time.Now()
	// The average over the last gap, so that one large scan is not taken for a rate.
	elapsed, window := now.Sub(p.last).Seconds(), collectionGap.Seconds()
	p.rate = (p.rate*max(window-elapsed, 0) + float64(allocated-p.allocated)) / max(window, elapsed)
	p.allocated, p.last = allocated, now
	p.set(percentFor(float64(live), p.rate, float64(memory.Budget(pacedHeap))), int64(held))
	p.afterNextCollection(ctx)
}

// set changes GOGC. The limit that goes with it is never under the memory that
// the runtime holds, or some request would have to wait while that was given back.
func (p *pacer) set(percent int, held int64) {
	if percent == p.percent {
		return
	}
	limit := p.givenLimit
	if percent > usualPercent {
		limit = min(limit, max(pacedMemory, held))
	}
	p.percent = percent
	debug.SetMemoryLimit(limit)
	debug.SetGCPercent(percent)
}

func readHeap() (live, allocated, held uint64) {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"},
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(samples)
	value := func(i int) uint64 { return samples[i].Value.Uint64() }
	return value(0), value(1), value(2) - value(3)
}

// percentFor returns the GOGC for a heap with that many live bytes, to which
// rate bytes are added a second. It moves in steps, since a change stops the world.
func percentFor(live, rate, most float64) int {
	const step, leastHeap = 10, 4 << 20
	room := min(rate*collectionGap.Seconds(), most-live)
	return max(int(100*room/max(live, leastHeap))/step*step, usualPercent)
}

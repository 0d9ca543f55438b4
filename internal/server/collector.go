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
	// collectionGap is the time between collections that pacing aims for.
	collectionGap = 5 * time.Second
	// pacedHeap is the most that the heap may grow to for the sake of that gap.
	pacedHeap = 256 << 20
	// usualPercent is Go's own setting, and the least that pacing chooses.
	usualPercent = 100
)

// paceCollector keeps a small heap from being collected many times a second,
// until ctx ends. Each collection marks every idle connection, takes every free
// processor and stops the world twice, so a busy replica lets garbage gather up
// to a fixed size. An idle one, or a large heap, is collected as usual. It does
// nothing if GOGC is set.
func paceCollector(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	p := &pacer{percent: usualPercent, last: time.Now(), samples: []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"},
	}}
	p.afterNextCollection(ctx)
}

type pacer struct {
	samples   []metrics.Sample
	percent   int
	last      time.Time
	allocated uint64  // by then
	rate      float64 // of allocation, in bytes a second
}

func (p *pacer) afterNextCollection(ctx context.Context) {
	bait := new([32]byte) // too large to share its memory with something live
	runtime.AddCleanup(bait, p.collected, ctx)
}

func (p *pacer) collected(ctx context.Context) {
	if ctx.Err() != nil {
		debug.SetGCPercent(usualPercent)
		return
	}
	metrics.Read(p.samples)
	live, allocated, now := p.samples[0].Value.Uint64(), p.samples[1].Value.Uint64(), time.Now()
	// The average over the last gap, so that one large scan is not taken for a rate.
	elapsed, window := now.Sub(p.last).Seconds(), collectionGap.Seconds()
	p.rate = (p.rate*max(window-elapsed, 0) + float64(allocated-p.allocated)) / max(window, elapsed)
	p.allocated, p.last = allocated, now
	if percent := percentFor(float64(live), p.rate, float64(memory.Budget(pacedHeap))); percent != p.percent {
		p.percent = percent
		debug.SetGCPercent(percent)
	}
	p.afterNextCollection(ctx)
}

// percentFor returns the GOGC for a heap with that many live bytes, to which
// rate bytes are added a second. It moves in steps, since a change stops the world.
func percentFor(live, rate, most float64) int {
	const step, leastHeap = 10, 4 << 20
	room := min(rate*collectionGap.Seconds(), most-live)
	return max(int(100*room/max(live, leastHeap))/step*step, usualPercent)
}

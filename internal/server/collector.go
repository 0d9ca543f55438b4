package server

import (
	"cmp"
	"context"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/cores"
	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/wait"
)

const (
	// collectionGap is the time between collections that pacing aims for.
	collectionGap = 5 * time.Second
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
		memory.OnSurge(p.surge)
		context.AfterFunc(ctx, func() { memory.OnSurge(func() {}) })
	}
}

type pacer struct {
	mu         sync.Mutex
	givenLimit int64
	pacedLimit int64 // zero unless percent is above the usual
	limit      int64 // the last that was set
	percent    int
	last       time.Time
	allocated  uint64  // by then
	rate       float64 // of allocation, in bytes a second
	ceiling    ceiling
}

// A ceiling keeps the process in a surge to the memory that it had before, so that
// what the surge needs takes the place of garbage. See [memory.Surge].
type ceiling struct {
	usual float64 // the most that the runtime has held lately, outside a surge
	limit int64   // zero outside a surge
}

// note takes the runtime's memory, that long after the last reading.
func (c *ceiling) note(live, held uint64, elapsed time.Duration, surging bool) {
	// Half of the live heap is always left for garbage, so collections at most double. A
	// replica that has just started has no usual size yet, and gets the least.
	const halfLife, overhead, least = 5 * time.Minute, 32 << 20, 128 << 20
	if surging {
		c.limit = max(int64(c.usual), int64(live+live/2+overhead), least)
	} else {
		c.usual, c.limit = max(c.usual*math.Exp2(-float64(elapsed)/float64(halfLife)), float64(held)), 0
	}
}

// surge sets the ceiling at once, since the first moments of a swap allocate the most.
func (p *pacer) surge() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.ceiling.limit == 0 {
		live, _, held := readHeap()
		p.ceiling.note(live, held, 0, false)
		p.ceiling.note(live+readStacks(), held, 0, true)
		p.setLimit()
	}
}

func (p *pacer) afterNextCollection(ctx context.Context) {
	bait := new([32]byte) // too large to share its memory with something live
	runtime.AddCleanup(bait, p.collected, ctx)
}

func (p *pacer) collected(ctx context.Context) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if ctx.Err() != nil {
		p.ceiling = ceiling{}
		p.set(usualPercent, 0)
		return
	}
	live, allocated, held := readHeap()
	now := time.Now()
	// The average over the last gap, so that one large scan is not taken for a rate.
	elapsed, window := now.Sub(p.last).Seconds(), collectionGap.Seconds()
	p.rate = (p.rate*max(window-elapsed, 0) + float64(allocated-p.allocated)) / max(window, elapsed)
	p.ceiling.note(live+readStacks(), held, now.Sub(p.last), memory.Surging())
	p.allocated, p.last = allocated, now
	p.set(percentFor(float64(live), p.rate, float64(memory.Budget(pacedHeap))), int64(held))
	p.afterNextCollection(ctx)
}

// set changes GOGC. The limit that goes with it is never under the memory that
// the runtime holds, or some request would have to wait while that was given back.
func (p *pacer) set(percent int, held int64) {
	changed := percent != p.percent
	if changed {
		if p.percent, p.pacedLimit = percent, 0; percent > usualPercent {
			p.pacedLimit = max(pacedMemory, held)
		}
	}
	if p.setLimit(); changed {
		debug.SetGCPercent(percent)
	}
}

// setLimit puts the lowest limit in force. A change stops the world.
func (p *pacer) setLimit() {
	limit := min(p.givenLimit, cmp.Or(p.pacedLimit, math.MaxInt64), cmp.Or(p.ceiling.limit, math.MaxInt64))
	if limit != p.limit {
		p.limit = limit
		debug.SetMemoryLimit(limit)
	}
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

func readStacks() uint64 {
	sample := []metrics.Sample{{Name: "/memory/classes/heap/stacks:bytes"}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}

// percentFor returns the GOGC for a heap with that many live bytes, to which
// rate bytes are added a second. It moves in steps, since a change stops the world.
func percentFor(live, rate, most float64) int {
	const step, leastHeap = 10, 4 << 20
	room := min(rate*collectionGap.Seconds(), most-live)
	return max(int(100*room/max(live, leastHeap))/step*step, usualPercent)
}

const (
	// collectingProcessors is the fewest on which the runtime gives marking one of its
	// own. With fewer it takes each in turn, for milliseconds at a time.
	collectingProcessors = 4
	// aheadShare is how far the heap has grown towards its goal when it is collected.
	// The runtime would start between 0.7 and 0.95 of the way, the sooner the faster it grows.
	aheadShare = 0.62
	// The heap is looked at when it may have got half of the rest of the way, within these bounds.
	leastLookGap, mostLookGap = 25 * time.Millisecond, time.Second
)

// collectAhead starts each collection just before the runtime would, until ctx
// ends, so that it can first make room for it beside the requests.
func collectAhead(ctx context.Context) {
	var growth heapGrowth
	samples := []metrics.Sample{
		{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"},
	}
	for gap := leastLookGap; wait.Sleep(ctx, gap); {
		metrics.Read(samples)
		value := func(i int) uint64 { return samples[i].Value.Uint64() }
		var due bool
		if due, gap = growth.note(heapReading{value(0), value(1), value(2), value(3)}, gap); due {
			cores.WithAtLeast(collectingProcessors, runtime.GC)
		}
	}
}

type heapReading struct{ cycles, allocated, live, goal uint64 }

// heapGrowth follows the heap from one collection to the next.
type heapGrowth struct {
	last  heapReading
	grown float64
}

// note takes a reading made that long after the last. It reports whether to collect now, and when to read again.
func (g *heapGrowth) note(now heapReading, gap time.Duration) (due bool, next time.Duration) {
	added := float64(now.allocated - g.last.allocated)
	if now.cycles != g.last.cycles {
		g.grown = 0
	}
	g.last, g.grown = now, g.grown+added
	room := float64(now.goal) - float64(now.live)
	if room < float64(now.live)/4 { // near its memory limit, the runtime knows best how much collecting it can afford
		return false, mostLookGap
	}
	left := aheadShare*room - g.grown
	return left <= 0, time.Duration(min(max(left/2/max(added, 1)*float64(gap), float64(leastLookGap)), float64(mostLookGap)))
}

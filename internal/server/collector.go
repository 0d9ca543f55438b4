package server

// Each collection marks every idle connection, takes every free processor and stops the world twice. Go would start
// one whenever the heap has doubled, which for a busy replica is every second or few. So such a replica lets more
// garbage gather: a fixed amount if its heap is small, and more if its heap is dear to mark and it has memory to spare.
//
// Go also starts a collection at the last moment that it thinks will do. If a burst then uses up the room, every
// goroutine that allocates must help with marking, or wait for its end. So a dear heap is collected well before that.

import (
	"context"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/swapline/swapline/internal/cores"
	"github.com/swapline/swapline/internal/memory"
)

const (
	// smallHeap is the most that any heap may grow to for the sake of collectionGap.
	smallHeap = 256 << 20
	// leastLimit is the runtime's soft limit meanwhile. The pacer hears of a
	// collection late, and until then a high GOGC would multiply a heap that has grown.
	// It also has the free pages between large replies given back, so it is kept tight.
	leastLimit = 304 << 20

	// A heap is dear if over cheapMarking bytes of it can hold pointers. For the sake of dearGap, it may
	// grow by sparePerMarked for each further such byte, and by at most spareHeap, as [memory.Spare] allows.
	cheapMarking   = 48 << 20
	sparePerMarked = 10
	spareHeap      = 2 << 30
	// It also has two reserves, each reserveShare of its full size if that much is spare. One lets a collection
	// be put off, and the other is for what is allocated during it.
	reserveShare = 0.2
	// With those and what is live, it comes to about advisedShare times the memory that is spare.
	advisedShare = 1.5

	// In a swap, any other heap keeps the runtime within swapGrowth times the memory that it held before. It would
	// otherwise take the swap's garbage for a heavy load. But it may always grow to leastGrowth times what is
	// live, beside runtimeOverhead, or it would be collected without a pause.
	swapGrowth      = 1.1
	leastGrowth     = 1.5
	runtimeOverhead = 32 << 20

	// usualPercent is Go's own setting, and the least that pacing chooses.
	usualPercent = 100

	allocatedMetric = "/gc/heap/allocs:bytes"
)

// paceCollector spaces the collections until ctx ends. It does nothing if GOGC is set.
func paceCollector(ctx context.Context, voterAway, clientsHoldMuch func() bool) {
	if os.Getenv("GOGC") != "" {
		return
	}
	p := &pacer{last: time.Now(), givenLimit: memory.Limit(), voterAway: voterAway}
	defer p.set(heapPlan{})
	small, spare := float64(memory.Budget(smallHeap)), float64(memory.Spare(spareHeap))
	advised := !hugePagesOnRequest()
	for p.awaitCollection(ctx) {
		heap := p.measure()
		heap.marked = p.lasting(heap.marked, clientsHoldMuch())
		plan := heap.plan(small, spare)
		if plan.reserve > 0 && !advised {
			p.prepareRoom(int64(advisedShare * spare))
			advised = true
		}
		if memory.Swapping() {
			plan.heldBeforeSwap = p.plan.heldBeforeSwap
		}
		p.set(plan)
	}
}

// prepareRoom asks for huge pages before a heap that has become dear first fills its room. Merging them afterwards
// takes a minute. Until then requests cost more, and a replica that is killed takes 0.3 s longer to close its sockets.
func (p *pacer) prepareRoom(bytes int64) {
	p.set(heapPlan{}) // the last plan's soft limit would count the room as used
	adviseGrowth(bytes)
	p.allocated = readMetrics(allocatedMetric)[0]
}

// nextCollection is closed some time after one has ended.
func nextCollection() <-chan struct{} {
	collected := make(chan struct{})
	bait := new([32]byte) // too large to share its memory with something live
	runtime.AddCleanup(bait, func(c chan struct{}) { close(c) }, collected)
	return collected
}

type pacer struct {
	voterAway  func() bool
	givenLimit int64
	plan       heapPlan // that is in force
	last       time.Time
	allocated  uint64  // by then
	rate       float64 // of allocation, in bytes a second
	marked     float64 // what lasting last returned
	// dearBeforeSwap is not set for a replica that swaps as it starts. What that has held says nothing of its needs.
	dearBeforeSwap bool
}

// A heapSize describes the heap after a collection, in bytes.
type heapSize struct {
	live   float64
	marked float64 // the part that can hold pointers
	rate   float64 // what is added each second
}

// A heapPlan says how far the heap may grow before the next collection, in bytes. The zero value is Go's own.
type heapPlan struct {
	live, room float64
	// reserve is zero unless the heap is dear. The pacer then starts the collection itself.
	reserve float64
	// heldBeforeSwap is the runtime's memory when the swap began, or zero if there is none.
	heldBeforeSwap float64
}

// plan takes the size that any heap may grow to, and the memory that is spare.
func (h heapSize) plan(small, spare float64) heapPlan {
	plan := heapPlan{live: h.live, room: min(h.rate*collectionGap.Seconds(), small-h.live)}
	extra := min(sparePerMarked*(h.marked-cheapMarking), spare)
	if extra > 0 {
		plan.room = max(plan.room, h.live, min(h.rate*dearGap.Seconds(), h.live+extra))
		plan.reserve = min(reserveShare*(h.live+plan.room), extra)
	}
	return plan
}

// withinHeld returns a dear heap's plan, cut to the memory that was held before a swap. The heap may still double.
func (p heapPlan) withinHeld() heapPlan {
	share := max((p.heldBeforeSwap-p.live)/(p.room+p.reserve), p.live/p.room)
	if p.heldBeforeSwap > 0 && share < 1 {
		p.room *= share
		p.reserve *= share
	}
	return p
}

// wholeRoom is what the runtime is told.
func (p heapPlan) wholeRoom() float64 { return p.room + 2*p.reserve }

// percent returns the plan's GOGC. It moves in steps, since a change stops the world.
func (p heapPlan) percent() int {
	const step, leastHeap = 10, 4 << 20
	return max(int(100*p.wholeRoom()/max(p.live, leastHeap))/step*step, usualPercent)
}

// An outlook is what a replica has ahead of it.
type outlook int

const (
	calm outlook = iota
	// A voter that is away will return, and a fleet may then connect.
	awaitingReturn
	// A fleet that connects makes much garbage, just when no processor is free to collect it.
	rushing
)

func (p *pacer) outlook() outlook {
	switch {
	case cores.Rushing():
		return rushing
	case p.voterAway():
		return awaitingReturn
	}
	return calm
}

// A trigger decides when a dear heap is collected. It does so early before a return, and puts it off during
// a rush for as long as the first reserve lasts. It also hesitates, for a time that is drawn for each
// collection. Replicas would otherwise all collect at once, as they have the same load.
type trigger struct {
	plan       heapPlan
	hesitation time.Duration
	unwanted   time.Time // the last time that no collection was wanted
	looked     time.Time
}

func (t *trigger) due(grown float64, ahead outlook, now time.Time) bool {
	room := t.plan.room
	if ahead == awaitingReturn {
		room = max(room/3, t.plan.live)
	}
	// After a pause every peer seems to be away, and the fleet that is about to connect has not been noticed.
	if !t.looked.IsZero() && now.Sub(t.looked) > noticedPause {
		t.unwanted = now.Add(noticedPause)
	}
	t.looked = now
	if (grown < room || ahead == rushing) && now.After(t.unwanted) {
		t.unwanted = now
	}
	return grown >= t.plan.room+t.plan.reserve || now.Sub(t.unwanted) > t.hesitation
}

// awaitCollection returns once one has ended, and starts it if the plan says so. It reports false if ctx ends first.
func (p *pacer) awaitCollection(ctx context.Context) bool {
	collected := nextCollection()
	start := trigger{plan: p.plan, hesitation: rand.N(longestHesitation), unwanted: time.Now()}
	for {
		var look <-chan time.Time
		if p.plan.reserve > 0 {
			look = time.After(heapPoll)
		}
		select {
		case <-look:
			if p.dearBeforeSwap {
				start.plan = p.plan.withinHeld()
			}
			grown := readMetrics(allocatedMetric)[0] - p.allocated
			if start.due(float64(grown), p.outlook(), time.Now()) {
				runtime.GC()
				return true
			}
		case <-memory.SwapsBegun():
			plan := p.plan
			plan.heldBeforeSwap = float64(heldMemory())
			p.dearBeforeSwap = plan.reserve > 0
			p.set(plan)
		case <-collected:
			return true
		case <-ctx.Done():
			return false
		}
	}
}

func (p *pacer) measure() heapSize {
	samples := readMetrics("/gc/heap/live:bytes", "/gc/scan/heap:bytes", allocatedMetric)
	live, marked, allocated := samples[0], samples[1], samples[2]
	now := time.Now()
	// The average over the last gap, so that one large scan is not taken for a rate.
	elapsed, window := now.Sub(p.last).Seconds(), collectionGap.Seconds()
	p.rate = (p.rate*max(window-elapsed, 0) + float64(allocated-p.allocated)) / max(window, elapsed)
	p.allocated, p.last = allocated, now
	return heapSize{live: float64(live), marked: float64(min(marked, live)), rate: p.rate}
}

// lasting returns how many of the marked bytes earn the heap room. What grows while clients hold much of their budget
// is replies that are being built. If those earned room, a flood of lists would take many times that budget.
func (p *pacer) lasting(marked float64, clientsHoldMuch bool) float64 {
	if clientsHoldMuch {
		marked = min(marked, p.marked)
	}
	p.marked = marked
	return marked
}

// set changes GOGC, and the soft limit with it.
func (p *pacer) set(plan heapPlan) {
	before := p.plan
	p.plan = plan
	if plan.percent() == before.percent() && plan.limit(p.givenLimit, 0) == before.limit(p.givenLimit, 0) {
		return
	}
	debug.SetMemoryLimit(plan.limit(p.givenLimit, heldMemory()))
	debug.SetGCPercent(plan.percent())
}

// limit is never under the memory that the runtime holds, or some request would have to wait while that was given back.
func (p heapPlan) limit(given, held int64) int64 {
	limit := given
	if p.percent() > usualPercent {
		planned := int64((p.live + p.wholeRoom()) * leastLimit / smallHeap)
		limit = min(limit, max(leastLimit, planned, held))
	}
	if p.heldBeforeSwap > 0 && p.reserve == 0 {
		inSwap := int64(max(swapGrowth*p.heldBeforeSwap, leastGrowth*p.live+runtimeOverhead))
		limit = min(limit, max(inSwap, held))
	}
	return limit
}

func heldMemory() int64 {
	samples := readMetrics("/memory/classes/total:bytes", "/memory/classes/heap/released:bytes")
	return int64(samples[0] - samples[1])
}

func readMetrics(names ...string) []uint64 {
	samples := make([]metrics.Sample, len(names))
	for i, name := range names {
		samples[i].Name = name
	}
	metrics.Read(samples)
	values := make([]uint64, len(names))
	for i, sample := range samples {
		values[i] = sample.Value.Uint64()
	}
	return values
}

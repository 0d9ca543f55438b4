package server

// Each collection marks every idle connection, takes every free processor and stops the world twice. Go would start
// one whenever the heap has doubled, which for a busy replica is every second or few. So two rules let more garbage
// gather. A small heap that is busy may grow to a fixed size, and each open TLS connection adds a fixed amount.
// While a voter is away that amount is kept free, since its clients are about to connect again.
//
// No request earns room, so a flood of large replies takes no more than twice what the budget lets them hold.
// journal/decisions/load/fixed-rules-for-the-heap.md has what other rules gained and cost.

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
	// smallHeap is the most that any heap may grow to for the sake of collectionGap.
	smallHeap = 256 << 20
	// leastLimit is the runtime's soft limit meanwhile. The pacer hears of a
	// collection late, and until then a high GOGC would multiply a heap that has grown.
	// It also has the free pages between large replies given back, so it is kept tight.
	leastLimit = 304 << 20

	// roomPerConnection is about the garbage of one TLS handshake. A fleet that connects again
	// would otherwise start collection after collection, just when no processor is free for them.
	roomPerConnection = 96 << 10
	// mostConnectionRoom bounds that for all connections together, and [memory.Spare] bounds it further.
	mostConnectionRoom = 1536 << 20

	// In a swap, the runtime keeps within swapGrowth times the memory that it held before. It would otherwise
	// take the swap's garbage for a heavy load. But the heap may always grow to leastGrowth times what is live,
	// beside runtimeOverhead and the room of connections made since, or it would be collected without a pause.
	swapGrowth      = 1.1
	leastGrowth     = 1.5
	runtimeOverhead = 32 << 20

	// usualPercent is Go's own setting, and the least that pacing chooses.
	usualPercent = 100

	allocatedMetric = "/gc/heap/allocs:bytes"
)

// paceCollector spaces the collections until ctx ends. It does nothing if GOGC is set.
func paceCollector(ctx context.Context, connections *countingTracker, voterAway func() bool) {
	if os.Getenv("GOGC") != "" {
		return
	}
	p := &pacer{last: time.Now(), givenLimit: memory.Limit(), connections: connections, voterAway: voterAway}
	defer p.set(heapPlan{})
	small, spare := float64(memory.Budget(smallHeap)), float64(memory.Spare(mostConnectionRoom))
	advised := !hugePagesOnRequest()
	for p.awaitCollection(ctx) {
		heap := p.measure()
		heap.connections = connections.open.Load()
		plan := heap.plan(small, spare)
		if plan.forFleet() && !advised {
			p.prepareRoom(int64(2 * spare)) // the connections' room, and about as much for the rest of such a heap
			advised = true
		}
		if memory.Swapping() {
			plan.heldBeforeSwap = p.plan.heldBeforeSwap
			plan.madeInSwap = connections.made.Load() - p.madeBeforeSwap
		}
		p.set(plan)
	}
}

// prepareRoom asks for huge pages before a fleet's heap first fills its room. Merging them afterwards takes
// a minute. Until then requests cost more, and a replica that is killed takes 0.3 s longer to close its sockets.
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
	connections    *countingTracker
	madeBeforeSwap int64 // of those, when the last swap began

	voterAway  func() bool
	absence    absence
	givenLimit int64
	plan       heapPlan // that is in force
	last       time.Time
	allocated  uint64  // by then
	rate       float64 // of allocation, in bytes a second
}

// A heapSize describes the heap after a collection.
type heapSize struct {
	live        float64 // bytes
	rate        float64 // the bytes that are added each second
	connections int64   // with TLS
}

// A heapPlan says how far the heap may grow before the next collection, in bytes. The zero value is Go's own.
type heapPlan struct {
	live, room float64
	// forConnections is the part of the room that they have added.
	forConnections float64
	// heldBeforeSwap is the runtime's memory when the swap began, or zero if there is none.
	heldBeforeSwap float64
	// madeInSwap counts the TLS connections that have been made since.
	madeInSwap int64
}

// plan takes the size that any heap may grow to, and the most that connections may add.
func (h heapSize) plan(small, spare float64) heapPlan {
	usual := max(h.live, min(h.rate*collectionGap.Seconds(), small-h.live))
	added := min(float64(h.connections)*roomPerConnection, spare)
	return heapPlan{live: h.live, room: usual + added, forConnections: added}
}

// forFleet reports whether the connections are so many that their room is worth looking after.
func (p heapPlan) forFleet() bool { return p.forConnections > smallHeap }

// percent returns the plan's GOGC. It moves in steps, since a change stops the world.
func (p heapPlan) percent() int {
	const step, leastHeap = 10, 4 << 20
	return max(int(100*p.room/max(p.live, leastHeap))/step*step, usualPercent)
}

// An absence notices that a voter has been away for a while. Its clients will connect elsewhere, or return with it.
type absence struct{ began, looked time.Time }

// lasts takes whether one is away now. After a pause of this process all seem to be, so the count starts again.
func (a *absence) lasts(away bool, now time.Time) bool {
	if !away || now.Sub(a.looked) > noticedAbsence {
		a.began = now
	}
	a.looked = now
	return now.Sub(a.began) >= noticedAbsence
}

// needsRoomFreed reports whether garbage is taking the connections' room while a voter is away.
func (p *pacer) needsRoomFreed(now time.Time) bool {
	grown := float64(readMetrics(allocatedMetric)[0] - p.allocated)
	return p.absence.lasts(p.voterAway(), now) && grown >= p.plan.room-p.plan.forConnections
}

// awaitCollection returns once one has ended, and starts it if the room is needed. It reports false if ctx ends first.
func (p *pacer) awaitCollection(ctx context.Context) bool {
	collected := nextCollection()
	for {
		var look <-chan time.Time
		if p.plan.forFleet() {
			look = time.After(heapPoll)
		}
		select {
		case <-look:
			if p.needsRoomFreed(time.Now()) {
				runtime.GC()
				return true
			}
		case <-memory.SwapsBegun():
			plan := p.plan
			plan.heldBeforeSwap, plan.madeInSwap = float64(heldMemory()), 0
			p.madeBeforeSwap = p.connections.made.Load()
			p.set(plan)
		case <-collected:
			return true
		case <-ctx.Done():
			return false
		}
	}
}

func (p *pacer) measure() heapSize {
	samples := readMetrics("/gc/heap/live:bytes", allocatedMetric)
	live, allocated := samples[0], samples[1]
	now := time.Now()
	// The average over the last gap, so that one large scan is not taken for a rate.
	elapsed, window := now.Sub(p.last).Seconds(), collectionGap.Seconds()
	p.rate = (p.rate*max(window-elapsed, 0) + float64(allocated-p.allocated)) / max(window, elapsed)
	p.allocated, p.last = allocated, now
	return heapSize{live: float64(live), rate: p.rate}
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
		planned := int64((p.live + p.room) * leastLimit / smallHeap)
		limit = min(limit, max(leastLimit, planned, held))
	}
	if p.heldBeforeSwap > 0 {
		forNewcomers := min(float64(p.madeInSwap)*roomPerConnection, p.forConnections)
		inSwap := int64(max(swapGrowth*p.heldBeforeSwap, leastGrowth*p.live+runtimeOverhead+forNewcomers))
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

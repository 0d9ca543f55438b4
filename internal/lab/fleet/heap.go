package fleet

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swapline/swapline/internal/lab/dataset"
	"github.com/swapline/swapline/internal/wait"
)

const (
	// workerGC trades memory for fewer collections, each of which would show up
	// as latency that is no server's fault.
	workerGC = "GOGC=1600"
	// The keys stand for the size of a run, so that a small one warms next to nothing.
	warmBytesPerKey = 8 << 10
	mostWarmBytes   = 2 << 30
	// collectionRound has room for a dozen workers' collections, one after another.
	collectionRound = 2 * time.Second
)

func warmBytes(keys int) int { return min(keys*warmBytesPerKey, mostWarmBytes) }

// useHugePages asks for them under the heap that a shard is about to use.
// A worker's time goes to first touches of thousands of connections' state.
func useHugePages(keys int) {
	_ = unix.Madvise(make([]byte, 2*warmBytes(keys)), unix.MADV_HUGEPAGE) // without them it is only slower
	runtime.GC()
}

// warmHeap pays before the traffic for what would hold it up: the text of the values,
// the first use of memory, and a collection.
func warmHeap(keys int) {
	dataset.Text(0, 0)
	fresh := make([]byte, warmBytes(keys))
	for i := 0; i < len(fresh); i += os.Getpagesize() {
		fresh[i] = 1
	}
	runtime.GC()
}

// stayInWarmHeap has the collector run before the heap outgrows what was warmed, until ctx ends.
// In a virtual machine, first touches of memory can hold the loop up for far longer than a collection does.
func stayInWarmHeap(ctx context.Context, keys int) {
	const (
		leastBytes  = 256 << 20
		leastGrowth = 4
		period      = 100 * time.Millisecond
	)
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for wait.Sleep(ctx, period) {
		metrics.Read(live)
		debug.SetMemoryLimit(max(int64(warmBytes(keys)), leastBytes, leastGrowth*int64(live[0].Value.Uint64())))
	}
}

// collectInTurn starts a worker's collections early, and at its own place in a round that all the workers share.
// They allocate alike, so they would otherwise all collect at once, each on every core. A loop then has an eighth
// of its core, and replies lie unread for hundreds of milliseconds.
func collectInTurn(ctx context.Context, index, count int) {
	const share = 0.6 // of the heap's room. The runtime itself starts at 0.7 or later.
	heap := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/goal:bytes"},
	}
	for wait.Sleep(ctx, untilTurn(time.Now(), index, count)) {
		metrics.Read(heap)
		live, used, goal := heap[0].Value.Uint64(), heap[1].Value.Uint64(), heap[2].Value.Uint64()
		if float64(used) > (1-share)*float64(live)+share*float64(goal) {
			runtime.GC()
		}
	}
}

// untilTurn goes by the wall clock, which the workers have in common.
func untilTurn(now time.Time, index, count int) time.Duration {
	place := collectionRound * time.Duration(index) / time.Duration(count)
	return collectionRound - (time.Duration(now.UnixNano())-place)%collectionRound
}

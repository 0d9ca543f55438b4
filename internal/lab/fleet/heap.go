package fleet

import (
	"os"
	"runtime"

	"golang.org/x/sys/unix"

	"github.com/swapline/swapline/internal/lab/dataset"
)

const (
	// workerGC trades memory for fewer collections, each of which would show up
	// as latency that is no server's fault.
	workerGC = "GOGC=1600"
	// The keys stand for the size of a run, so that a small one warms next to nothing.
	warmBytesPerKey = 4 << 10
	mostWarmBytes   = 1 << 30
)

// UseHugePages asks for them under the first two gigabytes of a worker process's heap, which take no memory
// until they are used. A worker's time goes to first touches of thousands of connections' state.
func UseHugePages() {
	_ = unix.Madvise(make([]byte, 2<<30), unix.MADV_HUGEPAGE) // without them it is only slower
	runtime.GC()
}

// warmHeap pays before the traffic for what would hold it up: the text of the values,
// the first use of memory, and a collection.
func warmHeap(keys int) {
	dataset.Text(0, 0)
	fresh := make([]byte, min(keys*warmBytesPerKey, mostWarmBytes))
	for i := 0; i < len(fresh); i += os.Getpagesize() {
		fresh[i] = 1
	}
	runtime.GC()
}

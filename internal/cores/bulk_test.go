package cores

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swapline/swapline/internal/wait/waittest"
)

// startFitting runs Fit until the test ends.
func startFitting(t *testing.T) {
	t.Setenv("GOMAXPROCS", "")
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { Fit(ctx) })
	t.Cleanup(running.Wait)
	t.Cleanup(stop)
	waittest.Until(t, "the count is being fitted", fitting)
}

func keepQueueing(t *testing.T) {
	NoteWait(QueueingWait, time.Now().Add(time.Hour))
	t.Cleanup(func() { waitEnds.Store(0) })
}

// niceOf returns the nice value of a thread, or of the caller's if thread is zero.
func niceOf(thread int) int {
	priority, _ := unix.Getpriority(unix.PRIO_PROCESS, thread)
	return 20 - priority
}

func TestBulkWorkIsLoweredOnlyWhileRequestsQueue(t *testing.T) {
	usual := niceOf(0)
	expect := func(when string, want int) {
		t.Helper()
		var got int
		if Scanning.Do(func() { got = niceOf(0) }); got != want || niceOf(0) != usual || niceOf(unix.Getpid()) != usual {
			t.Errorf("%s: the work has nice %d, its caller %d and the process %d", when, got, niceOf(0), niceOf(unix.Getpid()))
		}
	}
	startFitting(t)
	expect("at ease", usual)
	keepQueueing(t)
	expect("while requests queue", min(usual+niceness, 19))
	waitEnds.Store(0)
	expect("afterwards", usual)
}

func TestALoweredThreadTakesNoProcessorFromRequestsAndHoldsUpNoOtherKind(t *testing.T) {
	runtime.GOMAXPROCS(fewest)
	startFitting(t)
	WithAtLeast(0, func() {}) // the first count is now in force
	keepQueueing(t)
	release := make(chan struct{})
	var hashing sync.WaitGroup
	hashing.Go(func() { Hashing.Do(func() { <-release }) })
	waittest.Until(t, "a processor has been added", func() bool { return runtime.GOMAXPROCS(0) == fewest+1 })
	Tending.Do(func() { close(release) })
	hashing.Wait()
	waitEnds.Store(0)
	waittest.Until(t, "it has been given back", func() bool { return runtime.GOMAXPROCS(0) == fewest })
}

func TestNoLoweredThreadOutlastsItsWork(t *testing.T) {
	startFitting(t)
	keepQueueing(t)
	var thread int
	Scanning.Do(func() { thread = unix.Gettid() })
	waittest.Until(t, "the thread has ended", func() bool { return unix.Tgkill(unix.Getpid(), thread, 0) != nil })
}

package cores

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/wait/waittest"
)

func TestProcessorsGrowAtOnceAndShrinkAfterACalm(t *testing.T) {
	const calm = int(calmFor / busyPeriod)
	fit := fitter{count: 32}
	for i, step := range []struct {
		busy                float64
		lent, periods, want int
	}{
		{1, 0, calm - 2, 32}, {5, 0, 1, 32}, {1, 0, 1, 6},
		{1, 0, calm, fewest}, {1.7, 0, 10 * calm, fewest},
		{2.6, 1, 10 * calm, fewest}, // bulk work has a processor of its own
		{1.9, 0, 1, 3}, {2.9, 0, 1, 5}, {5, 0, 1, 8}, {7, 0, 10 * calm, 8},
		{8, 0, 1, 12}, {32, 0, 3, 32},
	} {
		for range step.periods {
			fit.note(period{length: busyPeriod, busy: step.busy, lent: step.lent}, 32)
		}
		if fit.count != step.want {
			t.Errorf("step %d: %d processors, want %d", i, fit.count, step.want)
		}
	}
}

func TestProcessorsGrowWhenGoroutinesQueue(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	use := newUseMeter()
	var crowd sync.WaitGroup
	for range 400 {
		crowd.Go(func() {
			for began := time.Now(); time.Since(began) < longWait/4; {
				continue
			}
		})
	}
	crowd.Wait()
	fit := fitter{count: fewest}
	if fit.note(period{queueing: use.read().queueing}, 32); fit.count == fewest {
		t.Errorf("still %d processors after %d long waits of %d", fit.count, use.long, use.all)
	}
}

// needCores skips a test on a smaller machine, since Fit goes back to the real number of cores.
func needCores(t *testing.T, n int) {
	if UseAll(); Most() < n {
		t.Skipf("it needs %d cores", n)
	}
}

func TestBulkWorkBorrowsAProcessor(t *testing.T) {
	needCores(t, 5)
	t.Setenv("GOMAXPROCS", "")
	runtime.GOMAXPROCS(8)
	ctx, stop := context.WithCancel(t.Context())
	var fitting sync.WaitGroup
	defer fitting.Wait()
	defer stop()
	fitting.Go(func() { Fit(ctx) })
	awaitCount := func(want int) {
		t.Helper()
		waittest.Until(t, "the count follows", func() bool { return runtime.GOMAXPROCS(0) == want })
	}
	awaitCount(fewest)
	giveBack := Borrow()
	awaitCount(fewest + 1)
	giveBack()
	awaitCount(fewest)
	WithAtLeast(5, func() {
		if got := runtime.GOMAXPROCS(0); got != 5 {
			t.Errorf("%d processors, want 5", got)
		}
	})
	awaitCount(fewest)
}

package server

import (
	"context"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swapline/swapline/internal/wait"
)

const (
	// leastProcessors leaves room for a scan, a flush and a collection beside the requests.
	leastProcessors = 6
	// fitPeriod is how long a sudden load waits for each doubling.
	fitPeriod = 250 * time.Millisecond
	// Processors double when they are over busyShare in use. They halve after
	// calmPeriods in which that would have left them under calmShare.
	busyShare   = 0.7
	calmShare   = 0.6
	calmPeriods = 10
)

// fitProcessors keeps GOMAXPROCS near what the replica uses, until ctx ends.
// The collector marks on every idle processor that the runtime has, so on a large
// shared machine each collection would make the neighbours' requests wait. It
// does nothing if GOMAXPROCS is set.
func fitProcessors(ctx context.Context) {
	most := runtime.GOMAXPROCS(0)
	if os.Getenv("GOMAXPROCS") != "" || most <= leastProcessors {
		return
	}
	defer runtime.SetDefaultGOMAXPROCS()
	fit := fitter{count: most, most: most}
	for last, used := time.Now(), processTime(); wait.Beat(ctx, fitPeriod); {
		now, total := time.Now(), processTime()
		changed := fit.note(float64(total-used) / float64(now.Sub(last)))
		last, used = now, total
		if changed && fit.count < fit.most {
			runtime.GOMAXPROCS(fit.count)
		} else if changed {
			runtime.SetDefaultGOMAXPROCS() // the process may have been given more or fewer since
			fit.count, fit.most = runtime.GOMAXPROCS(0), runtime.GOMAXPROCS(0)
		}
	}
}

type fitter struct {
	count, most int
	calm        int // periods in a row
}

// note takes the cores that were busy in one period, and reports whether count has changed.
func (f *fitter) note(busy float64) bool {
	was, half := f.count, max(f.count/2, min(leastProcessors, f.most))
	switch {
	case busy > busyShare*float64(f.count):
		f.count, f.calm = min(2*f.count, f.most), 0
	case busy > calmShare*float64(half):
		f.calm = 0
	default:
		if f.calm++; f.calm >= calmPeriods {
			f.count, f.calm = half, 0
		}
	}
	return f.count != was
}

func processTime() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used) // Linux always has this clock
	return time.Duration(used.Nano())
}

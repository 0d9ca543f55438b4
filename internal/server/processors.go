package server

import (
	"context"
	"os"
	"runtime/metrics"
	"time"

	"github.com/swapline/swapline/internal/cores"
	"github.com/swapline/swapline/internal/wait"
)

const (
	// spareProcessors are for a scan, a flush, a collection or handshakes, which come too suddenly for a doubling.
	spareProcessors = 4
	leastProcessors = spareProcessors + 2
	// Processors double when they are over busyShare in use, or fewer are spare. They halve after
	// calmPeriods in which that would have left them under calmShare, with half a processor more to spare.
	busyShare   = 0.7
	calmShare   = 0.6
	calmPeriods = 10
)

// fitProcessors keeps GOMAXPROCS near what the replica uses, until ctx ends.
// The collector marks on every idle processor that the runtime has, so on a large
// shared machine each collection would make the neighbours' requests wait. It
// does nothing if GOMAXPROCS is set.
func fitProcessors(ctx context.Context) {
	most := cores.Most()
	if os.Getenv("GOMAXPROCS") != "" || most > 1 && most <= leastProcessors {
		return
	}
	defer cores.UseAll()
	if most == 1 {
		// With a second thread, the kernel lets requests past work that does not yield.
		cores.Use(2)
		<-ctx.Done()
		return
	}
	fit := fitter{count: most, most: most}
	waits := waitMeter{sample: []metrics.Sample{{Name: "/sched/latencies:seconds"}}}
	for last, used, idle := time.Now(), cores.ProcessTime(), false; awaitFit(ctx, idle); {
		now, total := time.Now(), cores.ProcessTime()
		busy := float64(total-used) / float64(now.Sub(last))
		changed := fit.note(busy, waits.queueing())
		last, used, idle = now, total, busy < idleCores && fit.count <= leastProcessors
		if changed && fit.count < fit.most {
			cores.Use(fit.count)
		} else if changed {
			cores.UseAll()
			fit.count, fit.most = cores.Most(), cores.Most()
		}
	}
}

// awaitFit reports false if ctx ends first.
func awaitFit(ctx context.Context, idle bool) bool {
	if !idle {
		return wait.Beat(ctx, fitPeriod)
	}
	select {
	case <-time.After(wait.UntilBeat(idlePeriod)):
	case <-cores.Crowds():
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

type fitter struct {
	count, most int
	calm        int // periods in a row
}

// note takes the cores that were busy in one period, and reports whether count has changed.
func (f *fitter) note(busy float64, queueing bool) bool {
	was, half := f.count, max(f.count/2, min(leastProcessors, f.most))
	switch {
	case queueing || busy > min(busyShare*float64(f.count), float64(f.count-spareProcessors)):
		f.count, f.calm = min(2*f.count, f.most), 0
	case busy > min(calmShare*float64(half), float64(half-spareProcessors)-0.5):
		f.calm = 0
	default:
		if f.calm++; f.calm >= calmPeriods {
			f.count, f.calm = half, 0
		}
	}
	return f.count != was
}

// waitMeter follows how long goroutines wait for a processor.
type waitMeter struct {
	sample    []metrics.Sample
	all, long uint64 // waits so far
}

// queueing reports whether many waits were long since the last call. Requests may also queue outside, in their sockets.
func (m *waitMeter) queueing() bool {
	const fewest = 10 // the runtime samples one wait in eight, so an idle replica has too few to judge
	metrics.Read(m.sample)
	waits, before := m.sample[0].Value.Float64Histogram(), *m
	m.all, m.long = 0, 0
	for i, count := range waits.Counts {
		if m.all += count; waits.Buckets[i] >= longWait.Seconds() {
			m.long += count
		}
	}
	long := m.long - before.long
	return cores.Pressed() || long >= fewest && float64(long) > queuedShare*float64(m.all-before.all)
}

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
	// leastProcessors leaves room for a scan, a flush and a collection beside the requests.
	leastProcessors = 6
	// rushProcessors also leave room for a fleet's handshakes and lists, which come too suddenly for a doubling to wait.
	rushProcessors = 2 * leastProcessors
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
	for last, used, idle := time.Now(), cores.ProcessTime(), false; awaitFit(ctx, idle, fit.readyForRush()); {
		now, total := time.Now(), cores.ProcessTime()
		busy := float64(total-used) / float64(now.Sub(last))
		changed := fit.note(busy, waits.queueing(), cores.Rushing())
		last, used, idle = now, total, busy < idleCores && fit.count <= leastProcessors
		if changed && fit.count < fit.most {
			cores.Use(fit.count)
		} else if changed {
			cores.UseAll()
			fit.count, fit.most = cores.Most(), cores.Most()
		}
	}
}

// awaitFit waits until the processors should be fitted again. It reports false if ctx ends first.
func awaitFit(ctx context.Context, idle, readyForRush bool) bool {
	period := fitPeriod
	if idle {
		period = idlePeriod
	}
	beat := time.After(wait.UntilBeat(period))
	for {
		select {
		case <-beat:
			return true
		case <-cores.Crowds():
			if idle || !readyForRush && cores.Rushing() {
				return true
			}
		case <-ctx.Done():
			return false
		}
	}
}

type fitter struct {
	count, most int
	calm        int // periods in a row
}

func (f *fitter) readyForRush() bool { return f.count >= min(rushProcessors, f.most) }

// note takes the cores that were busy in one period, and reports whether count has changed.
func (f *fitter) note(busy float64, queueing, rushing bool) bool {
	was, half := f.count, max(f.count/2, min(leastProcessors, f.most))
	switch {
	case queueing, busy > busyShare*float64(f.count), rushing && !f.readyForRush():
		f.count, f.calm = min(2*f.count, f.most), 0
	case busy > calmShare*float64(half), rushing && half < rushProcessors:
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

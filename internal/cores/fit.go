package cores

// Whenever one goroutine readies another and a processor is idle, Go wakes a thread for
// it. That costs more than serving a request, and moves the work to a cold cache. So
// the process runs on as few processors as its requests keep busy, and bulk work
// borrows more while it lasts. See journal/few-processors.md.

import (
	"context"
	"math"
	"os"
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swapline/swapline/internal/wait"
)

const (
	// fewest leaves one processor for requests while another is in a system call.
	fewest = 2
	// The count is reviewed every busyPeriod, or every idlePeriod while under idleUse cores are in use.
	busyPeriod = 50 * time.Millisecond
	idlePeriod = 250 * time.Millisecond
	idleUse    = 0.25
	// The count grows by half when over fullShare of it is in use. It falls after calmFor in which
	// fewer would have been under that share. Those then use less, since they wake less.
	fullShare = 0.9
	calmFor   = 500 * time.Millisecond
	// It doubles when over queuedShare of the goroutines wait longWait for a processor.
	// On a machine that is short of cores, a processor is taken without being in use.
	longWait    = 2 * time.Millisecond
	queuedShare = 0.25
)

var boosts struct {
	usual, lowered boost
}

// asked is raised when a boost wants more processors than it has been granted.
var asked = wait.NewSignal()

// A boost counts the processors that one kind of work has borrowed.
type boost struct {
	now, peak atomic.Int32 // the peak is since the last review
	granted   atomic.Int32
}

func (l *boost) take() {
	n := l.now.Add(1)
	if n > l.peak.Load() {
		l.peak.Store(n)
	}
	if n > l.granted.Load() {
		asked.Raise()
	}
}

func (l *boost) giveBack() { l.now.Add(-1) }
func (l *boost) grant()    { l.granted.Store(max(l.granted.Load(), l.peak.Load())) }
func (l *boost) review()   { l.granted.Store(max(l.peak.Swap(0), l.now.Load())) }

// Borrow adds a processor until giveBack is called, for work that will keep one busy
// for a millisecond or more. It never blocks: the processor follows within a moment.
func Borrow() (giveBack func()) {
	boosts.usual.take()
	return giveBackUsual
}

func giveBackUsual() { boosts.usual.giveBack() }

// fitting reports whether Fit is running, and so whether boosts are granted.
func fitting() bool { return allowance.fitting.Load() }

// allowance is the processors that the process runs on.
var allowance struct {
	sync.Mutex
	fitted  int // for requests; zero unless Fit is running
	floor   int
	raised  int // the most that the floor has added since the last review
	fitting atomic.Bool
}

// WithAtLeast runs work on no fewer processors than that, if the process has them.
// It is for the collector, since the count cannot change during a collection.
func WithAtLeast(processors int, work func()) {
	allot(func() {
		allowance.floor, allowance.raised = processors, max(allowance.raised, processors-allowance.fitted)
	})
	defer allot(func() { allowance.floor = 0 })
	work()
}

// allot makes a change to the allowance or the boosts take effect.
func allot(change func()) {
	allowance.Lock()
	defer allowance.Unlock()
	change()
	if allowance.fitting.Store(allowance.fitted != 0); allowance.fitted == 0 {
		return
	}
	most := max(Most(), fewest)
	count := min(max(allowance.fitted+int(boosts.usual.granted.Load()), allowance.floor), most)
	// A thread that the kernel has set aside keeps its processor, so lowered ones get theirs on top.
	count += int(boosts.lowered.granted.Load())
	if queuedWithin(calmFor) {
		// Each change stops the world, which takes 10 ms or more on full cores, and boosts come and go
		// all the time. The bound keeps a process with few cores from piling requests' threads on them.
		count = max(count, min(runtime.GOMAXPROCS(0), Most()+Most()/3))
	}
	if count == Most() {
		UseAll() // which also notices a new limit
	} else if count != runtime.GOMAXPROCS(0) {
		Use(count)
	}
}

// Fit keeps GOMAXPROCS at what the process needs, until ctx ends. It does nothing if GOMAXPROCS is set.
func Fit(ctx context.Context) {
	if os.Getenv("GOMAXPROCS") != "" {
		return
	}
	defer UseAll()
	defer allot(func() { allowance.fitted = 0 })
	fit, use := fitter{count: max(Most(), fewest)}, newUseMeter()
	allot(func() { allowance.fitted = fit.count })
	var idle spareMeter
	defer spare.Store(false)
	review := time.NewTimer(busyPeriod)
	defer review.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-asked:
			allot(func() {
				boosts.usual.grant()
				boosts.lowered.grant()
			})
		case <-review.C:
			period := use.read()
			idle.review()
			allot(func() {
				period.lent = int(boosts.usual.granted.Load()+boosts.lowered.granted.Load()) + allowance.raised
				fit.note(period, max(Most(), fewest))
				allowance.fitted, allowance.raised = fit.count, max(allowance.floor-fit.count, 0)
				boosts.usual.review()
				boosts.lowered.review()
			})
			review.Reset(wait.UntilBeat(period.next()))
		}
	}
}

// A period is the time between two reviews.
type period struct {
	length   time.Duration
	busy     float64 // cores in use
	lent     int     // processors beside the fitted ones
	queueing bool    // many goroutines waited long for one
}

func (p period) next() time.Duration {
	if p.busy < idleUse && p.lent == 0 {
		return idlePeriod
	}
	return busyPeriod
}

// A fitter finds how many processors the requests need.
type fitter struct {
	count int
	calm  time.Duration // for how long fewer would have done
	need  int           // the most that were needed in that time
}

func (f *fitter) note(p period, most int) {
	need := max(int(math.Ceil(p.busy/fullShare))-p.lent, fewest)
	switch {
	case p.queueing:
		*f = fitter{count: min(2*f.count, most)}
	case need > f.count:
		*f = fitter{count: min((3*f.count+1)/2, most)}
	case need == f.count:
		f.calm, f.need = 0, 0
	default:
		if f.calm, f.need = f.calm+p.length, max(f.need, need); f.calm >= calmFor {
			*f = fitter{count: f.need}
		}
	}
}

// A useMeter measures the process, period by period.
type useMeter struct {
	at        time.Time
	used      time.Duration
	sample    []metrics.Sample
	all, long uint64 // waits for a processor so far
}

func newUseMeter() *useMeter {
	m := &useMeter{sample: []metrics.Sample{{Name: "/sched/latencies:seconds"}}}
	m.read()
	return m
}

func (m *useMeter) read() period {
	const leastLong = 10 // the runtime samples one wait in eight, so an idle replica has too few to judge
	before := *m
	m.at, m.used, m.all, m.long = time.Now(), cpuTime(unix.CLOCK_PROCESS_CPUTIME_ID), 0, 0
	metrics.Read(m.sample)
	waits := m.sample[0].Value.Float64Histogram()
	for i, count := range waits.Counts {
		if m.all += count; waits.Buckets[i] >= longWait.Seconds() {
			m.long += count
		}
	}
	length, long := m.at.Sub(before.at), m.long-before.long
	return period{
		length: length, busy: float64(m.used-before.used) / float64(max(length, busyPeriod)),
		queueing: long >= leastLong && float64(long) > queuedShare*float64(m.all-before.all),
	}
}

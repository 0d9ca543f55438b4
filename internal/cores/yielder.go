package cores

import (
	"runtime"
	"time"
)

// A Rank says how much of a contended processor some work gets.
type Rank int

const (
	// Deferrable work can wait, and there may be any amount of it at once. It all shares one place in the scheduler's queue for every two processors.
	Deferrable Rank = iota
	// Upkeep is the few tasks that keep the file up to date, or let clients in.
	Upkeep
)

var timeSlices = [...]time.Duration{Deferrable: time.Millisecond, Upkeep: 4 * time.Millisecond}

// stepsPerLook spreads the cost of reading the clock.
const stepsPerLook = 32

// queued has an element for each deferrable task that is giving way. The others wait outside.
var queued = make(chan struct{}, max(Most()/2, 1))

// A Yielder is for long work that cannot be handed to a [Bulk], because it has no pieces, waits
// for the network or takes locks that requests need. It lets other goroutines run
// every few milliseconds, and keeps to the share that waiting requests leave it.
//
// Left alone, Go would run the work for 10 to 20 ms each time. Worse, while goroutines keep
// waking one another, it takes those that the network has woken only once in 61 such slices.
type Yielder struct {
	Rank  Rank
	steps uint
	began time.Time // zero until the first look, which short work never gets to
}

// Step counts a few microseconds of work, and lets others run if the time slice is over.
func (y *Yielder) Step() {
	if y.steps++; y.steps%stepsPerLook == 0 {
		y.Stride()
	}
}

// Stride is Step for larger pieces of work.
func (y *Yielder) Stride() {
	if !y.began.IsZero() {
		if time.Since(y.began) < timeSlices[y.Rank] {
			return
		}
		if y.Rank == Deferrable {
			queued <- struct{}{}
			defer func() { <-queued }()
		}
		GiveWay(timeSlices[y.Rank])
	}
	y.began = time.Now()
}

// GiveWay ends a time slice that was about so long.
func GiveWay(ran time.Duration) {
	keepShare(ran)
	runtime.Gosched()
}

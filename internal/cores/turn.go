package cores

import (
	"runtime"
	"sync/atomic"
	"time"
)

// A Rank says how much of a contended processor some bulk work gets.
type Rank int

const (
	// Deferrable work can wait, and there may be any amount of it at once.
	Deferrable Rank = iota
	// Upkeep is the few tasks that keep the file up to date, or let clients in. Each gets a fifth of a processor or so.
	Upkeep
	// CatchUp is upkeep that must outrun the cluster's writes. Once it has gone on for pursuitTime,
	// it no longer gives way, if the process has leastForPursuit processors.
	CatchUp
	// Applying is CatchUp that reads wait for, so with those processors it never gives way.
	Applying
)

const (
	// pursuitTime leaves the burst of requests that meets a returning replica to those requests.
	pursuitTime = 2 * time.Second
	// leastForPursuit processors leave one to requests, beside the applier and the flusher.
	leastForPursuit = 3
)

var ranks = [...]struct{ leastTurn, longestRest time.Duration }{
	Deferrable: {500 * time.Microsecond, 200 * time.Millisecond},
	Upkeep:     {4 * time.Millisecond, 30 * time.Millisecond},
	Applying:   {4 * time.Millisecond, 30 * time.Millisecond},
	CatchUp:    {4 * time.Millisecond, 30 * time.Millisecond},
}

const (
	// So that bulk work never starves, a turn lasts a fairShare of the wait for it, up to Go's own slice.
	fairShare   = 4
	longestTurn = 10 * time.Millisecond
	// stepsPerLook spreads the cost of reading the clock.
	stepsPerLook = 32

	// Work that got a processor within contendedWait is in nobody's way, and does not rest.
	contendedWait = time.Millisecond
	restStep      = 5 * time.Millisecond
)

// queued has an element for each deferrable task in the scheduler's queue. The others wait outside.
var queued = make(chan struct{}, max(Most()/2, 1))

var outside atomic.Int32

// Deferred returns how many deferrable tasks are waiting for others to have their turns.
func Deferred() int { return int(outside.Load()) }

// A Turn makes one goroutine's bulk work give way to requests, which need a
// processor about seven times each. Left alone, Go would run the work for 10 to
// 20 ms each time. Worse, while goroutines keep waking one another, it takes
// those that the network has woken only once in 61 such slices.
//
// While a processor is idle, giving way costs next to nothing.
type Turn struct {
	Rank  Rank
	steps uint
	// began and ends are zero until the first look, which short work never gets to.
	began, ends time.Time
}

// Step counts a few microseconds of work, and lets others run if the turn is over.
func (t *Turn) Step() {
	if t.steps++; t.steps%stepsPerLook == 0 {
		t.Stride()
	}
}

// Stride is Step for larger pieces of work.
func (t *Turn) Stride() {
	var waited time.Duration
	switch now := time.Now(); {
	case t.ends.IsZero():
		t.began = now
	case now.Before(t.ends):
		return
	case t.pursues(now):
		t.ends = now.Add(longestTurn) // and Go ends each slice itself
		return
	default:
		waited = t.Rank.giveWay()
	}
	t.ends = time.Now().Add(t.Rank.turnAfter(waited))
}

func (t *Turn) pursues(now time.Time) bool {
	return (t.Rank == Applying || t.Rank == CatchUp && now.Sub(t.began) > pursuitTime) && Several()
}

// Several reports whether requests still have a processor beside work that does not give way.
func Several() bool { return Most() >= leastForPursuit }

func (r Rank) turnAfter(waited time.Duration) time.Duration {
	return min(max(waited/fairShare, ranks[r].leastTurn), longestTurn)
}

// giveWay returns the wait that the next turn should make up for.
func (r Rank) giveWay() time.Duration {
	waited := r.yield()
	if owed, rested := r.rest(waited); rested {
		return owed + r.yield() // those that rested together must not return together
	}
	return waited
}

func (r Rank) yield() time.Duration {
	if r == Deferrable {
		outside.Add(1)
		queued <- struct{}{}
		outside.Add(-1)
		defer func() { <-queued }()
	}
	return yield()
}

func yield() time.Duration {
	began := time.Now()
	runtime.Gosched()
	return time.Since(began)
}

// rest waits for the queue of requests to clear, up to the rank's limit. In the onset
// of a shortage all work rests as long as deferrable work, and is owed nothing for it.
func (r Rank) rest(waited time.Duration) (owed time.Duration, rested bool) {
	if waited < contendedWait || !Pressed() {
		return 0, false
	}
	began := time.Now()
	onset := noteRest(began)
	if onset {
		r = Deferrable
	}
	for Pressed() && time.Since(began) < ranks[r].longestRest {
		time.Sleep(restStep)
	}
	if onset {
		return 0, true
	}
	return waited + time.Since(began), true
}

// GiveWay is for one goroutine that hands out clients' work. It lets every other
// run that is ready, and then rests as upkeep would. It reports whether it found a
// shortage that has outlasted its onset. It does not rest for large replies, which give way themselves.
func GiveWay() (lasting bool) {
	waited := yield()
	if sending.Load() {
		return false
	}
	owed, _ := Upkeep.rest(waited)
	return owed > 0
}

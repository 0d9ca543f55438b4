package rpc

import "time"

// When calls arrive faster than they can be served, they wait unread in the
// sockets, and so do the lease renewals behind them. The poller sees this as slow
// laps: a lap is one visit to every ready socket, plus the time that its
// handlers then keep it off the processor.
const (
	// slowLaps in a row, each over slowLap, mean overload. A pause of the
	// process makes one slow lap, and its backlog another.
	slowLap  = 200 * time.Millisecond
	slowLaps = 3
	// In overload each lap takes calls for a while, and refuses the rest. That while
	// shrinks to keep laps near aimedLap, down to leastAdmit. Streams are never refused for this.
	aimedLap   = 150 * time.Millisecond
	leastAdmit = 5 * time.Millisecond
	// An inline call costs about as much to refuse as to answer, and the poller
	// would pay, so refusing them makes laps longer. Only after hopelessLap does
	// each socket hold so many that their refusals share a write.
	hopelessLap = time.Second
	// Overload is over after calmTime without a lap that had to refuse.
	calmTime = 3 * time.Second
)

// Bulk work rests while requests queue: see [cores.NoteQueue]. Laps over briskLap
// in a row count as one queue for burstTime, so that a burst has the processors to
// itself. After that each lap counts alone, and bulk work runs in the first part of it.
const (
	briskLap  = 20 * time.Millisecond
	burstTime = 2 * time.Second
)

// refusal says which unary calls a pass does not take.
type refusal uint8

const (
	refuseNone   refusal = iota
	refuseCostly         // those that no inline handler takes
	refuseAll
)

// lapTimer decides when the poller refuses calls.
type lapTimer struct {
	began       time.Time // zero between laps
	visits      int       // in this lap
	slow        int       // laps in a row before this one
	admit       time.Duration
	lastRefusal time.Time
	burst       time.Time // when it began; zero after a brisk lap
}

func (l *lapTimer) overloaded() bool { return l.began.Sub(l.lastRefusal) < calmTime }

// queueingSince returns when the present queue formed, or the zero time.
func (l *lapTimer) queueingSince(now time.Time) time.Time {
	if now.Sub(l.burst) < burstTime {
		return l.burst
	}
	return l.began
}

// idle notes that no socket is ready, which a full pass cannot tell.
func (l *lapTimer) idle() { l.began, l.visits, l.burst = time.Time{}, 0, time.Time{} }

// beginPass returns what the pass that begins now must refuse.
func (l *lapTimer) beginPass(now time.Time) refusal {
	if l.began.IsZero() {
		l.began = now
	}
	if !l.overloaded() {
		l.admit = slowLap
	}
	age := now.Sub(l.began)
	if age <= l.admit || !l.overloaded() && l.slow < slowLaps-1 {
		return refuseNone
	}
	if l.lastRefusal = now; age > hopelessLap {
		return refuseAll
	}
	return refuseCostly
}

// endPass ends the lap too, if the pass took every ready socket or the lap has
// made as many visits as there are sockets. A busy one is always ready again.
func (l *lapTimer) endPass(now time.Time, visits, sockets int, more bool) (lap time.Duration, over bool) {
	if l.visits += visits; more && l.visits < sockets {
		return 0, false
	}
	lap = now.Sub(l.began)
	if l.slow++; lap <= slowLap {
		l.slow = 0
	}
	if lap <= briskLap {
		l.burst = time.Time{}
	} else if l.burst.IsZero() {
		l.burst = l.began
	}
	if lap > aimedLap {
		l.admit = max(time.Duration(float64(l.admit)*float64(aimedLap)/float64(lap)), leastAdmit)
	} else {
		l.admit = min(l.admit+lap/8, slowLap)
	}
	l.began, l.visits = time.Time{}, 0
	return lap, true
}

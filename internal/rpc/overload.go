package rpc

import "time"

// When calls arrive faster than they can be served, they wait unread in the
// sockets, and so do the lease renewals behind them. A poller sees this as slow
// laps: a lap is one visit to every ready socket, plus the time that its
// handlers then keep it off the processor.
const (
	// slowLaps in a row, each over slowLap, mean overload. A pause of the
	// process makes one slow lap, and its backlog another.
	slowLap  = 250 * time.Millisecond
	slowLaps = 3
	// In overload each lap takes calls for admitTime, and refuses the rest.
	// Streams are never refused for this.
	admitTime = 100 * time.Millisecond
	// Overload is over after calmTime without a lap that had to refuse.
	calmTime = time.Second
)

// lapTimer decides when a poller refuses calls.
type lapTimer struct {
	began       time.Time // zero between laps
	visits      int       // in this lap
	slow        int       // laps in a row before this one
	lastRefusal time.Time
}

// beginPass reports whether the pass that begins now must refuse calls.
func (l *lapTimer) beginPass(now time.Time) bool {
	if l.began.IsZero() {
		l.began = now
	}
	age := now.Sub(l.began)
	overloaded := l.began.Sub(l.lastRefusal) < calmTime
	if overloaded && age > admitTime || l.slow >= slowLaps-1 && age > slowLap {
		l.lastRefusal = now
		return true
	}
	return false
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
	l.began, l.visits = time.Time{}, 0
	return lap, true
}

package admit

import (
	"time"

	"github.com/swapline/swapline/internal/cores"
)

// Laps measures how long calls wait unread in their sockets. A lap is one visit to
// every ready socket, in one or more passes, and includes the time that handlers
// keep the poller off the processor. Only the poller may use it.
type Laps struct {
	// Throttle hears of each lap.
	Throttle *Throttle

	began   time.Time // zero between laps
	visits  int       // in this lap
	slow    int       // laps in a row before this one
	burst   time.Time // when it began; zero after a brisk lap
	moved   time.Time // when a pass last began or ended
	excused int       // laps, this one included, that may be a pause's
	// Of this lap's visits, unasked found no request. The others found requests.
	unasked, requests int
}

// A lap is one of sending if it has over unaskedPerRequest visits that find no request for each request that it finds.
const unaskedPerRequest = 3

// NoteVisits counts the requests of this pass, and its visits that found none: the socket had room for more of a reply, or news of its window.
// A lap of such visits is no shortage that new calls should pay for, since refusing them all would not shorten it.
func (l *Laps) NoteVisits(requests, unasked int) {
	l.requests, l.unasked = l.requests+requests, l.unasked+unasked
}

// BeginPass returns the wait of the calls that a pass will find.
func (l *Laps) BeginPass(now time.Time) Wait {
	if l.began.IsZero() {
		l.began = now
	}
	cores.NoteQueue(l.queueingSince(now))
	l.move(now)
	if l.slow < slowLaps && (l.slow < slowLaps-1 || l.excused > 0 || now.Sub(l.began) < lostLap) {
		return Wait{}
	}
	return Wait{Age: now.Sub(l.began), Lasting: true}
}

func (l *Laps) move(now time.Time) {
	if now.Sub(l.moved) > longStop {
		l.excused = slowLaps
	}
	l.moved = now
}

// EndPass ends the lap too, unless more sockets are ready and the lap has made fewer
// visits than there are sockets. A busy one is always ready again.
func (l *Laps) EndPass(now time.Time, visits, sockets int, more bool) (lap time.Duration, over bool) {
	l.move(now)
	if l.visits += visits; more && l.visits < sockets {
		return 0, false
	}
	lap, l.excused = now.Sub(l.began), max(l.excused-1, 0)
	sending := l.unasked > l.requests*unaskedPerRequest
	cores.NoteSending(sending)
	if l.slow++; lap <= slowLap || sending {
		l.slow = 0
	}
	if lap <= briskLap {
		l.burst = time.Time{}
	} else if l.burst.IsZero() {
		l.burst = l.began
	}
	l.began, l.visits, l.unasked, l.requests = time.Time{}, 0, 0, 0
	cores.NoteQueue(l.queueingSince(now))
	l.Throttle.Note(InSockets, lap, now)
	return lap, true
}

// Queueing reports whether the last lap was long enough for calls to have queued.
func (l *Laps) Queueing() bool { return !l.burst.IsZero() }

// Idle notes that no socket is ready, which a full pass cannot tell.
func (l *Laps) Idle() {
	l.began, l.visits, l.unasked, l.requests, l.burst = time.Time{}, 0, 0, 0, time.Time{}
	cores.NoteSending(false)
	cores.NoteQueue(time.Time{})
}

// queueingSince returns when the present queue formed, or the zero time.
func (l *Laps) queueingSince(now time.Time) time.Time {
	if now.Sub(l.burst) < burstTime {
		return l.burst
	}
	return l.began
}

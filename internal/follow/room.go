package follow

import (
	"time"

	"github.com/swapline/swapline/internal/cores"
)

const (
	// A voter has other work, so it feeds fewer than a read replica.
	voterFanOut = 4
	// At the Tidewater rates a downstream takes a twentieth of a core, and the log and the file a third.
	fanOutPerCore = 3
	mostFanOut    = 8

	// A rest keeps others from climbing back into the places that a slow replica has just
	// lost. The first is short: one burst would otherwise push the whole tree down a level.
	firstRest   = 3 * time.Second
	longestRest = time.Minute

	// Replicas that wait for a file are given appointments this far apart, so a
	// crowd of a thousand asks a voter no more often than one of forty.
	appointmentGap  = 10 * time.Millisecond
	lastAppointment = 10 * time.Second
)

// fanOut returns how many read replicas this process may feed.
func fanOut(voter bool) int {
	if voter {
		return voterFanOut
	}
	return min(fanOutPerCore*cores.Most(), mostFanOut)
}

// rest is the time in which a replica that lagged takes no new downstream.
type rest struct {
	length time.Duration
	until  time.Time
}

// begin starts the rest again. It is twice as long if the last ended lately.
func (r *rest) begin(now time.Time) {
	switch since := now.Sub(r.until); {
	case since > longestRest:
		r.length = firstRest
	case since > 0:
		r.length = min(2*r.length, longestRest)
	}
	r.until = now.Add(r.length)
}

// appointments spaces out the replicas that will ask for a file again.
type appointments struct{ last time.Time }

// next gives out the first free one, as the wait until then.
func (a *appointments) next(now time.Time) time.Duration {
	wait := min(max(a.last.Sub(now), 0)+appointmentGap, lastAppointment)
	a.last = now.Add(wait)
	return wait
}

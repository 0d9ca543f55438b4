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

	// strainRest keeps others from climbing back into the places that a slow replica has just lost.
	strainRest = time.Minute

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

// appointments spaces out the replicas that will ask for a file again.
type appointments struct{ last time.Time }

// next gives out the first free one, as the wait until then.
func (a *appointments) next(now time.Time) time.Duration {
	wait := min(max(a.last.Sub(now), 0)+appointmentGap, lastAppointment)
	a.last = now.Add(wait)
	return wait
}

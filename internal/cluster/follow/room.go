package follow

import (
	"cmp"
	"time"
)

const (
	// At the Tidewater rates a downstream takes a twentieth of a core, and the log and the file a third.
	fanOutPerCore = 3
	// Each hop from a voter adds the delays of one more busy machine, so a large voter feeds many.
	voterFanOutPerCore = 2
	leastVoterFanOut   = 4
	// These leave room on a link of 1 Gbit/s.
	mostFanOut           = 8
	mostCompressedFanOut = 16

	// A partial replica with a few clients costs its upstream about a quarter of what a whole one does.
	partialPerPlace = 4
	// A voter has more room for them than its link has for whole ones.
	voterPartialPerCore = 64
	mostPartial         = 256
)

// role is what decides how many read replicas a replica may feed.
type role struct {
	cores int
	voter bool
	// leads is set for a leader that has followers, and compresses for a feed that takes a third of the bytes.
	leads, compresses bool
}

func (r role) fanOut() int {
	switch {
	case !r.voter:
		return min(fanOutPerCore*r.cores, mostFanOut)
	case r.leads:
		return leastVoterFanOut
	}
	most := mostFanOut
	if r.compresses {
		most = mostCompressedFanOut
	}
	return min(max(voterFanOutPerCore*r.cores, leastVoterFanOut), most)
}

// partialRoom returns how many partial replicas fit in the places that whole ones have left. Whole ones come first,
// since each brings more room than it takes. So partial ones end up where a slow upstream delays no branch.
// fanOut, unless it is zero, is the number of places.
func (r role) partialRoom(fanOut, whole int) int {
	most := partialPerPlace * fanOutPerCore * r.cores
	if r.voter {
		most = voterPartialPerCore * r.cores
	}
	places := cmp.Or(fanOut, most/partialPerPlace)
	return min(most*max(places-whole, 0)/places, mostPartial)
}

// appointments spaces out the replicas that will ask again for a file, or for room that is not there yet.
type appointments struct{ last time.Time }

// next gives out the first free one, as the wait until then.
func (a *appointments) next(now time.Time) time.Duration {
	wait := min(max(a.last.Sub(now), 0)+appointmentGap, lastAppointment)
	a.last = now.Add(wait)
	return wait
}

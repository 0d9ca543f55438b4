// Package balance decides how many watch streams a replica should send elsewhere.
//
// Replicas that share clients form a group: the members, or the read replicas of one zone.
// A move leaves the group's total as it is, so a mean that is seconds old is still right.
// Each replica compares that with its own count, which is always fresh, and nobody directs them.
package balance

import (
	"math"
	"time"
)

const (
	// Interval is the time between two rounds.
	Interval = time.Second
	// LeastMean is the fewest streams for each replica that are worth evening out.
	LeastMean = 10
	// Moves begin when a replica is further from the mean than beginBeyond, and end when all are within endWithin.
	beginBeyond = 0.2
	endWithin   = 0.15
	// patience is how many rounds a group stays uneven first, so that a restart in progress moves nobody.
	patience = 10
	// A round moves a share of the streams, within these bounds.
	movedShare = 0.02
	leastMoved = 2
	mostMoved  = 200
)

// A Tally counts the streams whose clients resume by themselves, over some replicas.
type Tally struct{ Replicas, Streams, Least, Most int }

// Of returns the tally of one replica.
func Of(streams int) Tally { return Tally{1, streams, streams, streams} }

// Plus returns the tally of both.
func (t Tally) Plus(other Tally) Tally {
	if t.Replicas <= 0 {
		return other
	}
	if other.Replicas <= 0 {
		return t
	}
	return Tally{t.Replicas + other.Replicas, t.Streams + other.Streams, min(t.Least, other.Least), max(t.Most, other.Most)}
}

// Zones has a tally for each zone in which there is a read replica.
type Zones map[string]Tally

// mostZones bounds what replicas tell each other.
const mostZones = 64

// Add includes the other's tallies.
func (z Zones) Add(other Zones) {
	for zone, tally := range other {
		if known, ok := z[zone]; ok || len(z) < mostZones {
			z[zone] = known.Plus(tally)
		}
	}
}

// Busy reports whether any of the groups has enough streams to even out.
func (z Zones) Busy() bool {
	for _, tally := range z {
		if tally.Most > LeastMean {
			return true
		}
	}
	return false
}

// A Balancer follows one replica's group from round to round.
type Balancer struct {
	unevenFor int
}

// Uneven reports whether the group was uneven in the last round.
func (b *Balancer) Uneven() bool { return b.unevenFor > 0 }

// Round returns how many of its own streams the replica should move now.
func (b *Balancer) Round(own int, group Tally) int {
	mean := float64(group.Streams) / float64(max(group.Replicas, 1))
	tolerance := beginBeyond
	if b.unevenFor > patience {
		tolerance = endWithin
	}
	ceiling, starved := mean*(1+tolerance), float64(group.Least) < mean*(1-tolerance)
	if mean < LeastMean || group.Replicas < 2 || !starved && float64(group.Most) <= ceiling {
		b.unevenFor = 0
		return 0
	}
	if b.unevenFor++; b.unevenFor <= patience || !starved && float64(own) <= ceiling {
		return 0
	}
	pace := min(max(int(float64(own)*movedShare), leastMoved), mostMoved)
	return min(max(own-int(math.Ceil(mean)), 0), pace)
}

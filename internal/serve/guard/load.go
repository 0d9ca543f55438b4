package guard

// A load that has made writes slow gets no pardon (see flood.go), and would pile up until its writes are refused.
// Nothing tells it from a flood but that a flood's pile stops growing. So once the waiting writes of all users are a
// heap of torrentUnits, each user whose pile grows gets a credit, which lets twice its usual number pass the bound.
// The credit doubles while the pile still grows. It is lost if the largest does not help, which is an overload.
// A large flood earns a credit too, while its client gets going. So a pile that stands under one has it cut.
// If that was a load after all, its pile grows again and earns the credit back.
// See journal/decisions/load/a-load-is-no-flood.md.

import (
	"maps"
	"time"
)

// creditCut divides the credit of a pile that has stood.
const creditCut = 4

// A load is what the gate has learnt of a user whose writes have piled up.
type load struct {
	// credit is how many units it may have under way, whatever the bound.
	credit int
	// carried is the units a second that ended under the largest credit, if that was lost. A lower rate earns another.
	carried float64
	expires time.Time
}

// covers reports whether the credit is enough for so many units. The load may be nil.
func (l *load) covers(units int) bool {
	return l != nil && units <= l.credit && time.Now().Before(l.expires)
}

// A stretch is a time throughout which some of a user's writes have been waiting.
type stretch struct {
	began time.Time // zero until the first has waited for settleTime
	// waiting is the units that waited then. The others count the units since.
	waiting, arrived, ended int
	// missed is set if the stretch before it ended in a pile, under the largest credit.
	missed bool
}

// rate returns so many units as units a second.
func (s *stretch) rate(units int, now time.Time) float64 {
	return float64(units) / now.Sub(s.began).Seconds()
}

// piledUp reports whether the user's outstanding writes have grown by most of those that were waiting.
func (s *stretch) piledUp(now time.Time) bool {
	return s.arrived-s.ended > s.waiting*3/4+leastUnits && now.Sub(s.began) >= settleTime/2
}

// A course is what a pile has done for standingTime.
type course int

const (
	tooEarly course = iota
	shrank
	stood
	grew
)

func (s *stretch) course(now time.Time) course {
	const jitterShare = 16
	growth, jitter := s.arrived-s.ended, s.waiting/jitterShare+leastUnits
	switch {
	case now.Sub(s.began) < standingTime:
		return tooEarly
	case growth < -jitter:
		return shrank
	case growth > jitter:
		return grew
	}
	return stood
}

// review judges a user who has writes waiting.
func (g *gate) review(s *share, now time.Time) {
	if g.heap >= torrentUnits {
		g.heapedAt = now
	}
	past := s.stretch
	next := stretch{began: now, waiting: s.waiting.units}
	if past.began.IsZero() {
		if now.Sub(s.waiting.first.since) >= settleTime {
			s.stretch = next
		}
		return
	}

	var known load
	if s.load != nil && now.Before(s.load.expires) {
		known = *s.load
	}
	if past.ended < known.credit { // in a stall, any credit is too small
		return
	}
	went := tooEarly
	if known.credit > 0 {
		went = past.course(now)
	}
	switch {
	case went == shrank: // it may stand at its new height
		s.stretch = next
	case went == stood:
		known.credit /= creditCut
		g.remember(s, known)
		s.stretch = next
	case now.Sub(g.heapedAt) <= creditTime && (went == grew || past.piledUp(now)):
		next.missed = g.raiseCredit(s, known, now)
		s.stretch = next
	}
}

// raiseCredit is for a user whose pile has grown.
// It reports whether the largest credit has fallen short for the first time.
func (g *gate) raiseCredit(s *share, known load, now time.Time) (missed bool) {
	past := s.stretch
	rate := past.rate(past.arrived, now)
	switch {
	case known.carried > 0 && rate >= known.carried:
	case known.credit < torrentUnits:
		usual := int(rate * max(g.flood.took, slowWrite).Seconds())
		credit := min(2*max(usual, known.credit, floodUnits), torrentUnits)
		g.remember(s, load{credit: credit, expires: now.Add(creditTime)})
	case past.missed:
		g.remember(s, load{carried: past.rate(past.ended, now), expires: now.Add(overloadTime)})
	default: // it may have been one stall
		return true
	}
	return false
}

// remember keeps a user's load, and forgets those that have expired.
func (g *gate) remember(s *share, l load) {
	now := time.Now()
	maps.DeleteFunc(g.loads, func(_ string, other *load) bool { return !now.Before(other.expires) })
	s.load, g.loads[s.user] = &l, &l
}

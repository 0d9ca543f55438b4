package guard

import (
	"math"
	"time"
)

// leastUnits delay nobody.
const leastUnits = 8

// A bound is how many units each user may have under way. It follows the time that writes take, in rounds.
//
// What they would take without the flood depends on the disks and the network, and changes. So now and
// then it probes, with a round at leastUnits. Replicas do that at the same times of day, since each would
// otherwise take the others' share of the flood for the cluster's own slowness. A wrong clock only loosens the bound.
// Their probes differ in length, so each goes by its quickest write, which is from the time that they had in common.
type bound struct {
	units   int
	setAt   time.Time
	base    time.Duration // what a write takes without the flood
	probing bool
	// quickest is the least that a write has taken in this probe, or zero.
	quickest time.Duration
	// inStep is set from the second probe on. The first comes at no agreed time, and so finds the others' floods.
	inStep  bool
	probeAt time.Time
	boundAt time.Time // the end of the last round that kept somebody waiting
	round   round
}

// A round times the writes that go on after its start.
type round struct {
	began time.Time
	total time.Duration
	ended int
	bound bool // somebody had to wait
}

// newBound starts high for a torrent, which may only be the backlog of a stall.
func newBound(underWay int, now time.Time) *bound {
	units := floodUnits
	if underWay >= torrentUnits {
		units = torrentUnits
	}
	return &bound{units: units, setAt: now, probing: true, boundAt: now, round: round{began: now}}
}

func (b *bound) admits(units int) bool {
	if units > b.units || b.probing && units > leastUnits {
		b.round.bound = true
		return false
	}
	return true
}

// observe takes a write that has just ended, and reports whether the bound is still of use.
func (b *bound) observe(began, now time.Time) bool {
	r := &b.round
	if took := max(now.Sub(began), 1); b.probing && (b.quickest == 0 || took < b.quickest) {
		b.quickest = took
	}
	if began.Before(r.began) {
		return true
	}
	r.total, r.ended = r.total+now.Sub(began), r.ended+1
	switch took, lasted := max(r.total/time.Duration(r.ended), 1), now.Sub(r.began); {
	case b.probing && lasted >= drainTime:
		b.endProbe(b.quickest, now)
		*r = round{began: now}
	case b.probing:
	case (r.bound || !b.inStep) && !now.Before(b.probeAt):
		b.adjust(took, now)
		b.probing, b.inStep, b.quickest, *r = true, true, 0, round{began: now.Add(max(drainTime, 2*b.base, took))}
	case lasted >= 2*max(took, b.target()):
		b.adjust(took, now)
		*r = round{began: now}
	}
	return b.probing || r.bound || now.Sub(b.boundAt) < idleTime
}

func (b *bound) endProbe(took time.Duration, now time.Time) {
	spacing := probeSpacing
	for spacing < basesPerProbe*min(took, b.base) {
		spacing *= 2
	}
	if b.base > 0 && took > b.base { // it may have met one slow sync
		took = (took + b.base) / 2
	}
	b.base, b.probing, b.boundAt, b.probeAt = took, false, now, now.Truncate(spacing).Add(spacing)
}

func (b *bound) adjust(took time.Duration, now time.Time) {
	b.base = min(b.base, took)
	if b.round.bound { // or else the time says nothing of the bound
		ratio := min(max(float64(b.target())/float64(took), 0.5), 2)
		b.units, b.boundAt = max(int(math.Ceil(float64(b.units)*ratio)), leastUnits), now
	}
}

func (b *bound) target() time.Duration { return max(slowdown*b.base, b.base+leastDelay) }

// blames reports whether writes that took so long may have been slow because of the flood.
func (b *bound) blames(took time.Duration) bool {
	if b.base == 0 {
		return time.Since(b.setAt) < hearingTime
	}
	return took > (slowdown+1)*b.base
}

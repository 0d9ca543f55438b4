package backend

import (
	"math/rand/v2"
	"time"
)

// The flusher has two kinds of work: flushes, about once a second, and steps of
// compaction or defragmentation in between. A step leaves the waiting changes
// alone, as several small flushes write far more pages than one large one.

// quietAfter is how long after the last write background work stops resting.
const quietAfter = 50 * time.Millisecond

// Each flush comes at between these percentages of its limits. Replicas apply
// the same writes, so otherwise they all flush at the same moment, and no
// majority is left whose log has its disk to itself.
const earliestFlush, latestFlush = 50, 125

func (g *generation) drawNextFlush() {
	g.flushPercent.Store(earliestFlush + rand.Int64N(latestFlush-earliestFlush+1))
}

func staggered[T int | time.Duration](g *generation, limit T) T {
	return T(float64(limit) * float64(g.flushPercent.Load()) / 100)
}

// rest waits until the flusher has work, and reports whether that is a flush.
// It scrubs meanwhile. An idle flusher has no other timer running.
func (g *generation) rest(worked time.Duration) (flush bool) {
	var stepDue <-chan time.Time
	if (g.sweeping && !g.postponed) || g.defrag != nil {
		stepDue = time.After(max(g.pauseAfter(worked), time.Until(g.nextStep)))
	} else if g.postponed || g.spared {
		g.planFlush()
	}
	for {
		select {
		case <-g.dirty:
			g.planFlush()
			continue
		case <-g.scrubDue:
			if g.scrub() != nil { // it has been reported
				return false
			}
			g.scrubDue = time.After(g.handle.limits.scrubEvery)
			continue
		case <-stepDue:
			return false
		case <-g.flushDue:
		case <-g.urgent:
		case <-g.life.Done():
		}
		g.flushDue = nil
		g.drawNextFlush()
		return true
	}
}

func (g *generation) planFlush() {
	if g.flushDue == nil {
		g.flushDue = time.After(staggered(g, g.handle.limits.flushEvery))
	}
}

// pauseAfter keeps steps to half of the flusher's time while writes arrive.
func (g *generation) pauseAfter(worked time.Duration) time.Duration {
	if index := g.handle.view.Load().mark.Index; index != g.lastIndex {
		g.lastIndex, g.lastChange = index, time.Now()
	}
	if time.Since(g.lastChange) > quietAfter {
		return 0
	}
	return min(worked, g.handle.limits.flushEvery)
}

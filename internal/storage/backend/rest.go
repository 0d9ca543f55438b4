package backend

import (
	"math/rand/v2"
	"time"
)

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

// flushPeriod is longer for a larger file, where each commit rewrites more of the
// index and a longer manifest. A restart replays that much of the log.
func (g *generation) flushPeriod() time.Duration {
	const smallFile, longest = 128 << 20, 5
	return g.handle.limits.flushEvery * time.Duration(min(max(g.base.usage.Live/smallFile, 1), longest))
}

// rest waits until the flusher has work, and reports whether that is a flush or
// only cleaning. An idle flusher has no timer running.
func (g *generation) rest(worked time.Duration) (flush bool) {
	if g.base.isDraft() {
		return true // and awaitDisk does the waiting
	}
	var commitDue, cleaningDue <-chan time.Time
	if g.sweeping || g.cleaning.Commit && g.cleaning.More {
		commitDue = time.After(g.pauseAfter(worked))
	} else if g.cleaning.Commit {
		g.dirty.Raise() // the cleaner's last step can wait for the next flush
	}
	var copied, unpinned <-chan struct{}
	if g.merging != nil {
		copied = g.merging.copied
	} else if g.cleaning.More && !g.cleaning.Commit {
		cleaningDue = time.After(time.Until(g.nextCleaning))
	} else if !g.cleaning.Commit {
		// The cleaner may have stopped for an old commit's pin, and no write need follow to start it again.
		unpinned = g.file.unpinned
	}
	for {
		select {
		case <-g.dirty:
			if g.flushDue == nil {
				g.flushDue = time.After(staggered(g, g.flushPeriod()))
			}
			continue
		case <-cleaningDue:
			return false
		case <-copied:
			return false
		case <-unpinned:
			g.cleaning.More = true
			return false
		case <-commitDue:
		case <-g.flushDue:
		case <-g.urgent:
		case <-g.life.Done():
		}
		return true
	}
}

// pauseAfter keeps work that has no deadline to half of the flusher's time while writes arrive.
func (g *generation) pauseAfter(worked time.Duration) time.Duration {
	if index := g.handle.view.Load().mark.Index; index != g.lastIndex {
		g.lastIndex, g.lastChange = index, time.Now()
	}
	if time.Since(g.lastChange) > quietAfter {
		return 0
	}
	return min(worked, longestCleaningPause)
}

package backend

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/storage/btree"
)

// Compaction leaves dead records in the file, and the engine's cleaner gets their
// room back. Every replica compacts at the same entry, so cleaning at full speed
// would be a burst on all their disks at once. It is spread out instead.
const (
	// cleaningRate is the most bytes a second that it writes for that: a third of a small cloud volume.
	cleaningRate = 40 << 20
	// Once the excess is an eighth of the data and this much, writes wait for the cleaner.
	alarmingExcess = 256 << 20
	// A debt of leastOwed starts a step whatever the pace, and such a step writes up to largestStep.
	leastOwed, largestStep = 4 << 20, 128 << 20
)

// clean ends and begins the steps of the cleaner that are due after a flush of so many bytes.
func (g *generation) clean(flushed int) error {
	free := g.handle.limits.freeBytes(g.handle.opts.Dir)
	leeway := g.leeway.after(flushed, time.Now(), g.base.usage.Live, free, memory.Cacheable())
	if g.base.isDraft() { // nothing that the cleaner frees could be used before the next commit
		g.leeway.postpone(flushed, g.handle.limits.lagBytes)
		return nil
	}
	g.file.engine.SetLeeway(leeway)
	if err := g.takeSteps(flushed); err != nil {
		return err
	}
	if leeway > 0 && !g.cleaning.More && !g.cleaning.Commit { // there may be work once it has faded
		g.cleaning.More, g.nextCleaning = true, time.Now().Add(longestCleaningPause)
	}
	return nil
}

// takeSteps keeps to the pace above, which suits a light load. Under a heavy one, each flush also owes a
// share of its own size, which grows with the excess. That is all of it at half of the alarming excess.
func (g *generation) takeSteps(flushed int) error {
	alarm := g.alarmingExcess()
	share := min(2*float64(g.cleaning.Excess)/float64(alarm), 1)
	g.owedCleaning = min(g.owedCleaning+int64(share*float64(flushed)), g.cleaning.Excess, 2*largestStep)
	for stepped := false; !g.ended(); {
		behind := flushed > 0 && g.owedCleaning > 0 && g.cleaning.Excess > alarm
		due := !stepped && !g.cleaning.Commit && (g.owedCleaning >= leastOwed || !time.Now().Before(g.nextCleaning))
		var err error
		switch m := g.merging; {
		case m != nil && (behind || m.done()):
			<-m.copied
			g.merging = nil
			g.cleaning, err = g.file.engine.EndClean(m.Merge)
		case m == nil && g.cleaning.More && (behind || due):
			stepped, err = true, g.beginStep()
		default:
			return nil
		}
		if errors.Is(err, syscall.ENOSPC) {
			g.cleaning.More = false // until the next commit
			g.endDefragmentation(err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (g *generation) alarmingExcess() int64 { return g.base.usage.Live/8 + alarmingExcess }

func (g *generation) cleanSoon() { g.cleaning.More, g.nextCleaning = true, time.Time{} }

func (g *generation) beginStep() (err error) {
	select {
	case <-g.file.unpinned: // this step sees every release so far
	default:
	}
	began := time.Now()
	if g.cleaning, err = g.cleanWithinRoom(); err != nil {
		return err
	}
	c := g.cleaning
	g.owedCleaning = max(g.owedCleaning-c.Freed, 0)
	interval := time.Duration(c.Written) * time.Second / cleaningRate
	if g.defrag != nil {
		interval = time.Since(began) + g.pauseAfter(time.Since(began))
	} else if c.Excess > 0 {
		interval = max(interval, time.Duration(float64(cleaningTime)*float64(c.Freed)/float64(c.Excess)))
	}
	g.nextCleaning = began.Add(min(interval, longestCleaningPause))
	return nil
}

// cleanWithinRoom leaves the last of the disk to the log. The file's holes are room too, unless they have been punched.
func (g *generation) cleanWithinRoom() (btree.Cleaning, error) {
	engine, u, free := g.file.engine, g.base.usage, g.handle.limits.freeBytes(g.handle.opts.Dir)
	switch {
	case free >= reservedBytes:
		step, merge, err := engine.BeginClean(btree.Goal{Free: g.owedCleaning, Write: min(largestStep, (free-reservedBytes)/4)})
		if merge != nil {
			g.merging = g.file.startMerging(g.life, merge)
		}
		return step, err
	case u.File-u.Live-u.Garbage-u.Pinned >= 2*reservedBytes && g.file.device.Unallocated() <= free/2:
		return engine.CleanInPlace()
	}
	engine.StopCleaning()
	return btree.Cleaning{}, fmt.Errorf("clean the storage file: %w", syscall.ENOSPC)
}

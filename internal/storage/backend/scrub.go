package backend

import (
	"time"

	"github.com/swapline/swapline/internal/cores"
	"github.com/swapline/swapline/internal/storage/btree"
	"github.com/swapline/swapline/internal/wait"
)

// scrubStep, with limits.scrubEvery, reads 8 GB in about an hour.
const scrubStep = 8 << 20

// scrub reads the generation's file from the disk over and over, so that damage is
// found while other replicas still have the data. Each step is on the newest
// commit, so it pins nothing for long.
//
// The first pass over a file that was found on disk makes no pauses, and goes through the
// kernel's cache. That file may have been damaged while the replica was down, and may not be in memory.
func (g *generation) scrub() {
	h, warming, began := g.handle, &g.file.device.warming, time.Now()
	var at btree.Scrub
	for turn := (cores.Turn{Rank: cores.Deferrable}); warming.Load() || wait.Sleep(g.life, h.limits.scrubEvery); {
		// Requests are slow until the file is in memory, so giving way to them would only prolong that.
		if !warming.Load() || !h.DiskBound() || !cores.Several() {
			turn.Stride()
		}
		ended, err := g.scrubOnce(&at)
		if err != nil || g.ended() {
			return
		}
		if !warming.Load() { // this is the only timer that an idle file has
			h.cache.Age(restingCacheSize())
		}
		if ended && warming.Swap(false) {
			size, _ := h.Size()
			h.opts.Logger.Info("checked the storage file", "bytes", size, "duration", time.Since(began))
		}
	}
}

func (g *generation) scrubOnce(at *btree.Scrub) (ended bool, err error) {
	h := g.handle
	defer h.BeginInspection()()
	b, err := h.pinFile()
	if err != nil {
		return false, err
	}
	defer b.release()
	if b.file != g.file {
		return false, nil
	}
	snapshot := b.snapshot
	if !g.file.device.warming.Load() {
		disk := g.file.device.Uncached(g.file.path)
		defer disk.Close()
		snapshot = snapshot.Through(disk)
	}
	ended, err = snapshot.Scrub(at, h.limits.scrubBytes)
	return ended, g.file.report(err)
}

package backend

import (
	"time"

	"github.com/swapline/swapline/internal/cores"
	"github.com/swapline/swapline/internal/storage/btree"
	"github.com/swapline/swapline/internal/wait"
)

// scrubStep, with limits.scrubEvery, reads 8 GB in about an hour.
const scrubStep = 8 << 20

// scrub reads the generation's file over and over, so that damage to what nobody
// reads is found while other replicas still have it. Each step is on the newest
// commit, so it pins nothing for long.
//
// The first pass over a file that was found on disk makes no pauses. That file
// may have been damaged while the replica was down, and may not be in memory.
func (g *generation) scrub() {
	h, warming, began := g.handle, &g.file.device.warming, time.Now()
	var at btree.Scrub
	for turn := (cores.Turn{Rank: cores.Deferrable}); warming.Load() || wait.Sleep(g.life, h.limits.scrubEvery); turn.Stride() {
		b, err := h.pinFile()
		if err != nil {
			return
		}
		ended := false
		if b.file == g.file {
			ended, err = b.snapshot.Scrub(&at, h.limits.scrubBytes)
		}
		b.release()
		if g.file.report(err) != nil || g.ended() {
			return
		}
		if ended && warming.Swap(false) {
			h.opts.Logger.Info("checked the state file", "bytes", b.usage.File, "duration", time.Since(began))
		}
	}
}

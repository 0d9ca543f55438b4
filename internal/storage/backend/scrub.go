package backend

import (
	"time"

	"github.com/swapline/swapline/internal/wait"
)

// scrubStep, with limits.scrubEvery, reads 8 GB in about an hour and costs a
// fifth of a percent of a core.
const scrubStep = 8 << 20

// checkOnce verifies a file that was found on disk, which may have been damaged
// while the replica was down and may not be in memory. It releases first.
func (g *generation) checkOnce(first *base) {
	defer first.release()
	began := time.Now()
	if err := first.verify(g.life, leisurely); err == nil {
		g.handle.opts.Logger.Debug("checked the state file", "bytes", first.meta.size(), "duration", time.Since(began))
	} else if !g.ended() {
		g.handle.fail(err)
	}
}

// scrub reads the live file over and over, so that damage to entries that
// nobody reads is found while other replicas still have them.
func (h *Handle) scrub() {
	var at position
	for wait.Sleep(h.life, h.limits.scrubEvery) {
		b, err := h.pinFile()
		if err != nil {
			return
		}
		at, err = b.readFrom(at, scrubStep, func(*cursor) {})
		b.file.report(&err)
		b.release()
		if at.atEnd() {
			at = position{}
		}
	}
}

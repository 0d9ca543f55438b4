package backend

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/swapline/swapline/internal/lab/knownbug"
)

// The compaction comes before the flush. So no commit has the list's revision, and the list must keep its overlay.
func TestAListThatACompactionPassesAtOnceOutlastsAShortageOfMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReplica(t, func(l *limits) { l.pinnedMemory, l.flushEvery = 1, time.Hour })
		var pins Pins
		defer pins.Close()
		r.applyTo(100)
		begun := r.Pin()
		pins.Keep(1, begun, 100, 0)
		begun.Release()
		r.applyTo(200)
		r.compact(200)
		for range 3 {
			r.applyTo(r.mark().Index + 1)
			r.flush()
			time.Sleep(r.limits.crowdedPinTime)
		}
		fault := ErrPinExpired
		if held := pins.View(1); held != nil {
			fault = stateError(held)
			held.Release()
		}
		knownbug.Fails(t, fault)
	})
}

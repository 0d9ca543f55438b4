package backend

import (
	"testing"
	"testing/synctest"
	"time"
)

// Promises: swap-6.
func TestTransfersViewOutlastsEveryLimitWhileItMoves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = time.Second
		r := newReplica(t, func(l *limits) { l.pinTime, l.crowdedPinTime, l.pinnedMemory, l.pinnedBytes = limit, 0, 0, 0 })
		r.applyTo(100)
		v, err := r.PinForTransfer(t.Context())
		check(t, err)
		defer v.Release()
		if v.Mark().Index != 100 || v.overlayBytes() != 0 {
			t.Fatalf("the view is at %d, with %d bytes of overlays", v.Mark().Index, v.overlayBytes())
		}
		for range 12 {
			r.applyTo(r.mark().Index + 100)
			r.flush()
			v.NoteProgress()
			time.Sleep(limit / 4)
			check(t, stateError(v))
		}
		time.Sleep(2 * limit)
		expectError(t, "an idle transfer", stateError(v), ErrPinExpired)
	})
}

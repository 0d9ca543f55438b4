package backend

import (
	"testing"
	"testing/synctest"
	"time"
)

// A backup, a long read or a step of the scrub outlasts a compaction. No write follows.
func TestFileShrinksOnceAnOldPinIsReleased(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReplica(t, func(l *limits) { *l = defaultLimits })
		r.applyTo(60_000)
		r.flush()
		before, _ := r.Size()
		old := r.Pin()
		r.compact(59_900)
		time.Sleep(3 * time.Minute)
		old.Release()

		time.Sleep(time.Minute)
		size, inUse := r.Size()
		if size > before/4 {
			t.Errorf("the file has %d of its %d bytes left, with %d in use", size, before, inUse)
		}
		r.expect(60_000)
	})
}

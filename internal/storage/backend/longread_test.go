package backend

import (
	"testing"
	"testing/synctest"
	"time"
)

// Promises: read-7.
func TestALongReadKeepsOnlyTheLastRetiredFileAndOnlyWhileItGoesOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReplica(t, func(l *limits) { l.pinTime = time.Minute })
		var pins Pins
		defer pins.Close()
		beginAndSwap := func(id, index uint64) {
			view := r.Pin()
			defer view.Release()
			pins.Keep(id, view, view.Mark().Revision, 0)
			r.install(r.stage(snapshotAt(t, index, 0)))
			synctest.Wait()
		}
		readFor3Minutes := func(id uint64) (err error) {
			for range 6 {
				time.Sleep(r.limits.pinTime / 2)
				view := pins.View(id)
				if view == nil {
					return ErrPinExpired
				}
				err = stateError(view)
				view.Release()
			}
			return err
		}
		r.applyTo(100)
		r.flush()
		beginAndSwap(1, 500)
		check(t, readFor3Minutes(1))
		beginAndSwap(2, 900)
		expectError(t, "the read of the file before the last", readFor3Minutes(1), ErrPinExpired)
		expectError(t, "the read that had stopped", readFor3Minutes(2), ErrPinExpired)
		r.awaitOneFile()
	})
}

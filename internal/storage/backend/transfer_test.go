package backend

import (
	"io"
	"testing"
)

// Promises: swap-6.
func TestYoungerBackupNeverExpiresATransfer(t *testing.T) {
	r := newReplica(t, func(l *limits) { l.pinnedBytes, l.sweepBytes = 0, 1<<20 })
	pinAndReplace := func(pinned func(*Checkpoint)) *Checkpoint {
		r.applyTo(r.mark().Index + 3000)
		c, err := r.Checkpoint(patient(t))
		check(t, err)
		t.Cleanup(c.Release)
		pinned(c)
		for range 3 {
			r.churn()
		}
		return c
	}
	transfer := pinAndReplace((*Checkpoint).ForTransfer)
	backup := pinAndReplace(func(*Checkpoint) {})
	for range 3 {
		pinAndReplace(func(*Checkpoint) {})
	}
	_, err := transfer.WriteTo(io.Discard)
	check(t, err)
	_, err = backup.WriteTo(io.Discard)
	expectError(t, "the oldest backup", err, ErrPinExpired)
}

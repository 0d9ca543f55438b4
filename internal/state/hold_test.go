package state

import (
	"testing"

	"github.com/swapline/swapline/internal/compat"
)

// A leader may have decided to raise the version before it applied the hold.
//
// Promises: upgrade-2.
func TestRaiseBehindAHoldDoesNothing(t *testing.T) {
	n := newNodeAt(t, compat.First)
	for i, step := range []struct {
		command Command
		want    compat.Version
	}{
		{HoldVersion(false), compat.First},
		{RaiseVersion(compat.Third), compat.Third},
		{HoldVersion(true), compat.Third},
		{RaiseVersion(compat.Fourth), compat.Third},
		{HoldVersion(false), compat.Third},
		{RaiseVersion(compat.Fourth), compat.Fourth},
	} {
		n.check(n.applyCommand(step.command, true).Err)
		view := n.Pin()
		got, err := ClusterVersion(view)
		if view.Release(); err != nil || got != step.want {
			t.Errorf("after step %d the version is %d (%v), want %d", i, got, err, step.want)
		}
	}
}

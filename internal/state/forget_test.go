package state_test

import (
	"errors"
	"testing"

	"github.com/swapline/swapline/internal/clientwire"
	"github.com/swapline/swapline/internal/state"
)

// Promises: write-5.
func TestAWriteWhoseSlotWasForgottenEarlyIsNotAppliedAgain(t *testing.T) {
	r := newRepeater(t)
	var ids []clientwire.ID
	for slot := range byte(10) {
		ids = append(ids, r.newID(slot))
		r.send(ids[slot], putOf("k"))
	}
	view := r.Pin()
	steps, err := state.ForgetReplies(view, 0.5, 0)
	revision := view.Mark().Revision
	view.Release()
	if err != nil || len(steps) != 1 || r.Apply(steps[0]).Err != nil {
		t.Fatalf("%d steps, which are not applied: %v", len(steps), err)
	}
	for i, id := range ids {
		err := r.send(id, putOf("k")).Err
		if forgotten := errors.Is(err, clientwire.ErrForgotten); forgotten != (i < 5) || !forgotten && err != nil {
			t.Errorf("a copy of write %d gives %v", i, err)
		}
	}
	err = r.send(r.newID(0), putOf("k")).Err
	view = r.Pin()
	defer view.Release()
	if got := view.Mark().Revision; err != nil || got != revision+1 {
		t.Errorf("the copies and one new write take the revision from %d to %d: %v", revision, got, err)
	}
}

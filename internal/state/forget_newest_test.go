package state_test

import (
	"fmt"
	"testing"

	"github.com/swapline/swapline/internal/clientwire"
	"github.com/swapline/swapline/internal/lab/knownbug"
	"github.com/swapline/swapline/internal/state"
)

// repeatAtTheQuota makes 200 writes, frees their replies as a full file does, and repeats one of them.
func repeatAtTheQuota(t *testing.T, write int) error {
	const spared = 1 << 10
	r := newRepeater(t)
	var ids []clientwire.ID
	for slot := range byte(200) {
		ids = append(ids, r.newID(slot))
		r.send(ids[slot], putOf("k"))
	}
	view := r.Pin()
	steps, err := state.ForgetReplies(view, 1, spared)
	view.Release()
	if err != nil || len(steps) != 1 || r.Apply(steps[0]).Err != nil {
		t.Fatalf("%d steps, which are not applied: %v", len(steps), err)
	}
	view = r.Pin()
	large, err := state.RepliesTake(view, spared)
	view.Release()
	if large || err != nil {
		t.Fatalf("the table is still large, or cannot be read: %v", err)
	}
	if err := r.send(ids[write], putOf("k")).Err; err != nil {
		return fmt.Errorf("a copy of write %d gives %w", write, err)
	}
	return nil
}

func TestAFullFileKeepsItsNewestReplies(t *testing.T) {
	if err := repeatAtTheQuota(t, 195); err != nil {
		t.Error(err)
	}
}

func TestAFullFileAnswersTheRepeatOfAnOlderWrite(t *testing.T) {
	knownbug.Fails(t, repeatAtTheQuota(t, 100))
}

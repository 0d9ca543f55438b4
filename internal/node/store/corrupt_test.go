package store_test

import (
	"fmt"
	"testing"

	"github.com/swapline/swapline/internal/lab/knownbug"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

// The disk has made a revision of an entry that holds none, as a bug might. The donor keeps no digest of that entry,
// so the disk looks like one with a write that a leader has lost.
func TestACorruptStateIsNoConflictThoughTheDonorLacksItsDigest(t *testing.T) {
	d, donor := storetest.Found(t, store.Retention{}, self), storetest.Found(t, store.Retention{}, self)
	for _, disk := range []storetest.Disk{d, donor} {
		run(disk, 10, storetest.Put)
		run(disk, 600, blank)
	}
	batch := d.Backend.Begin()
	_, err := state.Apply(batch, batch.Mark().Index, batch.Mark().Term, storetest.Put(0), false, new(state.Effects))
	must(t, err)
	batch.Publish()
	run(donor, 900, blank)
	file := d.StageFrom(t, donor)
	defer file.Discard()
	var fault error
	switch err := store.RequireContinuation(d.Store, file.View()); {
	case err == nil:
		t.Fatal("the corrupt disk passes for sound")
	case !store.Doubted(err):
		fault = fmt.Errorf("it stops the store: %w", err)
	}
	knownbug.Fails(t, fault)
}

package read

import (
	"testing"

	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

// If each round moved the mark, a replica that is always one round behind would never wait again.
func TestOnlyAWaitThatFailedStopsTheWaiting(t *testing.T) {
	r := testReader(t, storetest.Found(t, store.Retention{}, state.Member{ID: 1}).Store)
	for _, index := range []uint64{5, 6, 7} {
		storetest.Equal(t, "reached", r.file.reach(t.Context(), index, applyLimit), false)
	}
	storetest.Equal(t, "index from which it waits again", r.file.missed.Load(), 5)
}

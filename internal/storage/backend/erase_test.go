package backend

import (
	"slices"
	"testing"

	"github.com/swapline/swapline/internal/wait/waittest"
)

func TestWhatAPinHeldThroughADefragmentationIsErasedOnceItEnds(t *testing.T) {
	r := healthyReplica(t)
	pinned := r.Pin()
	r.compact(800)
	check(t, r.Defragment(patient(t)))
	if !r.fileHolds(500) {
		t.Fatal("the pin holds nothing")
	}
	restarted := r.afterCrash()
	pinned.Release()
	for when, r := range map[string]*replica{"once the pin has ended": r, "after a crash": restarted} {
		waittest.Until(t, "the value to be erased "+when, func() bool {
			return !r.fileHolds(500) && !slices.Contains(r.fileNames(), "erase")
		})
	}
}

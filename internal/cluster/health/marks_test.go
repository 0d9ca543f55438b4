package health

import "testing"

func TestAHungMarkIsAStallThoughBatchesAreSynced(t *testing.T) {
	play(t, 3, func(w *world) {
		w.members[1].Marking()
		w.run(2 * stallLimit)
		w.expectFit("while a mark hangs", "FsF")
	})
}

//go:build crashpoints

package raftlog

import (
	"slices"
	"testing"

	"github.com/swapline/swapline/internal/storage/vfs"
	"github.com/swapline/swapline/internal/storage/vfs/fault"
	"github.com/swapline/swapline/internal/storage/vfs/fault/faulttest"
)

// From one pass of one step on, the disk takes nothing more. Then any half of the unsynced sectors is lost.
func TestPowerCutAtEveryStepOfReuse(t *testing.T) {
	dir, d := faulttest.New(t)
	seed := uint64(0)
	for _, step := range []vfs.Step{
		stepWrite, stepSync, stepMark, stepTrimMark, stepTrimSync, stepTrimRemove, stepTrimKeep,
		stepSegmentHeader, stepSegmentSync, stepSegmentRename, stepSegmentSyncDir,
		stepSummaryRemove, stepSummaryCreate, stepSummaryWrite, stepSummarySync,
	} {
		for pass := range 4 {
			l := openSmall(t, dir)
			want := fillUntilReused(t, l)
			must(t, d.Forget())
			must(t, d.Set(fault.Plan{Rules: []fault.Rule{{Step: string(step), Skip: pass / 2, After: pass%2 == 1, Action: fault.IOError}}}))
			for fired := []string(nil); len(fired) == 0; fired, _ = d.Fired() {
				l.Trim(want[0].GetIndex() - 1)
				next := appendBatch(l, 1+int(seed*997%3000), 40_000)
				if l.Sync() == nil {
					want = next
				}
			}
			must(t, d.Set(failing("*", fault.IOError, false)))
			abandon(t, l)
			seed++
			must(t, d.Set(fault.Plan{}))
			must(t, d.TornPowerCut(seed))

			l = openSmall(t, dir)
			if last, _ := l.LastIndex(); last == want[1].GetIndex()+2 { // the batch whose sync failed is there whole
				want = append(slices.Clip(want), entry(last-1, 1, 1+int((seed-1)*997%3000)), entry(last, 1, 40_000))
			}
			wantEntries(t, l, want)
			abandon(t, l)
			must(t, d.PowerCut())
		}
	}
}

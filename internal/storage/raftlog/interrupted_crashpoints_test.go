//go:build crashpoints

package raftlog

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/swapline/swapline/internal/storage/vfs/fault"
	"github.com/swapline/swapline/internal/storage/vfs/fault/faulttest"
)

// stopsAt lets so many steps of a kind pass, and no more. To the files, that is a process that dies.
func stopsAt(step string, passes int) fault.Plan {
	return fault.Plan{Rules: []fault.Rule{{Step: step, Action: fault.IOError, Skip: passes}}}
}

// A frame that is left with part of its last sector has no blank one, and so would look damaged.
func TestDeathBetweenThePiecesOfABatchIsNoDamage(t *testing.T) {
	for size := len(zeros) - 2*sectorSize; size < len(zeros)+sectorSize; size += sectorSize / 2 {
		dir, d := faulttest.New(t)
		l := open(t, dir)
		want := syncBatch(t, l, 100)
		must(t, d.Set(stopsAt(string(stepWrite), 1)))
		if batch := appendBatch(l, size); l.Sync() == nil { // it took one piece
			want = batch
		}
		abandon(t, l)
		must(t, d.Set(fault.Plan{}))
		l = open(t, dir)
		wantEntries(t, l, want)
		must(t, l.Close())
	}
}

func TestNoDeathOrTornPowerCutCostsAnUnmarkedBatch(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			dice := rand.New(rand.NewPCG(seed, 0))
			dir, d := faulttest.New(t)
			l := open(t, dir)
			for range 8 {
				synced := untilReused(t, l)
				must(t, d.Set(stopsAt("log.*", dice.IntN(60))))
				next := appendBatch(l, 1+dice.IntN(70_000))
				for ; l.SyncUnmarked() == nil; next = appendBatch(l, 1+dice.IntN(140_000), dice.IntN(2_000)) {
					synced = next
					l.Trim(synced[0].GetIndex() - 1)
				}
				abandon(t, l)
				must(t, d.Set(fault.Plan{}))
				if dice.IntN(3) > 0 {
					must(t, d.TornPowerCut(dice.Uint64()))
				}
				var err error
				l, err = openReading(options(dir), 0)
				must(t, err)
				if l.last >= next[0].GetIndex() {
					synced = append(synced, next...)
				}
				wantEntries(t, l, synced)
			}
			must(t, l.Close())
		})
	}
}

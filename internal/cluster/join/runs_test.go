package join

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/store"
	"github.com/swapline/swapline/internal/storage/store/storetest"
)

func TestACounterIsBelievedOnlyFromTheRunThatPassedIt(t *testing.T) {
	disk := storetest.Found(t, store.Retention{}, state.Member{ID: 1})
	var told []Testimony
	for run := range 2 * keptRuns {
		w, err := NewWitness(disk.Log, compat.Third)
		storetest.Must(t, err)
		for step := 0; ; step++ {
			told = append(told, Testimony{Heard: disk.Log.Counter(), HeardBoot: w.boot})
			if step == run%4 { // some runs count nothing
				break
			}
			disk.Log.Append(nil, &raftpb.HardState{Term: new(uint64(len(told) + 1))})
			storetest.Must(t, disk.Log.Sync())
		}
	}
	w, err := NewWitness(disk.Log, compat.Third)
	storetest.Must(t, err)
	for _, heard := range told {
		storetest.Must(t, w.Check(2, heard))
	}
	inside := told[len(told)-2]
	if inside.HeardBoot++; w.Check(2, inside) == nil {
		t.Error("a counter from another history was believed")
	}
}

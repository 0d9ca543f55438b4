package join

import (
	"errors"
	"math/rand/v2"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/lab/knownbug"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/store"
	"github.com/swapline/swapline/internal/storage/store/storetest"
)

func TestACounterIsBelievedOnlyFromTheRunThatPassedIt(t *testing.T) {
	disk := storetest.Found(t, store.Retention{}, state.Member{ID: 1})
	var told []Testimony
	for run := range 2 * keptRuns {
		w, err := NewWitness(disk.Log, compat.Third, false, 0)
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
	w, err := NewWitness(disk.Log, compat.Third, false, 0)
	storetest.Must(t, err)
	for _, heard := range told {
		storetest.Must(t, w.Check(2, heard))
	}
	inside := told[len(told)-2]
	if inside.HeardBoot++; w.Check(2, inside) == nil {
		t.Error("a counter from another history was believed")
	}
}

// diskRuns starts runs of one disk, and makes its counter grow.
type diskRuns struct {
	t *testing.T
	storetest.Disk
}

func newDiskRuns(t *testing.T) *diskRuns {
	return &diskRuns{t, storetest.Found(t, store.Retention{}, state.Member{ID: 1})}
}

func (d *diskRuns) start(alone bool) *Witness {
	w, err := NewWitness(d.Log, compat.Third, alone, 0)
	storetest.Must(d.t, err)
	return w
}

func (d *diskRuns) count(syncs int) {
	for range syncs {
		d.Log.Append(nil, &raftpb.HardState{Term: new(d.Log.HardState().GetTerm() + 1)})
		storetest.Must(d.t, d.Log.Sync())
	}
}

// crash loses a note that was not synced.
func (d *diskRuns) crash() {
	d.Stop()
	var err error
	d.Disk, err = storetest.Open(d.t, d.Dir.Path(), store.Retention{})
	storetest.Must(d.t, err)
}

func TestNoCounterThatADiskPassedAloneIsBelieved(t *testing.T) {
	d := newDiskRuns(t)
	first := d.Log.Counter()
	for range 3 * keptRuns {
		d.start(true)
		d.count(2)
	}
	w := d.start(true)
	for range 2 {
		for counter := first + 1; counter <= d.Log.Counter(); counter++ {
			if w.Check(2, Testimony{Heard: counter, HeardBoot: 1}) == nil {
				t.Errorf("counter %d from another history was believed", counter)
			}
		}
		w.Linked()
	}
}

func TestNothingThatADiskToldCastsDoubtOnIt(t *testing.T) {
	d, random := newDiskRuns(t), rand.New(rand.NewPCG(1, 2))
	var told []Testimony
	for range 5 * keptRuns {
		w := d.start(random.IntN(4) > 0)
		for range random.IntN(7) {
			if random.IntN(3) == 0 {
				w.Linked()
			} else {
				d.count(1)
			}
			if counter := w.Tellable(); counter > 0 {
				told = append(told, Testimony{Heard: counter, HeardBoot: w.boot})
			}
			for _, heard := range told {
				storetest.Must(t, w.Check(2, heard))
			}
		}
		d.crash()
	}
	if len(told) < keptRuns {
		t.Errorf("it told only %d counters", len(told))
	}
}

// After a revert, the disk was given new peers. It has more runs with those than its note has room for.
func TestACounterFromBeforeManyRunsWithOtherPeersIsNotBelieved(t *testing.T) {
	d := newDiskRuns(t)
	foreign := Testimony{Heard: d.Log.Counter() + 1, HeardBoot: 1}
	var told []Testimony
	for range 3 * keptRuns {
		w := d.start(false)
		for range 2 {
			d.count(1)
			told = append(told, Testimony{Heard: w.Tellable(), HeardBoot: w.boot})
		}
	}
	w := d.start(false)
	if w.Check(2, foreign) == nil {
		t.Error("a counter from another history was believed")
	}
	for _, heard := range told {
		storetest.Must(t, w.Check(2, heard))
	}
}

// After a revert, the disk outgrew its peers' counter in runs that an earlier release does not note.
func TestACounterThatADiskPassedBeforeItsUpgradeIsNotBelieved(t *testing.T) {
	d := newDiskRuns(t)
	foreign := Testimony{Heard: d.Log.Counter() + 1, HeardBoot: 1}
	d.count(2)
	var fault error
	if d.start(true).Check(2, foreign) == nil {
		fault = errors.New("a counter from another history was believed")
	}
	knownbug.Fails(t, fault)
}

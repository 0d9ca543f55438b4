package witness

import (
	"math/rand/v2"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

// diskRuns starts runs of one disk, and makes its counter grow.
type diskRuns struct {
	t *testing.T
	storetest.Disk
}

func newDiskRuns(t *testing.T) *diskRuns {
	return &diskRuns{t, storetest.Found(t, store.Retention{}, state.Member{ID: 1})}
}

func (d *diskRuns) start() *Witness {
	w, err := New(d.Log, 0)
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

func TestNothingThatADiskToldCastsDoubtOnIt(t *testing.T) {
	d, random := newDiskRuns(t), rand.New(rand.NewPCG(1, 2))
	var told []CounterReport
	for range 60 {
		w := d.start()
		for range random.IntN(7) {
			d.count(random.IntN(2))
			told = append(told, CounterReport{Heard: d.Log.Counter(), HeardBoot: w.boot})
			for _, heard := range told {
				storetest.Must(t, w.Check(2, heard))
			}
		}
		d.crash()
	}
}

// That release takes a counter for another history's if it lies in a noted run that did not tell it.
func TestTheThirdReleaseFindsNoRunsWhenItComesBack(t *testing.T) {
	d := newDiskRuns(t)
	d.Log.SetNote([]byte(`{"2":{"Boot":8,"Counter":3},"9":{"Boot":9,"Counter":1,"Silent":true}}`))
	d.start()
	d.count(1)
	d.crash()
	storetest.Equal(t, "the note", string(d.Log.Note()), `{"2":{"Boot":8,"Counter":3}}`)
}

// A sole voter syncs without its peers, so its counter can pass what they remember.
func TestADiskThatStartedWithLessThanAPeerHadHeardIsDoubted(t *testing.T) {
	w := newDiskRuns(t).start()
	for term := range uint64(3) {
		hard := w.log.HardState()
		hard.Term = new(2 + term)
		w.log.Append(nil, hard)
		storetest.Must(t, w.log.Sync())
	}
	storetest.Must(t, w.Check(2, CounterReport{Heard: w.bootCounter + 1, HeardBoot: w.boot}))
	storetest.Must(t, w.Check(2, CounterReport{Heard: w.bootCounter, HeardBoot: w.boot + 1}))
	if err := w.Check(2, CounterReport{Heard: w.bootCounter + 1, HeardBoot: w.boot + 1}); !store.Doubted(err) {
		t.Errorf("got %v, want doubt", err)
	}
}

package cores

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/swapline/swapline/internal/wait/waittest"
)

// spent is a time slice that is over.
func spent(rank Rank) *Yielder { return &Yielder{Rank: rank, began: epoch.Add(-time.Second)} }

func TestOtherWorkWaitsForFewOfManyDeferrableTasks(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const tasks, turnsEach = 500, 4
	var turns atomic.Int32
	var bulk sync.WaitGroup
	for range tasks {
		bulk.Go(func() {
			for range turnsEach {
				spent(Deferrable).Stride()
				turns.Add(1)
			}
		})
	}
	var most int32
	for before := turns.Load(); before < tasks*turnsEach; before = turns.Load() {
		runtime.Gosched()
		most = max(most, turns.Load()-before)
	}
	bulk.Wait()
	if int(most) > 4*cap(queued)+tasks/10 {
		t.Errorf("%d turns of %d tasks passed between two of other work", most, tasks)
	}
}

func TestWorkRestsLongerAsRequestsWaitLonger(t *testing.T) {
	const ms = time.Millisecond
	waittest.Until(t, "the threads of other tests have ended", func() bool { return loweredThreads.Load() == 0 })
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for _, c := range []struct {
		processors      int
		wait, ran, want time.Duration
	}{
		{1, easyWait, ms, 0},
		{1, easyWait + 2*restWait, 4 * ms, 8 * ms},
		{1, time.Hour, ms, (mostParts - 1) * ms},
		{1, time.Hour, time.Hour, waitLasts},
		{mostParts / 2, time.Hour, ms, ms},
		{mostParts, time.Hour, ms, 0},
	} {
		runtime.GOMAXPROCS(c.processors)
		synctest.Test(t, func(t *testing.T) {
			defer waitEnds.Store(0)
			began := time.Now()
			NoteWait(c.wait, began)
			if GiveWay(c.ran); time.Since(began) != c.want {
				t.Errorf("%+v: rested for %v", c, time.Since(began))
			}
		})
	}
}

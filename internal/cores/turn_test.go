package cores

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// spent is a turn that is over.
func spent(rank Rank) *Turn { return &Turn{Rank: rank, ends: epoch} }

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

func TestATurnGrowsWithTheWaitForIt(t *testing.T) {
	for _, c := range []struct {
		rank         Rank
		waited, want time.Duration
	}{
		{Deferrable, 0, ranks[Deferrable].leastTurn}, {Upkeep, 0, ranks[Upkeep].leastTurn},
		{Deferrable, fairShare * time.Millisecond, time.Millisecond}, {Upkeep, time.Hour, longestTurn},
	} {
		if got := c.rank.turnAfter(c.waited); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestBulkWorkRestsOnlyWhileProcessorsAreShortAndRequestsQueue(t *testing.T) {
	defer NoteQueue(time.Time{})
	const never = time.Hour
	for _, c := range []struct{ waited, queued, endsAfter, want time.Duration }{
		{0, time.Second, never, 0}, // a processor was free
		{contendedWait, pressingWait, never, 0},
		{contendedWait, time.Second, 4*restStep - 1, 4 * restStep},
		{contendedWait, time.Second, never, ranks[Deferrable].longestRest},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			shortage.lastRest = time.Time{}
			NoteQueue(began.Add(-c.queued))
			defer time.AfterFunc(c.endsAfter, func() { NoteQueue(time.Time{}) }).Stop()
			if Upkeep.rest(c.waited); time.Since(began) != c.want {
				t.Errorf("%+v: rested for %v", c, time.Since(began))
			}
		})
	}
}

func TestUpkeepGetsItsShareOnceAShortageLasts(t *testing.T) {
	defer NoteQueue(time.Time{})
	synctest.Test(t, func(t *testing.T) {
		shortage.lastRest = time.Time{}
		for range 2 {
			began := time.Now()
			NoteQueue(began.Add(-time.Second))
			for time.Since(began) < onsetTime {
				if owed, _ := Upkeep.rest(contendedWait); owed != 0 {
					t.Fatalf("owed %v after %v", owed, time.Since(began))
				}
			}
			if owed, _ := Upkeep.rest(contendedWait); owed != contendedWait+ranks[Upkeep].longestRest {
				t.Errorf("owed %v after the onset", owed)
			}
			time.Sleep(2 * calmTime)
		}
	})
}

func TestCatchingUpStopsGivingWayOnceItHasLasted(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for _, c := range []struct {
		rank       Rank
		processors int
		lasted     time.Duration
		want       bool
	}{
		{CatchUp, 3, 2 * pursuitTime, true}, {CatchUp, 3, pursuitTime / 2, false},
		{CatchUp, 2, 2 * pursuitTime, false}, {Upkeep, 3, 2 * pursuitTime, false},
		{Applying, 3, 0, true}, {Applying, 2, 2 * pursuitTime, false},
	} {
		runtime.GOMAXPROCS(c.processors)
		synctest.Test(t, func(t *testing.T) {
			turn := Turn{Rank: c.rank}
			for began := time.Now(); time.Since(began) < c.lasted; time.Sleep(longestTurn) {
				turn.Stride()
			}
			if got := turn.pursues(time.Now()); got != c.want {
				t.Errorf("%+v: got %v", c, got)
			}
		})
	}
}

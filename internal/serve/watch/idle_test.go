package watch

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// roundTime is more than a round takes in these tests.
const roundTime = idleTime + time.Second

// compactAndWait compacts to a revision, and lets the round that follows end.
func (f *fixture) compactAndWait(revision int64) {
	f.Do(&pb.CompactionRequest{Revision: revision})
	time.Sleep(roundTime)
}

// progress takes the waiting notifications. It returns the revision of the last for each watcher, and their number.
func (c *client) progress() (told map[int64]int64, count int) {
	c.t.Helper()
	told = map[int64]int64{}
	for len(c.responses) > 0 {
		if r := <-c.responses; len(r.Events) == 0 && !r.Created && !r.Canceled {
			told[r.WatchId] = r.Header.Revision
			count++
		}
	}
	return told, count
}

func TestAnIdleWatcherAlwaysKnowsARevisionThatIsKept(t *testing.T) {
	const kept, compactions = 10, 50 // each follows ten writes
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 0)
		c := f.connectWithWindow(caller{}, 100)
		known := c.watch(key("quiet")).Header.Revision
		var marks []int64
		notifications := 0
		for i := range compactions {
			for range 10 {
				f.Do(put("other", "v"))
			}
			marks = append(marks, f.Revision())
			floor := marks[max(i-kept, 0)]
			if i > kept && known+1 < floor {
				t.Fatalf("compaction %d, to %d, overtakes a client that knows of %d", i, floor, known)
			}
			if i >= kept {
				f.compactAndWait(floor)
			}
			told, count := c.progress()
			known, notifications = max(known, told[0]), notifications+count
		}
		if notifications > 2*compactions/kept {
			t.Errorf("%d compactions took %d notifications", compactions, notifications)
		}
	})
}

func TestOnlyClientsThatTakeProgressSafelyAreToldAfterACompaction(t *testing.T) {
	asking := &pb.WatchCreateRequest{Key: []byte("quiet"), ProgressNotify: true}
	for name, test := range map[string]struct {
		who       caller
		create    *pb.WatchCreateRequest
		onlyAsked bool
		told      int
	}{
		"resumes":          {create: key("quiet"), told: 1},
		"does not resume":  {who: caller{simple: true}, create: key("quiet")},
		"has asked":        {who: caller{simple: true}, create: asking, onlyAsked: true, told: 1},
		"switched off":     {create: key("quiet"), onlyAsked: true},
		"has had an event": {create: key("last")},
		"starts later":     {create: &pb.WatchCreateRequest{Key: []byte("quiet"), StartRevision: 100}},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, 0)
			f.hub.await(func() { f.hub.opts.OnlyAskedProgress = test.onlyAsked })
			c := f.connectWithWindow(test.who, 10)
			c.watch(test.create)
			f.Do(put("other", "v"))
			f.compactAndWait(f.Do(put("last", "v")).Revision)
			if _, count := c.progress(); count != test.told {
				t.Errorf("%s: got %d notifications, want %d", name, count, test.told)
			}
		})
	}
}

func TestARoundReachesEveryWatcherOfALargeFleet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 0)
		watchers := map[*client]int{}
		for i := range 3 * idleStreams {
			count := 1
			if i == 0 {
				count = 2 * maxUnsent
			}
			c := f.connectWithWindow(caller{}, count)
			for w := range count {
				c.watch(key(fmt.Sprint("quiet", w)))
			}
			watchers[c] = count
		}
		head := f.Do(put("other", "v")).Revision
		f.compactAndWait(head)
		for c, want := range watchers {
			if told, count := c.progress(); len(told) != want || count != want || told[0] != head {
				t.Fatalf("%d of a stream's %d watchers got %d notifications, the first at %d", len(told), want, count, told[0])
			}
		}
	})
}

func TestAWatcherThatIsBehindIsToldOfNoRevisionThatItHasYetToHear(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 0)
		c := f.connect(nobody)
		c.watch(key("a"))
		first := f.Do(put("other", "v")).Revision
		var events []string
		for range 100 {
			revision := f.Do(put("a", strings.Repeat("v", chunkBytes))).Revision
			events = append(events, fmt.Sprint(revision, " PUT a=vvvvvvvv"))
		}
		f.compactAndWait(first)
		c.expect(events...)
	})
}

func TestAReplicaThatLagsTellsIdleWatchersOfItsPeersCompactions(t *testing.T) {
	inWorld(t, func(w *world) {
		c := w.connectWithWindow(caller{}, 10)
		c.watch(key("quiet"))
		w.transferring.Store(true)
		head := w.Do(put("other", "v")).Revision
		w.level(w.helpers[:]...)
		time.Sleep(time.Second) // in which it borrows that write
		w.Do(&pb.CompactionRequest{Revision: head})
		w.level(w.helpers[:]...)
		time.Sleep(roundTime)
		if told, _ := c.progress(); told[0] != head {
			w.t.Errorf("the watcher was told of %v, and its peers have compacted to %d", told, head)
		}
	})
}

func TestProgressGoesWithAnEventAndNeverAheadOfOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 0)
		var clients []*client
		for range crowdWatchers {
			c := f.connectWithWindow(caller{}, 10)
			c.watch(key("quiet"))
			c.watch(key("broadcast"))
			clients = append(clients, c)
		}
		own := clients[:crowdWatchers/2] // whose events go out before the crowd's
		for _, c := range own {
			c.watch(key("own"))
		}
		head := f.Do(put("other", "v")).Revision
		f.Do(&pb.CompactionRequest{Revision: head})
		time.Sleep(idleTime + idleStepGap/2)
		f.Do(txn(put("own", "v"), put("broadcast", "v")))
		synctest.Wait()
		for _, c := range clients {
			told, _ := c.progress()
			if told[0] != head || told[1] != head {
				t.Fatalf("with the events of revision %d, the watchers had been told of %v", head+1, told)
			}
		}
		time.Sleep(roundTime)
	})
}

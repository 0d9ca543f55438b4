package watch

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// crowdWithBacklog returns clients that are due a small part of a backlog which is larger than the shelf, and one that is due only its end.
func (w *world) crowdWithBacklog() (crowd []*client, events []string, quiet *client, last string) {
	for range 2 * leastFilling {
		crowd = append(crowd, w.connect(nobody))
		crowd[len(crowd)-1].watch(key("a"))
	}
	quiet = w.connect(nobody)
	quiet.watch(key("quiet"))
	w.haveBorrowed("b")
	for range 400 {
		w.Do(put("b", strings.Repeat("v", 96<<10)))
		events = append(events, fmt.Sprint(w.Do(put("a", strings.Repeat("v", 8<<10))).Revision, " PUT a=vvvvvvvv"))
	}
	last = fmt.Sprint(w.Do(put("quiet", "v")).Revision, " PUT quiet=v")
	w.level(w.helpers[:]...)
	return crowd, events, quiet, last
}

func TestBacklogIsFetchedOnceForACrowdThatIsSlowerThanThePeer(t *testing.T) {
	inWorld(t, func(w *world) {
		crowd, events, quiet, last := w.crowdWithBacklog()
		var reading sync.WaitGroup
		for _, c := range crowd {
			reading.Go(func() { c.readEvery(5*time.Millisecond, events) })
		}
		reading.Wait()
		quiet.expect(last)
		if fetched, written := testutil.ToFloat64(w.hub.metrics.borrowed), 2*len(events)+1; fetched != float64(written) {
			w.t.Errorf("%v events were fetched for a backlog of %d", fetched, written)
		}
	})
}

func TestCrowdThatStopsReadingHoldsABacklogUpOnce(t *testing.T) {
	inWorld(t, func(w *world) {
		_, _, quiet, last := w.crowdWithBacklog()
		began := time.Now()
		if quiet.expect(last); time.Since(began) >= lagCheckInterval+watchLag+2*pacerTimeout { // by synctest's clock
			w.t.Errorf("the other watcher waited for %v", time.Since(began))
		}
	})
}

func TestClientsThatStopReadingHoldUpNoReplayWhileAPeerLendsNewEvents(t *testing.T) {
	inWorld(t, func(w *world) {
		for range leastFilling {
			w.connect(nobody).watch(key("unread"))
		}
		w.connectWithWindow(caller{}, 1000).watch(key("busy"))
		write := func() {
			w.Do(put("busy", "v"))
			w.level(w.helpers[:]...)
			time.Sleep(2 * borrowPause)
		}
		old := w.Do(put("old", "v")).Revision
		write()
		time.Sleep(lagCheckInterval + watchLag)
		w.Do(put("unread", strings.Repeat("v", streamBytes/2)))
		write()
		late := w.connect(nobody)
		late.watch(&pb.WatchCreateRequest{Key: []byte("old"), StartRevision: old})
		for began := time.Now(); time.Since(began) < 3*pacerTimeout; { // by synctest's clock
			write()
		}
		if behind := w.hub.behind.Load(); behind > 0 {
			w.t.Errorf("%d watchers are still behind", behind)
		}
		late.expect(fmt.Sprint(old, " PUT old=v"))
	})
}

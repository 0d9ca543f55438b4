package watch

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func TestEventThatComesWhileACrowdIsServedLeavesAtOnceAndOnlyOnce(t *testing.T) {
	const streams, each = 20, sliceWatchers / 8
	f, sink := newFixture(t, 0), newCrowdSink()
	crowd := sink.join(f, streams, each, hotKey)
	c := f.connect(nobody)
	c.watch(&pb.WatchCreateRequest{Key: []byte("a"), ProgressNotify: true})
	c.out.wait()
	f.hub.await(func() {
		f.Do(put("hot", "2"))
		taken := f.hub.inbox.take()
		f.Do(put("a", "3"), put("hot", "4"))
		if f.hub.do(taken, 0); f.hub.head() != 2 || c.out.length() != 1 {
			t.Errorf("at revision %d the other watcher has %d responses", f.hub.head(), c.out.length())
		}
		f.hub.reportProgress()
		f.hub.reportProgress()
		c.reportProgress()
	})
	f.Do(put("a", "5"))
	c.expect("3 PUT a=3", "5 PUT a=5")
	if f.awaitSent(crowd); sink.responses.Load() != 2*streams*each {
		t.Errorf("the crowd was sent %d responses", sink.responses.Load())
	}
}

func TestCrowdThatStallsBetweenSlicesHearsEachEventOnce(t *testing.T) {
	const streams, each, writes = 20, sliceWatchers / 8, 8
	f, sink := newFixture(t, 0), newCrowdSink()
	crowd := sink.join(f, streams, each, hotKey)
	c := f.connect(nobody)
	c.watch(key("a"))
	var want []string
	sink.gate.Lock()
	for range writes {
		f.Do(put("hot", strings.Repeat("v", streamBytes/5)))
		want = append(want, fmt.Sprint(f.Do(put("a", strings.Repeat("v", streamBytes/3))).Revision, " PUT a=vvvvvvvv"))
	}
	f.settle()
	sink.gate.Unlock()
	c.expect(want...)
	if f.awaitSent(crowd); testutil.ToFloat64(f.hub.metrics.events) != writes*(streams*each+1) {
		t.Errorf("%v events were given out", testutil.ToFloat64(f.hub.metrics.events))
	}
}

func TestPreviewStopsAtAChangeOfRights(t *testing.T) {
	f := newFixture(t, 0)
	c := f.connect(withReader(f))
	defer c.out.end(errStopped)
	c.watch(key("a"))
	c.out.wait()
	f.hub.await(func() {
		allowed := f.Do(put("a", "1")).Revision
		f.Do(&pb.AuthRoleRevokePermissionRequest{Role: "reader", Key: []byte("a")})
		f.Do(put("a", "secret"))
		if new(preview).give(f.hub); c.watchers[0].cursor() != allowed+1 {
			t.Errorf("the watcher is at revision %d, and may have had %d", c.watchers[0].cursor(), allowed)
		}
	})
}

func TestPreviewedWatchersFollowTheModel(t *testing.T) {
	for seed := range uint64(6) {
		f := newFixture(t, time.Millisecond)
		m := newModel(f, f, seed)
		m.valueBytes = func() int { return m.rng.IntN(60 << 10) }
		for range 150 {
			m.step()
			m.step()
			f.hub.await(func() {
				for range m.rng.IntN(3) {
					m.write()
					new(preview).give(f.hub)
				}
				f.hub.reportProgress()
				f.hub.reportProgress()
			})
		}
		m.swap()
		m.passEveryStart()
		for _, c := range m.clients {
			c.readToTheEnd()
		}
	}
}

package watch

import (
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// overtakeRequest has the log bring a client the first events of a backlog, after a peer has been asked
// for all of it and before the answer comes. Each later excerpt takes so long. It returns the other events.
func (w *world) overtakeRequest(events int, delay time.Duration) (_ *client, rest []string) {
	c := w.connect(nobody)
	c.watch(&pb.WatchCreateRequest{Key: []byte("a"), PrevKv: true})
	backlog := w.writeBacklog("a")
	w.helpers[0].delay.Store(int64(10 * time.Millisecond))
	for asked := false; !asked; time.Sleep(time.Millisecond) {
		w.hub.await(func() { asked = len(w.hub.fetches) > 0 })
	}
	w.replay(w.local, events)
	c.expect(backlog[:events]...)
	w.helpers[0].delay.Store(int64(delay))
	return c, backlog[events:]
}

func (w *world) countBorrowed() int { return int(testutil.ToFloat64(w.hub.metrics.borrowed)) }

// leadAfter returns how many events a request brings, past those that the log overtook, for a client that rests.
// While another client is stuck, the shelf keeps the excerpts that were overtaken.
func leadAfter(t *testing.T, overtaken int, besideStuck bool) (lead int) {
	inWorld(t, func(w *world) {
		if besideStuck {
			w.connect(nobody).watch(key("stuck"))
			for range 3 {
				w.Do(put("stuck", strings.Repeat("v", streamBytes)))
				w.level(w.local)
			}
		}
		c, rest := w.overtakeRequest(overtaken, 0)
		time.Sleep(requestTurn / 2) // by synctest's clock
		lead = w.countBorrowed() - overtaken
		c.expect(rest...)
	})
	return lead
}

// Promises: watch-10.
func TestExcerptsThatTheLogOvertakesTakeNothingFromTheReadAhead(t *testing.T) {
	const eventsInExcerpt = 8 // of writeBacklog's, at most
	usual := leadAfter(t, 0, false)
	for name, lead := range map[string]int{
		"a few":                        leadAfter(t, excerptsAhead/2*eventsInExcerpt, false),
		"a few, beside a stuck client": leadAfter(t, excerptsAhead/2*eventsInExcerpt, true),
		"more than the read-ahead":     leadAfter(t, 2*excerptsAhead*eventsInExcerpt, false),
	} {
		if lead < usual-2*eventsInExcerpt || lead > usual+2*eventsInExcerpt {
			t.Errorf("%s: the request is %d events ahead of the client, and otherwise %d", name, lead, usual)
		}
	}
}

// Promises: watch-10.
func TestRequestThatTheLogHasLeftFarBehindEnds(t *testing.T) {
	const overtaken = 500
	inWorld(t, func(w *world) {
		c, rest := w.overtakeRequest(overtaken, requestTurn/10)
		c.expect(rest...)
		if wasted := w.countBorrowed() - len(rest); wasted > overtaken/2 {
			w.t.Errorf("%d events were fetched that the client had already", wasted)
		}
	})
}

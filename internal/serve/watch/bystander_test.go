package watch

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/wait/waittest"
)

// A crowdSink takes all that it is offered, once its gate is open, and counts the responses and the offers.
type crowdSink struct {
	partless
	gate              *sync.RWMutex
	responses, offers *atomic.Int64
}

func newCrowdSink() crowdSink {
	return crowdSink{gate: new(sync.RWMutex), responses: new(atomic.Int64), offers: new(atomic.Int64)}
}

func (s crowdSink) Offer(responses []Response) int {
	s.gate.RLock()
	defer s.gate.RUnlock()
	s.offers.Add(1)
	s.responses.Add(int64(len(responses)))
	return len(responses)
}
func (s crowdSink) Send(*pb.WatchResponse, [][]byte) error { s.responses.Add(1); return nil }
func (crowdSink) End(error)                                {}

// join opens streams at once, each with so many watchers, and returns when all have been answered.
func (s crowdSink) join(f *fixture, streams, each int, create func(number int) *pb.WatchCreateRequest) []*Stream {
	opened := make([]*Stream, streams)
	var joining sync.WaitGroup
	for i := range opened {
		opened[i] = f.hub.Open(s)
		joining.Go(func() {
			for j := range each {
				opened[i].Handle(f.t.Context(), &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create(i*each + j)}})
			}
		})
	}
	joining.Wait()
	f.awaitSent(opened)
	s.responses.Store(0)
	s.offers.Store(0)
	return opened
}

// awaitSent returns once no watcher is behind, and the streams have sent all that they have.
func (f *fixture) awaitSent(streams []*Stream) {
	for behind := 1; behind > 0; time.Sleep(time.Millisecond) {
		f.hub.await(func() { behind = f.hub.countBehind() })
	}
	for _, s := range streams {
		s.out.wait()
	}
}

func hotKey(int) *pb.WatchCreateRequest { return key("hot") }

// Promises: watch-9.
func TestWritesThatWaitForTheHubShareAResponseAndAWrite(t *testing.T) {
	const streams, each, writes = 20, 100, 50
	f, sink := newFixture(t, 0), newCrowdSink()
	crowd := sink.join(f, streams, each, hotKey)
	f.hub.await(func() {
		for range writes {
			f.Do(put("hot", "v"))
		}
	})
	f.awaitSent(crowd)
	if responses, offers := sink.responses.Load(), sink.offers.Load(); responses != streams*each || offers != streams {
		t.Errorf("%d watchers on %d streams were sent %d responses in %d offers", streams*each, streams, responses, offers)
	}
}

func TestHeldBatchesGoOutTogetherInTimeOrAheadOfARequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 0)
		c := f.connect(nobody)
		c.watch(key("a"))
		for _, asks := range []bool{false, true} {
			synctest.Wait()
			began := time.Now()
			f.hub.inbox.hold(longestPause)
			for range 2 {
				f.Do(put("a", "v"))
				synctest.Wait()
			}
			want := longestPause
			if asks {
				c.askProgress()
				want = 0
			}
			if got := c.next(); len(got.Events) != 2 || time.Since(began) != want {
				t.Errorf("%d events came after %v, want 2 after %v", len(got.Events), time.Since(began), want)
			}
		}
		c.expectProgress(5)
	})
}

// Promises: watch-9.
func TestCrowdThatIsBeingSentAnEventHoldsUpNoOtherWatcher(t *testing.T) {
	f, sink := newFixture(t, 0), newCrowdSink()
	crowd := sink.join(f, crowdWatchers, 1, hotKey)
	bystander := f.connect(nobody)
	bystander.watch(key("a"))
	sink.gate.Lock()
	f.Do(put("hot", "1"))
	f.settle()
	f.Do(put("a", "2"))
	bystander.expect("3 PUT a=2")
	sink.gate.Unlock()
	if f.awaitSent(crowd); sink.responses.Load() != crowdWatchers {
		t.Errorf("the crowd was sent %d responses", sink.responses.Load())
	}
}

func TestRequestsThatWaitForTheHubAreAnsweredTogether(t *testing.T) {
	f, sink := newFixture(t, 0), newCrowdSink()
	s := sink.join(f, 1, 1, hotKey)[0]
	f.hub.await(func() {
		for range 2 * bundledRequests {
			s.Handle(t.Context(), &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: key("a")}})
		}
		if waiting := len(f.hub.inbox.requests); waiting != 2 {
			t.Errorf("the requests take %d turns", waiting)
		}
	})
	if f.awaitSent([]*Stream{s}); sink.responses.Load() != 2*bundledRequests || sink.offers.Load() > 2 {
		t.Errorf("%d replies took %d offers", sink.responses.Load(), sink.offers.Load())
	}
}

func TestProgressFollowsAWriteThoughEarlierRequestsAreWaiting(t *testing.T) {
	f := newFixture(t, 0)
	c := f.connect(nobody)
	c.watch(key("a"))
	f.hub.await(func() {
		f.hub.inbox.post(func() { f.Do(put("b", "1")); c.askProgress() })
		c.request(key("c"))
	})
	c.next()
	c.expectProgress(2)
}

func TestLargeCohortsThatMeetHearEachEventOnce(t *testing.T) {
	const each = indexedAtOnce + 100
	f, sink := newFixture(t, 0), newCrowdSink()
	own := func(number int) *pb.WatchCreateRequest { return key(fmt.Sprint(number % 1000)) }
	streams := sink.join(f, 1, each, own)
	f.Do(put("other", "2"), put("7", "3"), put("7", "4"))
	f.awaitSent(streams)
	sink.responses.Store(0)
	late := f.hub.Open(sink)
	streams = append(streams, late)
	f.hub.await(func() {
		for i := range 2 * each {
			create := own(i % each)
			create.StartRevision = int64(3 + i/each)
			late.create(permit{}, create)
		}
		for f.hub.catchUp() {
		}
		if n := len(f.hub.current.indexes); n != 3 {
			t.Errorf("the three cohorts have %d indexes between them", n)
		}
		f.hub.remove(late.watchers[8])
		f.Do(put("8", "5"))
	})
	f.awaitSent(streams)
	waittest.Until(t, "the indexes to become one", func() (one bool) {
		f.hub.await(func() { one = len(f.hub.current.indexes) == 1 })
		return one
	})
	f.Do(put("8", "6"))
	f.awaitSent(streams)
	const ofOneKey = each/1000 + 1
	if got, want := testutil.ToFloat64(f.hub.metrics.events), (2+2+1)*ofOneKey+2*(3*ofOneKey-1); int(got) != want {
		t.Errorf("%v events were given out, want %d", got, want)
	}
}

// Promises: watch-9.
func TestEventsGoBetweenRequestsThatTakeLong(t *testing.T) {
	f := newFixture(t, 0)
	f.connect(nobody).watch(key("a"))
	var head int64
	f.hub.await(func() {
		f.hub.inbox.post(func() { f.Do(put("a", "1")); time.Sleep(2 * taskTurn) })
		f.hub.inbox.post(func() { head = f.hub.head() })
	})
	if f.settle(); head != 2 {
		t.Errorf("the second request was taken at revision %d, ahead of the event", head)
	}
}

// BenchmarkBystander reports a lone watcher's longest wait for an event while a million others hear a hot key, or reconnect.
func BenchmarkBystander(b *testing.B) {
	const streams, each = 2000, 500
	value := strings.Repeat("v", 500)
	watchBeside := func(b *testing.B, f *fixture, work func()) {
		bystander := f.connect(nobody)
		bystander.watch(key("lone"))
		var longest time.Duration
		for b.Loop() {
			var done atomic.Bool
			go func() { work(); done.Store(true) }()
			for ; !done.Load(); time.Sleep(5 * time.Millisecond) {
				began := time.Now()
				f.Do(put("lone", value))
				bystander.next()
				longest = max(longest, time.Since(began))
			}
		}
		b.ReportMetric(float64(longest.Milliseconds()), "longest-ms")
	}
	b.Run("hot key", func(b *testing.B) {
		f := newFixture(b, 0)
		crowd := newCrowdSink().join(f, streams, each, hotKey)
		watchBeside(b, f, func() {
			for range 50 {
				f.Do(put("hot", value))
				time.Sleep(2 * time.Millisecond)
			}
			f.awaitSent(crowd)
		})
	})
	b.Run("reconnecting", func(b *testing.B) {
		f, sink := newFixture(b, 0), newCrowdSink()
		var lost int64
		prefix := func(number int) *pb.WatchCreateRequest {
			return &pb.WatchCreateRequest{Key: fmt.Appendf(nil, "m/%07d/", number), RangeEnd: fmt.Appendf(nil, "m/%07d0", number), StartRevision: lost}
		}
		crowd := sink.join(f, streams, each, prefix)
		watchBeside(b, f, func() {
			var done atomic.Bool
			var writing sync.WaitGroup
			writing.Go(func() { // 6,000 writes a second
				for i, began := 0, time.Now(); !done.Load(); time.Sleep(time.Millisecond) {
					for ; i < int(time.Since(began).Seconds()*6000); i++ {
						f.Do(put(fmt.Sprintf("m/%07d/k", i*7919%(streams*each)), value))
					}
				}
			})
			lost = f.Revision()
			for _, s := range crowd {
				s.Close()
			}
			crowd = sink.join(f, streams, each, prefix)
			done.Store(true)
			writing.Wait()
		})
	})
}

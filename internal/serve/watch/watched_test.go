package watch

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/cores"
	"github.com/swapline/swapline/internal/state"
)

func keyFrom(name string, revision int64) *pb.WatchCreateRequest {
	return &pb.WatchCreateRequest{Key: []byte(name), StartRevision: revision}
}

// haveBorrowed has the puts of a key fetched, though no client is sent them.
func (f *fixture) haveBorrowed(name string) {
	noPut := []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_NOPUT}
	f.connect(nobody).watch(&pb.WatchCreateRequest{Key: []byte(name), Filters: noPut})
}

// Promises: watch-4.
func TestAWatcherThatComesDuringARequestMissesNoEventOfOtherKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 0)
		first, later := f.connect(nobody), f.connect(nobody)
		first.watch(key("a"))
		f.lagBehindLender()
		f.Do(put("a", "1"), put("b", "2"))
		f.stream(sync.OnceFunc(func() { later.watch(key("b")) }))
		f.Do(put("b", "3"))
		f.stream(func() {})
		first.expect("2 PUT a=1")
		later.expect("3 PUT b=2", "4 PUT b=3")
	})
}

// Promises: watch-4.
func TestANewWatcherTakesNoExcerptThatLacksItsKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 0)
		first, later := f.connect(nobody), f.connect(nobody)
		f.Do(put("a", "1"))
		first.watch(key("a"))
		f.lagBehindLender()
		f.hub.await(func() { f.hub.doubt(first.Stream) }) // the shelf keeps its excerpts while a watcher is behind
		f.Do(put("a", "2"), put("b", "3"))
		current := f.connect(nobody)
		current.watch(key("a"))
		ignoreRuling := func(asked request, _ func(ruling), take func(*excerpt) bool) error {
			return f.peer(func() {})(asked, func(ruling) {}, take)
		}
		if _, err := f.hub.borrow(ignoreRuling, refuseHuge, noReprieve, noReprieve); err != nil {
			t.Fatal(err)
		}
		current.expect("3 PUT a=2")
		later.watch(keyFrom("b", 3))
		f.Do(put("b", "4"))
		f.stream(func() {})
		later.expect("4 PUT b=3", "5 PUT b=4")
	})
}

// Promises: watch-10.
func TestAWatchFromNowSpoilsNoBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 0)
		first, later := f.connectWithWindow(caller{}, 100), f.connect(nobody)
		first.watch(key("a"))
		f.lagBehindLender()
		var want []string
		for range 2 * excerptsAhead {
			want = append(want, fmt.Sprint(f.Do(put("a", strings.Repeat("v", excerptBytes))).Revision, " PUT a=vvvvvvvv"))
		}
		f.shown.Store(f.Revision())
		requests := f.stream(sync.OnceFunc(func() { later.watch(key("b")) }))
		first.expect(want...)
		if len(requests) != 1 {
			t.Errorf("it took %d requests", len(requests))
		}
	})
}

// Promises: watch-10.
func TestAStreamOfNewWatchersHoldsUpNoOther(t *testing.T) {
	inWorld(t, func(w *world) {
		for _, peer := range append(w.helpers[:], w.leader) {
			peer.delay.Store(int64(20 * time.Millisecond))
		}
		c, churning := w.connect(nobody), w.connectWithWindow(caller{}, 10_000)
		c.watch(key("a"))
		var churn sync.WaitGroup
		var done atomic.Bool
		defer churn.Wait()
		defer done.Store(true)
		churn.Go(func() {
			for id := int64(1); !done.Load(); id++ {
				churning.request(&pb.WatchCreateRequest{Key: fmt.Append(nil, "lock/", id), WatchId: id})
				time.Sleep(10 * time.Millisecond)
				churning.cancel(id)
			}
		})
		for i := range 5 {
			began := time.Now()
			revision := w.Do(put("a", fmt.Sprint(i))).Revision
			w.level(w.helpers[:]...)
			c.expect(fmt.Sprint(revision, " PUT a=", i))
			if waited := time.Since(began); waited > time.Second { // by synctest's clock
				w.t.Errorf("an event took %v", waited)
			}
		}
	})
}

func TestTheKeysOfAWatcherThatHasEndedAreSoonLeftOut(t *testing.T) {
	inWorld(t, func(w *world) {
		c, wide := w.connect(nobody), w.connect(nobody)
		c.watch(key("a"))
		wide.watch(&pb.WatchCreateRequest{RangeEnd: []byte{0}})
		w.Do(put("b", "1"))
		w.level(w.helpers[:]...)
		wide.expect("2 PUT b=1")
		wide.cancel(0)
		wide.next()
		time.Sleep(2 * listLife)
		w.Do(put("b", "2"), put("a", "3"))
		w.level(w.helpers[:]...)
		c.expect("4 PUT a=3")
		if fetched := testutil.ToFloat64(w.hub.metrics.borrowed); fetched != 2 {
			w.t.Errorf("%v events were fetched for watchers that were due two", fetched)
		}
	})
}

func TestManyWatchedKeysAreAskedForByTheirPrefix(t *testing.T) {
	for name, held := range map[string]state.Prefixes{"whole": nil, "partial": state.NewPrefixes("racks/7/machines/")} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 0)
			f.hub.await(func() { f.hub.opts.Held = held.Spans() })
			c := f.connect(nobody)
			for i := range 1000 {
				c.watch(key(fmt.Sprintf("racks/7/machines/%03d/config", i)))
			}
			f.lagBehindLender()
			f.Do(put("racks/8/machines/500/config", "1"), put("racks/7/machines/500/config", "2"))
			keys := f.stream(func() {})[0].Want.Within
			c.expect("3 PUT racks/7/machines/500/config=2")
			if fetched := testutil.ToFloat64(f.hub.metrics.borrowed); fetched != 1 || requestBytes(keys) > listedKeyBytes {
				t.Errorf("%v events were fetched, with %d bytes of keys", fetched, requestBytes(keys))
			}
		})
	}
}

// Watchers have one key each and are short-lived, so most find that the requests before them have left their keys out.
//
// Promises: watch-4.
func TestNarrowWatchersOutliveTheirReplicasTroubles(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			inWorld(t, func(w *world) {
				m := newModel(w.fixture, w, seed)
				m.valueBytes = func() int { return 8 }
				s := &story{world: w, model: m, following: slices.Clone(w.helpers[:])}
				s.helpers[0].delay.Store(int64(30 * time.Millisecond))
				for range 300 {
					s.narrowStep()
					s.faultStep()
				}
				s.requireNobodyHangs()
			})
		})
	}
}

func (s *story) narrowStep() {
	m := s.model
	s.resume()
	c := m.clients[m.rng.IntN(len(m.clients))]
	switch n := m.rng.IntN(100); {
	case n < 40:
		m.write()
	case n < 50:
		if len(c.watchers) > 0 {
			c.cancel(int64(len(c.watchers) - 1))
		}
		c.start(keyFrom(m.key(), max(1, m.truth.Revision()-m.rng.Int64N(10))))
	case n < 75:
		c.askProgress()
		c.readSome(10)
	default:
		time.Sleep(time.Duration(m.rng.IntN(300)) * time.Millisecond)
	}
	s.level(s.following...)
}

// A voter lends to every read replica that waits for a file.
func TestACrowdOfBorrowersTakesTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lender, perSecond := newLender(newFixture(t, 0).Pin), loansPerCore*cores.Most()
		lender.Lender.turns.AllowN(time.Now(), lender.Lender.turns.Burst())
		const crowd, each = 10, 5
		ask := func(line Line) error {
			return streamed(line, request{Want: Want{From: 2}}, func(ruling) {}, func(*excerpt) bool { return true })
		}
		began := time.Now()
		var borrowers sync.WaitGroup
		for range crowd {
			borrowers.Go(func() {
				for range each {
					if err := overLine(lender, func() error { return nil }, ask); err != nil {
						t.Error(err)
					}
				}
			})
		}
		borrowers.Wait()
		if took, least := time.Since(began), (crowd*each-1)*time.Second/time.Duration(perSecond); took < least {
			t.Errorf("%d requests were answered in %v, by synctest's clock; want at least %v", crowd*each, took, least)
		}
	})
}

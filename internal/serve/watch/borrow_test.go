package watch

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/wait"
	"github.com/swapline/swapline/internal/wait/waittest"
)

// writeBacklog writes many times what a stream may queue, and returns the events that a watcher with previous values is due.
func (w *world) writeBacklog(name string) (events []string) {
	const writes, valueBytes = 600, 32 << 10
	for i := range writes {
		revision := w.Do(put(name, strings.Repeat("v", valueBytes))).Revision
		if events = append(events, fmt.Sprintf("%d PUT %s=vvvvvvvv", revision, name)); i > 0 {
			events[i] += " was vvvvvvvv"
		}
	}
	w.level(w.helpers[:]...)
	return events
}

// readEvery is expect for a client that takes a response in each period. It returns how long it waited for them, after the first.
func (c *client) readEvery(period time.Duration, want []string) (waited time.Duration) {
	for all := len(want); len(want) > 0; time.Sleep(period) {
		began := time.Now()
		response := c.next()
		if len(want) < all {
			waited += time.Since(began)
		}
		for _, event := range response.Events {
			if describe(event) != want[0] {
				c.t.Errorf("got event %q, want %q", describe(event), want[0])
			}
			want = want[1:]
		}
	}
	return waited
}

// Promises: watch-10.
func TestBacklogIsFetchedOnceForAClientThatIsSlowerThanThePeer(t *testing.T) {
	inWorld(t, func(w *world) {
		c := w.connect(nobody)
		c.watch(&pb.WatchCreateRequest{RangeEnd: []byte{0}, PrevKv: true})
		want := w.writeBacklog("a")
		if waited := c.readEvery(5*time.Millisecond, want); waited > 0 { // by synctest's clock, so only for a timer
			w.t.Errorf("the client was kept waiting for %v", waited)
		}
		if fetched := testutil.ToFloat64(w.hub.metrics.borrowed); fetched != float64(len(want)) {
			w.t.Errorf("%v events were fetched for a backlog of %d", fetched, len(want))
		}
	})
}

// A voter lends to every read replica that waits for a file, so it sends each needless event hundreds of times.
func TestOnlyWatchedKeysAreBorrowed(t *testing.T) {
	inWorld(t, func(w *world) {
		c := w.connect(nobody)
		c.watch(key("watched"))
		w.writeBacklog("other")
		revision := w.Do(put("watched", "1")).Revision
		w.level(w.helpers[:]...)
		c.expect(fmt.Sprint(revision, " PUT watched=1"))
		if fetched := testutil.ToFloat64(w.hub.metrics.borrowed); fetched > 1 {
			w.t.Errorf("%v events were fetched for a watcher that is due one", fetched)
		}
	})
}

// Promises: watch-10.
func TestSlowClientsBacklogHoldsUpNoOtherWatcher(t *testing.T) {
	inWorld(t, func(w *world) {
		slow, current, parked := w.connect(nobody), w.connect(nobody), w.connect(nobody)
		slow.watch(&pb.WatchCreateRequest{Key: []byte("a"), PrevKv: true})
		current.watch(key("b"))
		backlog := w.writeBacklog("a")
		done := make(chan struct{})
		go func() { defer close(done); slow.readEvery(150*time.Millisecond, backlog) }()
		time.Sleep(time.Second)
		began := time.Now()
		revision := w.Do(put("b", "1")).Revision
		w.level(w.helpers[:]...)
		current.expect(fmt.Sprint(revision, " PUT b=1"))
		parked.watch(&pb.WatchCreateRequest{Key: []byte("b"), StartRevision: revision - 300})
		parked.expect(fmt.Sprint(revision, " PUT b=1"))
		if waited := time.Since(began); waited > 2*requestTurn { // by synctest's clock
			w.t.Errorf("the others waited for %v", waited)
		}
		<-done
	})
}

func TestBorrowedEventsAreThoseOfTheFileAndAreGivenBack(t *testing.T) {
	f := newFixture(t, 0)
	var requests []*pb.WatchCreateRequest
	var borrowers []*client
	for form := range 16 {
		r := &pb.WatchCreateRequest{Key: []byte{"ad"[form&1]}, RangeEnd: []byte("s/101"), StartRevision: 2, PrevKv: form&2 != 0, Fragment: form&4 != 0}
		if form&8 != 0 {
			r.Filters = append(r.Filters, pb.WatchCreateRequest_NODELETE)
		}
		requests, borrowers = append(requests, r), append(borrowers, f.connect(nobody))
		borrowers[form].watch(r)
	}
	f.lag()
	f.fillLarge()
	f.Do(put("d", "last"))
	if err := f.borrow(); err != nil {
		t.Fatal(err)
	}
	var got [][]*mvccpb.Event
	for _, c := range borrowers {
		got = append(got, c.through("d"))
	}
	f.swap()
	for i, r := range requests {
		c := f.connect(nobody)
		c.watch(r)
		sameEvents(t, got[i], c.through("d"))
	}
	waittest.Until(t, "the memory to be given back", func() bool { f.settle(); return f.hub.opts.Memory.Used() == 0 })
}

func FuzzParseExcerpt(f *testing.F) {
	kv := &mvccpb.KeyValue{Key: []byte("k"), ModRevision: 2, Value: []byte("v")}
	events, _ := proto.Marshal(&pb.WatchResponse{Events: []*mvccpb.Event{{Kv: kv, PrevKv: kv}, {Type: mvccpb.Event_DELETE, Kv: kv}}})
	summary, _ := proto.Marshal(newResponse(noWatchID, 2))
	for cut := range events {
		f.Add(append(events[:cut+1:cut+1], summary...))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		x, err := parseExcerpt(frame, Want{From: 2, PrevKV: true})
		var whole pb.WatchResponse
		if err == nil && proto.Unmarshal(frame, &whole) == nil && len(x.events) != len(whole.Events) {
			t.Errorf("%d events were found of %d", len(x.events), len(whole.Events))
		}
	})
}

func TestLargeExcerptIsGivenBackThoughItsLastHolderOutlivesEveryStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 0)
		c := f.connect(nobody)
		c.watch(key("a"))
		f.lag()
		f.Do(put("a", strings.Repeat("v", largeExcerpt)))
		if err := f.borrow(); err != nil {
			t.Fatal(err)
		}
		synctest.Wait()
		c.Close()
		synctest.Wait() // the hub hears of the close before the blocked send does
		c.End(errStopped)
		time.Sleep(2 * shelfLife)
		if used := f.hub.opts.Memory.Used(); used != 0 {
			t.Errorf("%d bytes are still charged", used)
		}
	})
}

func TestSlowClientsBacklogHoldsUpNoCheckOfRights(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 0)
		doubted, slow := f.connect(withReader(f)), f.connect(state.Credential{CommonName: "root"})
		doubted.watch(key("b"))
		slow.watch(key("a"))
		f.lagBehindLender()
		f.Do(&pb.AuthRoleRevokePermissionRequest{Role: "reader", Key: []byte("a")})
		var backlog []string
		for range 600 {
			backlog = append(backlog, fmt.Sprint(f.Do(put("a", strings.Repeat("v", 32<<10))).Revision, " PUT a=vvvvvvvv"))
		}
		revision := f.Do(put("b", "1")).Revision
		var others sync.WaitGroup
		defer others.Wait()
		reading, done := context.WithCancel(t.Context())
		others.Go(func() { defer done(); slow.readEvery(100*time.Millisecond, backlog) })
		others.Go(func() {
			for f.stream(func() {}); wait.Sleep(reading, borrowPause); {
				f.stream(func() {})
			}
		})
		began := time.Now()
		doubted.expect(fmt.Sprint(revision, " PUT b=1"))
		if waited := time.Since(began); waited > 2*requestTurn { // by synctest's clock
			t.Errorf("the doubted stream waited for %v", waited)
		}
	})
}

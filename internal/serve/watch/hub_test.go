package watch

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/state"
)

var nobody state.Credential

func key(name string) *pb.WatchCreateRequest { return &pb.WatchCreateRequest{Key: []byte(name)} }

func TestCreateAssignsAndRefusesIDs(t *testing.T) {
	c := newFixture(t, 0).connect(nobody)
	for _, step := range []struct {
		request *pb.WatchCreateRequest
		id      int64
		refusal error
	}{
		{key("a"), 0, nil},
		{&pb.WatchCreateRequest{WatchId: 1}, 1, nil},
		{key("a"), 2, nil},
		{&pb.WatchCreateRequest{WatchId: 2}, -1, errDuplicateID},
		{&pb.WatchCreateRequest{Key: []byte("b"), RangeEnd: []byte("b")}, -1, errEmptyRange},
		{&pb.WatchCreateRequest{StartRevision: -1}, -1, rpctypes.ErrCompacted},
	} {
		got := c.watch(step.request)
		if got.WatchId != step.id || got.Canceled != (step.refusal != nil) || got.Canceled && got.CancelReason != step.refusal.Error() {
			t.Errorf("create %v: got %v, want ID %d and refusal %v", step.request, got, step.id, step.refusal)
		}
	}
}

func TestCancelledWatcherHearsNoMore(t *testing.T) {
	f := newFixture(t, 0)
	c := f.connect(nobody)
	cancelled := c.watch(key("a")).WatchId
	c.watch(key("b"))
	c.cancel(cancelled)
	if got := c.next(); !got.Canceled || got.WatchId != cancelled {
		t.Fatalf("got %v, want a cancellation", got)
	}
	f.Do(put("a", "1"), put("b", "2"))
	c.expect("3 PUT b=2")
}

func TestWatchFromNowSkipsAWriteThatAPeerAnswered(t *testing.T) {
	f := newFixture(t, 0)
	f.lag()
	f.shown.Store(f.Do(put("a", "before")).Revision)
	c := f.connect(nobody)
	c.watch(key("a"))
	f.Do(put("a", "after"))
	f.swap()
	c.expect("3 PUT a=after")
}

func TestDeleteAtTheCompactionFloorIsDelivered(t *testing.T) {
	f := newFixture(t, 0)
	floor := f.Do(put("a", "1"), &pb.DeleteRangeRequest{Key: []byte("a")}).Revision
	f.Do(&pb.CompactionRequest{Revision: floor})
	if err := f.AwaitSwept(t.Context(), floor); err != nil {
		t.Fatal(err)
	}
	c := f.connect(nobody)
	c.watch(&pb.WatchCreateRequest{Key: []byte("a"), StartRevision: floor})
	c.expect("3 DELETE a=")
	c.watch(&pb.WatchCreateRequest{Key: []byte("a"), StartRevision: floor - 1})
	if got := c.next(); !got.Canceled || got.CompactRevision != floor {
		t.Fatalf("got %v, want compacted at %d", got, floor)
	}
}

func TestSwapKeepsAFutureWatcherAndCancelsOneInTheGap(t *testing.T) {
	f := newFixture(t, 0)
	current, future := f.connect(nobody), f.connect(nobody)
	current.watch(key("a"))
	future.watch(&pb.WatchCreateRequest{Key: []byte("a"), StartRevision: 5})
	f.lag()
	f.Do(put("a", "1"), put("a", "2"), &pb.CompactionRequest{Revision: 3})
	f.swap()
	if got := current.next(); got.CompactRevision != 3 {
		t.Fatalf("got %v, want compacted at 3", got)
	}
	f.Do(put("a", "3"), put("a", "4"))
	future.expect("5 PUT a=4")
}

func TestWatchersShareThePassesAfterASwap(t *testing.T) {
	const watchers = 2000
	f := newFixture(t, 0)
	clients, puts := make([]*client, watchers), make([]proto.Message, watchers)
	for i := range clients {
		clients[i], puts[i] = f.connect(nobody), put(fmt.Sprint(i), "v")
		clients[i].watch(key(fmt.Sprint(i)))
	}
	f.lag()
	f.Do(puts...)
	f.swap()
	for i, c := range clients {
		c.expect(fmt.Sprintf("%d PUT %d=v", i+2, i))
	}
	f.settle()
	if passes := testutil.ToFloat64(f.hub.metrics.passes); passes != 1 {
		t.Errorf("%v passes over history, want 1", passes)
	}
}

func TestLargeTransactionsEndAPassButAreNotSplit(t *testing.T) {
	const revisions, width = 200, 100
	f := newFixture(t, 0)
	puts := make([]*pb.PutRequest, width)
	for i := range puts {
		puts[i] = put(fmt.Sprintf("%03d", i), "v")
	}
	for range revisions {
		f.Do(txn(puts...))
	}
	c := f.connect(nobody)
	c.watch(&pb.WatchCreateRequest{Key: []byte("090"), RangeEnd: []byte("094"), StartRevision: 1})
	responses := 0
	for seen := 0; seen < 4*revisions; responses++ {
		events := c.next().Events
		if first := events[0].Kv.ModRevision; len(events)%4 != 0 || first != int64(seen/4+2) {
			t.Fatalf("after %d events came %d more, from revision %d", seen, len(events), first)
		}
		seen += len(events)
	}
	if want := revisions*width/leastPassEvents + 1; responses != want {
		t.Errorf("the replay took %d passes, want %d", responses, want)
	}
}

// A pass that went on would copy events for nobody until it reached the second watcher.
func TestPassEndsWhenItsWatchersAreFullThoughOthersLieAhead(t *testing.T) {
	f := newFixture(t, 0)
	for range 4 {
		f.Do(put("a", strings.Repeat("v", streamBytes)))
	}
	f.connect(nobody).watch(key("quiet")) // so that the hub has a head
	f.hub.await(func() {
		full, ahead := f.connect(nobody), f.connect(nobody)
		full.create(permit{credential: nobody}, &pb.WatchCreateRequest{Key: []byte("a"), StartRevision: 2})
		ahead.create(permit{credential: nobody}, &pb.WatchCreateRequest{Key: []byte("b"), StartRevision: 5})
		if f.hub.catchUp(); !ahead.watchers[0].behind() {
			t.Error("the pass read on through revisions that no watcher could take")
		}
	})
}

func TestNewcomersDoNotKeepAReplayWaitingForEver(t *testing.T) {
	f := newFixture(t, 0)
	puts := make([]*pb.PutRequest, 128)
	for i := range puts {
		puts[i] = put(fmt.Sprint(i), "v")
	}
	for range 2 * leastPassEvents / len(puts) {
		f.Do(txn(puts...))
	}
	c := f.connect(nobody)
	c.watch(key("quiet"))
	f.hub.await(func() {
		for passes := 0; passes == 0 || c.watchers[1].behind(); passes++ {
			if passes > 4*passesPerRound {
				t.Error("the first replay got no further")
				return
			}
			c.create(permit{credential: nobody}, &pb.WatchCreateRequest{Key: []byte("quiet"), StartRevision: 1})
			f.hub.catchUp()
			if newcomer := c.watchers[int64(passes+1)]; passes > 0 {
				f.hub.remove(newcomer)
			}
		}
	})
}

// The story is etcd's issue 17529: a full stream lost its "compacted" notices.
func TestStreamThatStopsReadingStaysBoundedAndSkipsNothing(t *testing.T) {
	const watchers, writes, valueBytes = 800, 200, 4 << 10
	f := newFixture(t, 0)
	c := f.connect(nobody)
	for range watchers {
		c.watch(&pb.WatchCreateRequest{Key: []byte("a"), PrevKv: true})
	}
	for range writes {
		f.Do(put("a", strings.Repeat("v", valueBytes)))
	}
	f.settle()
	if queued := f.hub.ledger.bytes.Load(); queued > streamBytes+3*valueBytes+watchers*(messageBytes+runBytes) {
		t.Errorf("%d bytes are queued, want at most one revision over %d", queued, streamBytes)
	}
	f.Do(&pb.CompactionRequest{Revision: writes})
	delivered := map[int64]int64{}
	for cancelled := 0; cancelled < watchers; {
		response := c.next()
		for _, event := range response.Events {
			if delivered[response.WatchId]++; event.Kv.ModRevision != delivered[response.WatchId]+1 {
				t.Fatalf("watcher %d skipped to revision %d", response.WatchId, event.Kv.ModRevision)
			}
		}
		if response.CompactRevision == writes {
			cancelled++
		}
	}
}

func TestHubThatFallsBehindTheApplierReadsTheFile(t *testing.T) {
	f := newFixture(t, 0)
	c := f.connect(nobody)
	c.watch(key("a"))
	stuck := make(chan struct{})
	f.hub.inbox.post(func() { <-stuck })
	var want []string
	for i := range 2*maxBatches + 10 {
		f.Do(put("a", "v"))
		want = append(want, fmt.Sprintf("%d PUT a=v", i+2))
	}
	close(stuck)
	c.expect(want...)
}

func TestOnlyWatchersThatAskGetFragments(t *testing.T) {
	f := newFixture(t, 0)
	whole, pieces := f.connect(nobody), f.connect(nobody)
	whole.watch(&pb.WatchCreateRequest{RangeEnd: []byte{0}})
	pieces.watch(&pb.WatchCreateRequest{RangeEnd: []byte{0}, Fragment: true})
	value := strings.Repeat("v", 900<<10)
	f.Do(txn(put("a", value), put("b", value), put("c", value)))
	if got := whole.next(); got.Fragment || len(got.Events) != 3 {
		t.Errorf("got %d events and fragment=%t, want the whole revision", len(got.Events), got.Fragment)
	}
	if first, last := pieces.next(), pieces.next(); !first.Fragment || len(first.Events) != 2 || last.Fragment || len(last.Events) != 1 {
		t.Errorf("got fragments of %d and %d events, want 2 and then a last of 1", len(first.Events), len(last.Events))
	}
}

func TestPeriodicProgressWaitsForTheStartRevision(t *testing.T) {
	f := newFixture(t, time.Millisecond)
	c := f.connect(nobody)
	c.watch(key("silent"))
	c.watch(&pb.WatchCreateRequest{Key: []byte("a"), StartRevision: 3, ProgressNotify: true})
	for range 2 {
		time.Sleep(10 * time.Millisecond)
		f.Do(put("b", "v"))
	}
	if got := c.next(); got.WatchId != 1 || got.Header.Revision != 3 || len(got.Events) > 0 {
		t.Errorf("got %v, want progress of watcher 1 at revision 3", got)
	}
}

func TestMovedStreamIsToldWhereToResume(t *testing.T) {
	f := newFixture(t, 0)
	reading, stuck := f.connect(nobody), f.connect(nobody)
	reading.watch(key("quiet"))
	stuck.request(key("quiet"))
	f.Do(put("a", "1"), put("a", "2"), &pb.CompactionRequest{Revision: 3})
	f.hub.MoveAll(rpctypes.ErrGRPCStopped)
	if got := reading.next(); got.Header.Revision != 3 || got.Canceled {
		t.Errorf("got %v, want progress at 3", got)
	}
	if <-stuck.ended; !errors.Is(reading.awaitEnd(), ErrResume) || !errors.Is(stuck.reason, ErrResume) {
		t.Errorf("the streams ended with %v and %v", reading.reason, stuck.reason)
	}
}

func TestStreamsAreRefusedUntilTheReplicaIsReady(t *testing.T) {
	f := newFixture(t, 0)
	f.notReady.Store(true)
	c := f.connect(nobody)
	c.request(key("a"))
	if err := c.awaitEnd(); !errors.Is(err, ErrResume) {
		t.Errorf("the stream ended with %v", err)
	}
}

// withReader turns auth on, and returns a user that may read keys a and b.
func withReader(f *fixture) state.Credential {
	noPassword := &authpb.UserAddOptions{NoPassword: true}
	grant := func(key string) proto.Message {
		return &pb.AuthRoleGrantPermissionRequest{Name: "reader", Perm: &authpb.Permission{Key: []byte(key)}}
	}
	f.Do(&pb.AuthUserAddRequest{Name: "root", Options: noPassword}, &pb.AuthRoleAddRequest{Name: "root"},
		&pb.AuthUserGrantRoleRequest{User: "root", Role: "root"},
		&pb.AuthUserAddRequest{Name: "machine", Options: noPassword}, &pb.AuthRoleAddRequest{Name: "reader"},
		&pb.AuthUserGrantRoleRequest{User: "machine", Role: "reader"}, grant("a"), grant("b"), &pb.AuthEnableRequest{})
	return state.Credential{CommonName: "machine"}
}

func TestBorrowingCarriesWatchersPastACompactionThatTheFileMisses(t *testing.T) {
	f := newFixture(t, 0)
	old, late := f.connect(nobody), f.connect(nobody)
	old.watch(key("a"))
	f.Do(put("a", "1"))
	f.lag()
	f.Do(put("a", "2"))
	borrow := func() {
		f.settle()
		if err := f.borrow(); err != nil {
			t.Fatal(err)
		}
	}
	borrow()
	old.expect("2 PUT a=1", "3 PUT a=2")
	late.watch(&pb.WatchCreateRequest{Key: []byte("a"), StartRevision: 2, PrevKv: true})
	late.expect("2 PUT a=1") // from the file; it is then parked
	borrow()
	late.expect("3 PUT a=2 was 1")
	f.Do(put("b", "3"))
	borrow()
	f.Do(put("a", "4"), &pb.CompactionRequest{Revision: 5})
	f.swap()
	old.expect("5 PUT a=4")
	late.expect("5 PUT a=4")
}

func TestWatcherCreatedDuringAFetchStillGetsPreviousValues(t *testing.T) {
	f := newFixture(t, 0)
	f.Do(put("a", "1"))
	f.connect(nobody).watch(key("b"))
	f.lag()
	f.Do(put("a", "2"))
	c := f.connect(nobody)
	_, err := f.hub.borrow(f.peer(func() {
		c.watch(&pb.WatchCreateRequest{Key: []byte("a"), PrevKv: true})
	}), refuseHuge, noReprieve, noReprieve)
	if err := errors.Join(err, f.borrow()); err != nil {
		t.Fatal(err)
	}
	c.expect("3 PUT a=2 was 1")
}

func TestWatcherCreatedDuringAFetchOfLaterRevisionsSkipsNothing(t *testing.T) {
	f := newFixture(t, 0)
	future, c := f.connect(nobody), f.connect(nobody)
	future.watch(&pb.WatchCreateRequest{Key: []byte("a"), StartRevision: 3})
	f.lag()
	f.Do(put("a", "1"), put("a", "2"))
	create := sync.OnceFunc(func() { c.watch(key("a")) })
	_, err := f.hub.borrow(f.peer(create), refuseHuge, noReprieve, noReprieve)
	if err != nil {
		t.Fatal(err)
	}
	c.expect("2 PUT a=1", "3 PUT a=2")
}

func TestParkedWatcherReadsASwappedFileThatNoWriteFollows(t *testing.T) {
	f := newFixture(t, 0)
	f.lag()
	f.Do(put("a", "1"))
	if err := f.borrow(); err != nil {
		t.Fatal(err)
	}
	c := f.connect(nobody)
	c.watch(&pb.WatchCreateRequest{Key: []byte("a"), StartRevision: 2})
	f.settle()
	f.swap()
	c.expect("2 PUT a=1")
}

func TestEnablingAuthEndsAnonymousStreams(t *testing.T) {
	f := newFixture(t, 0)
	c := f.connect(nobody)
	c.watch(key("a"))
	withReader(f)
	f.Do(put("a", "secret"))
	c.expectProgress(1)
	if err := c.awaitEnd(); !errors.Is(err, ErrResume) {
		t.Errorf("the stream ended with %v", err)
	}
}

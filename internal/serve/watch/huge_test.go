package watch

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/lab/knownbug"
	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/wait/waittest"
)

// Promises: watch-11.
func TestWatchersThatReplayAHugeRevisionDoNotEachHoldACopy(t *testing.T) {
	if err := replayHugeRevision(newFixture(t, 0), func() error { return nil }); err != nil {
		t.Error(err)
	}
}

// Promises: watch-11.
func TestWatchersThatBorrowALargeRevisionDoNotEachHoldACopy(t *testing.T) {
	f := newFixture(t, 0)
	f.lag()
	if err := replayHugeRevision(f, f.borrow); err != nil {
		t.Error(err)
	}
}

// replayHugeRevision starts watchers one after another, and fails if they hold too much once each has had a fragment.
func replayHugeRevision(f *fixture, supply func() error) error {
	const values, valueBytes, watchers = 8, 1 << 20, 8
	t := f.t
	for i := range values {
		f.Do(put(fmt.Sprint("a", i), strings.Repeat("v", valueBytes)))
	}
	f.Do(&pb.DeleteRangeRequest{Key: []byte("a"), RangeEnd: []byte("b")})
	for range watchers {
		c := f.connect(nobody)
		c.watch(&pb.WatchCreateRequest{Key: []byte("a"), RangeEnd: []byte("b"), StartRevision: f.Revision(), PrevKv: true, Fragment: true})
		if err := supply(); err != nil {
			t.Fatal(err)
		}
		if first := c.next(); !first.Fragment || len(first.Events) == 0 {
			t.Fatalf("the first response has %d events, and Fragment is %v", len(first.Events), first.Fragment)
		}
	}
	// What all streams share, one copy of the revision, and a fragment in flight for each.
	const limit = sharedBytes + values*valueBytes + watchers*fragmentBytes
	if held := f.hub.opts.Memory.Used(); held > limit {
		return fmt.Errorf("%d watchers hold %d MiB for a revision of %d MiB", watchers, held>>20, values*valueBytes>>20)
	}
	return nil
}

// fillLarge writes a revision of over 1 MB, and then one that changes it: many small deletions,
// and large puts and deletions out of key order. It returns the second.
func (f *fixture) fillLarge() (revision int64) {
	large := func(letter string) (puts []*pb.PutRequest) {
		for i := range 30 {
			puts = append(puts, put(fmt.Sprintf("%c/%d", 'a'+i%3, i), strings.Repeat(letter, 40_000+i)))
		}
		return puts
	}
	var small []*pb.PutRequest
	for i := range passEvents + 100 {
		small = append(small, put(fmt.Sprint("s/", i), "small"))
	}
	for some := range slices.Chunk(small, 100) {
		f.Do(txn(some...))
	}
	f.Do(txn(large("v")...))
	change := txn(large("w")[:20]...)
	for i, doomed := range []*pb.DeleteRangeRequest{{Key: []byte("s/"), RangeEnd: []byte("s0")}, {Key: []byte("a/27")}, {Key: []byte("c/29")}} {
		change.Success = slices.Insert(change.Success, 7*(i+1), &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: doomed}})
	}
	f.Do(change)
	return f.Revision()
}

// useUpRoom has every large revision go into tails.
func (f *fixture) useUpRoom() { f.hub.ledger.bytes.Add(crowdBytes) }

// through returns the events up to the put of a key, and checks that only fragments split a revision.
func (c *client) through(key string) (events []*mvccpb.Event) {
	c.t.Helper()
	for split := false; len(events) == 0 || string(events[len(events)-1].Kv.Key) != key; {
		response := c.next()
		if n := len(events); n > 0 && !split && events[n-1].Kv.ModRevision == response.Events[0].Kv.ModRevision {
			c.t.Fatal("a revision is split")
		}
		if split = response.Fragment; split && response.Header.Revision >= response.Events[len(response.Events)-1].Kv.ModRevision {
			c.t.Fatal("a fragment's header runs ahead")
		}
		events = append(events, response.Events...)
	}
	return events
}

func sameEvents(t *testing.T, got, want []*mvccpb.Event) {
	t.Helper()
	if !slices.EqualFunc(got, want, func(a, b *mvccpb.Event) bool { return proto.Equal(a, b) }) {
		t.Errorf("got %d events, which are not the %d of a watcher that had room", len(got), len(want))
	}
}

// Promises: watch-11.
func TestTailsGiveTheSameEvents(t *testing.T) {
	var requests []*pb.WatchCreateRequest
	for form := range 16 {
		r := &pb.WatchCreateRequest{Key: []byte{"ab"[form&1]}, RangeEnd: []byte("s/101"), StartRevision: 2, PrevKv: form&2 != 0, Fragment: form&4 != 0}
		if form&8 != 0 {
			r.Filters = append(r.Filters, pb.WatchCreateRequest_NODELETE)
		}
		requests = append(requests, r)
	}
	for _, current := range []bool{false, true} {
		f := newFixture(t, 0)
		connect := func() (clients []*client) {
			for _, r := range requests {
				c := f.connectAs(caller{simple: true})
				c.watch(r)
				clients = append(clients, c)
			}
			return clients
		}
		var short []*client
		if current {
			f.useUpRoom()
			short = connect()
		}
		got := make([][]*mvccpb.Event, len(requests))
		var reading sync.WaitGroup
		for i, c := range short {
			reading.Go(func() { got[i] = c.through("d") })
		}
		f.fillLarge()
		f.Do(put("d", "last"))
		if !current {
			f.useUpRoom()
			for i, c := range connect() {
				got[i] = c.through("d")
			}
		}
		reading.Wait()
		var tails uint64
		if f.hub.await(func() { tails = f.hub.tails.lastID }); tails < uint64(len(requests)) {
			t.Fatalf("there were only %d tails", tails)
		}
		f.hub.ledger.bytes.Add(-crowdBytes)
		for i, r := range requests {
			c := f.connectAs(caller{simple: true})
			c.watch(r)
			sameEvents(t, got[i], c.through("d"))
		}
		waittest.Until(t, "the memory to be given back", func() bool { return f.hub.opts.Memory.Used() == 0 })
	}
}

// Promises: watch-8.
func TestWatchersThatGetALargeRevisionTogetherShareOneCopy(t *testing.T) {
	if err := shareLargeRevision(newFixture(t, 0), sharedBytes); err != nil {
		t.Error(err)
	}
}

func TestWatchersThatGetAHugeRevisionTogetherShareOneCopy(t *testing.T) {
	knownbug.Fails(t, shareLargeRevision(newFixture(t, 0), crowdBytes))
}

// shareLargeRevision stands for a revision whose first so many bytes are in memory, and fails if any watcher reads the rest for itself.
func shareLargeRevision(f *fixture, held int64) error {
	const values, watchers = 3, 4
	for i := range values {
		f.Do(put(fmt.Sprint("a", i), strings.Repeat("v", 1<<20)))
	}
	var clients []*client
	for range watchers {
		c := f.connect(nobody)
		c.watch(&pb.WatchCreateRequest{Key: []byte("a"), RangeEnd: []byte("b"), PrevKv: true})
		clients = append(clients, c)
	}
	f.settle()
	f.hub.ledger.bytes.Add(held)
	f.Do(&pb.DeleteRangeRequest{Key: []byte("a"), RangeEnd: []byte("b")})
	for _, c := range clients {
		if got := len(c.next().Events); got != values {
			f.t.Fatalf("a watcher got %d events", got)
		}
	}
	var tails uint64
	if f.hub.await(func() { tails = f.hub.tails.lastID }); tails > 0 {
		return fmt.Errorf("%d of %d watchers each read and encoded the revision", tails, watchers)
	}
	return nil
}

// heldUpTail returns a client whose tail has been measured and not begun, and the events that it is due.
func heldUpTail(t *testing.T) (f *fixture, c *client, want []*mvccpb.Event) {
	f = newFixture(t, 0)
	request := &pb.WatchCreateRequest{Key: []byte("a"), RangeEnd: []byte{0}, StartRevision: f.fillLarge(), PrevKv: true}
	c = f.connect(nobody)
	c.watch(request)
	want = c.next().Events
	f.useUpRoom()
	c = f.connect(nobody)
	c.request(request) // the reply holds up the events
	waittest.Until(t, "the tail to be queued", func() bool { return c.out.bytes.Load() >= streamBytes })
	f.settle()
	return f, c, want
}

func (f *fixture) compactAll() {
	f.Do(put("0", "later"))
	f.Do(&pb.CompactionRequest{Revision: f.Revision()})
}

// Promises: watch-11.
func TestATailOutlastsACompaction(t *testing.T) {
	f, c, want := heldUpTail(t)
	f.compactAll()
	c.next()
	sameEvents(t, c.next().Events, want)
}

func TestATailThatLostItsPinGoesOnFromTheFile(t *testing.T) {
	f, c, want := heldUpTail(t)
	f.hub.tails.pins.Close()
	c.next()
	sameEvents(t, c.next().Events, want)
}

func TestATailThatLostItsPinAndItsPreviousValuesEndsItsStream(t *testing.T) {
	f, c, _ := heldUpTail(t)
	f.hub.tails.pins.Close()
	f.Do(&pb.CompactionRequest{Revision: f.Revision()})
	c.next()
	if err := c.awaitEnd(); !errors.Is(err, errUnreadable) {
		t.Error(err)
	}
}

func TestATailMovesWhileThePoolStaysFull(t *testing.T) {
	f, c, want := heldUpTail(t)
	f.hub.opts.Memory.NewAccount().Add(memory.ClientBytes)
	c.next()
	sameEvents(t, c.next().Events, want)
}

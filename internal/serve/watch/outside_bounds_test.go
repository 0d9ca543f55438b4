package watch

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/wait"
)

func prefixFrom(prefix string, revision int64, prevKV bool) *pb.WatchCreateRequest {
	return &pb.WatchCreateRequest{Key: []byte(prefix), RangeEnd: schema.PrefixEnd([]byte(prefix)), StartRevision: revision, PrevKv: prevKV}
}

// deleteMegabytes puts that many under a prefix, and returns the revision that deletes them all.
func (f *fixture) deleteMegabytes(prefix string, count int) int64 {
	for i := range count {
		f.Do(put(fmt.Sprintf("%s%02d", prefix, i), strings.Repeat("v", 1<<20)))
	}
	return f.Do(&pb.DeleteRangeRequest{Key: []byte(prefix), RangeEnd: schema.PrefixEnd([]byte(prefix))}).Revision
}

func (c *client) expectDeletions(count int, withPrevious bool) {
	c.t.Helper()
	events := c.next().Events
	if len(events) != count || (events[0].PrevKv != nil) != withPrevious {
		c.t.Fatalf("got %d events, want %d (with previous values: %v)", len(events), count, withPrevious)
	}
}

// reasonAfterProgress is awaitEnd for a stream that is told where to resume.
func (c *client) reasonAfterProgress() error {
	c.t.Helper()
	for timeout := time.After(outsideTimeout + patience); ; {
		select {
		case <-c.responses:
		case <-c.ended:
			return c.reason
		case <-timeout:
			c.t.Fatal("the stream did not end")
		}
	}
}

func TestLargeRepliesToPartialReplicasWaitForTheUpstreamsPool(t *testing.T) {
	f := newFixture(t, 0)
	revision := f.deleteMegabytes("out/", 3)
	upstream, account := newLender(f.Pin), memory.NewPool(15<<20).NewAccount()
	request := outsideWant{Want: Want{From: revision, PrevKV: true, Within: state.NewPrefixes("out/").Spans()}}.encode()
	lend := func(claim *memory.Claim, limit time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), limit)
		defer cancel()
		reply, err := upstream.Lender.LendOutside(ctx, request, claim, appliedAtOnce)
		if err == nil && (len(reply) < 3<<20 || int64(cap(reply)) > claim.Bytes()) {
			t.Fatalf("a reply of %d bytes takes %d, and has claimed %d", len(reply), cap(reply), claim.Bytes())
		}
		return err
	}
	first, second := account.Claim(), account.Claim()
	if err := lend(&first, patience); err != nil {
		t.Fatal(err)
	}
	if err := lend(&second, 50*time.Millisecond); !errors.Is(err, memory.ErrShort) {
		t.Fatalf("a reply that has no room gave %v", err)
	}
	first.Release()
	if err := lend(&second, patience); err != nil {
		t.Fatal(err)
	}
}

func TestOutsideWatchesGoOnWithMoreKeysThanACallTakes(t *testing.T) {
	f := newLinkedFixture(t, func(_ context.Context, request []byte) error {
		if len(request) > 16<<20 {
			return errors.New("too large")
		}
		return nil
	})
	c, others, long := f.connect(state.Server), f.connect(state.Server), strings.Repeat("k", 1<<20)
	for i := range 9 {
		others.watch(&pb.WatchCreateRequest{Key: fmt.Append(nil, long, i)})
	}
	c.watch(&pb.WatchCreateRequest{Key: []byte("config")})
	f.Do(put("config", "x"))
	c.expect("2 PUT config=x")
}

func TestWidenedKeysFitARequestAndLoseNone(t *testing.T) {
	var keys [][]byte
	var spans []schema.Span
	for range 20_000 {
		key := make([]byte, 1+rand.IntN(100))
		for i := range key {
			key[i] = []byte{0, 1, 'a', 0xfe, 0xff}[rand.IntN(5)]
		}
		keys, spans = append(keys, key), append(spans, schema.SpanOf(key, nil))
	}
	set := widened(schema.SetOf(spans), wantedKeyBytes)
	if size := len(outsideWant{Want: Want{Within: set}}.encode()); size > wantedKeyBytes {
		t.Errorf("the request has %d bytes", size)
	}
	for _, key := range keys {
		if !set.Holds(key) {
			t.Fatalf("%q is lost", key)
		}
	}
}

func TestOutsideStreamsMoveIfTheirRequestsKeepFailing(t *testing.T) {
	t.Parallel()
	f := newLinkedFixture(t, func(context.Context, []byte) error { return errors.New("refused") })
	outside, inside := f.connect(state.Server), f.connect(state.Server)
	outside.watch(prefixFrom("out/", 0, false))
	inside.watch(prefixFrom("in/", 0, false))
	if err := outside.reasonAfterProgress(); !errors.Is(err, ErrResume) {
		t.Fatal(err)
	}
	f.Do(put("in/a", "x"))
	inside.expect("2 PUT in/a=x")
}

func TestEachOutsideWatcherGetsItsPartOfAHugeRevision(t *testing.T) {
	const values = 36
	f := newPartialFixture(t, func() {})
	watch := func(request *pb.WatchCreateRequest) *client {
		c := f.connect(state.Server)
		c.watch(request)
		return c
	}
	revision := f.Revision() + values + 1
	noDeletions := prefixFrom("out/", revision, true)
	noDeletions.Filters = []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_NODELETE}
	all, keysOnly := watch(prefixFrom("out/", revision, true)), watch(prefixFrom("out/", revision, false))
	some, filtered := watch(prefixFrom("out/3", revision, true)), watch(noDeletions)
	f.deleteMegabytes("out/", values)
	f.Do(put("out/z", "x"))
	keysOnly.expectDeletions(values, false)
	some.expectDeletions(values-30, true)
	filtered.expect(fmt.Sprintf("%d PUT out/z=x", revision+1))
	all.expectDeletions(values, true)
	all.expect(fmt.Sprintf("%d PUT out/z=x", revision+1))
}

// unreadWatch returns a client whose watcher has been given a revision, or has stalled before it.
func (f *fixture) unreadWatch(prefix string, revision int64) *client {
	c := f.connect(state.Server)
	c.watch(prefixFrom(prefix, revision, true))
	for began, decided := time.Now(), false; !decided; time.Sleep(time.Millisecond) {
		if time.Since(began) > patience {
			f.t.Fatal("the watcher was never served")
		}
		f.hub.await(func() { decided = c.watchers[0].cursor() > revision || len(c.stalled) > 0 })
	}
	return c
}

func TestOutsideWatchersThatReplayALargeRevisionShareOneCopy(t *testing.T) {
	f := newPartialFixture(t, func() {})
	revision := f.deleteMegabytes("out/", 3)
	var clients []*client
	for range 5 {
		clients = append(clients, f.unreadWatch("out/", revision))
	}
	if held := f.hub.opts.Memory.Used(); held > 4<<20 {
		t.Errorf("they hold %d bytes", held)
	}
	for _, c := range clients {
		c.expectDeletions(3, true)
	}
	for began := time.Now(); f.hub.opts.Memory.Used() != 0; time.Sleep(time.Millisecond) {
		if time.Since(began) > patience {
			t.Fatalf("%d bytes stay charged", f.hub.opts.Memory.Used())
		}
	}
}

func TestLargeOutsideRevisionsWaitForRoomWhileOtherWatchersGoOn(t *testing.T) {
	f := newPartialFixture(t, func() {})
	const room = 8 << 20
	f.hub.opts.Memory.NewAccount().Add(memory.ClientBytes - room)
	small := f.connect(state.Server)
	small.watch(prefixFrom("small", 0, false))
	var clients []*client
	for i := range 6 {
		prefix := fmt.Sprint("out/", i)
		clients = append(clients, f.unreadWatch(prefix, f.deleteMegabytes(prefix, 2)))
	}
	if held := f.hub.opts.Memory.Used() - (memory.ClientBytes - room); held > room {
		t.Errorf("they hold %d bytes", held)
	}
	small.expect(fmt.Sprintf("%d PUT small=x", f.Do(put("small", "x")).Revision))
	got := make(chan int)
	for _, c := range clients {
		go func() {
			select {
			case response := <-c.responses:
				got <- len(response.Events)
			case <-time.After(patience):
				got <- 0
			}
		}()
	}
	for range clients {
		if events := <-got; events != 2 {
			t.Errorf("a watcher got %d events", events)
		}
	}
}

func TestProgressIsAnsweredHoweverFarTheUpstreamIs(t *testing.T) {
	t.Parallel()
	f := newLinkedFixture(t, func(ctx context.Context, _ []byte) error {
		wait.Sleep(ctx, 400*time.Millisecond)
		return ctx.Err()
	})
	var clients []*client
	for range 8 {
		c := f.connect(state.Server)
		c.watch(prefixFrom("out/", 0, false))
		clients = append(clients, c)
	}
	var revisions []int64
	for _, c := range clients {
		revisions = append(revisions, f.Do(put("other", "x")).Revision)
		c.askProgress()
		f.settle()
	}
	for i, c := range clients {
		if response := c.next(); response.WatchId != noWatchID || response.Header.Revision < revisions[i] {
			t.Fatalf("got %v, want progress at %d", response, revisions[i])
		}
	}
}

func TestOutsideWatcherFromTheFloorGetsNoCompactedPreviousValue(t *testing.T) {
	open, proceed := context.WithCancel(t.Context())
	f := newLinkedFixture(t, func(context.Context, []byte) error { <-open.Done(); return nil })
	f.Do(put("out/a", "1"))
	live, late := f.connect(state.Server), f.connect(state.Server)
	live.watch(prefixFrom("out/", 0, true))
	floor := f.Do(put("out/a", "2")).Revision
	f.Do(put("out/a", "3"))
	f.upstream.Compacting(func() {})
	f.Do(&pb.CompactionRequest{Revision: floor})
	late.watch(prefixFrom("out/", floor, true))
	proceed()
	late.expect("3 PUT out/a=2", "4 PUT out/a=3 was 2")
	live.expect("3 PUT out/a=2 was 1", "4 PUT out/a=3 was 2")
}

func TestStreamWithAnOutsideWatcherIsBalancedFromTheHead(t *testing.T) {
	f := newPartialFixture(t, func() {})
	c := f.connect(state.Server)
	c.watch(prefixFrom("out/", 0, false))
	f.Do(put("out/a", "x"))
	c.expect("2 PUT out/a=x")
	head := f.Do(put("other", "x")).Revision
	for timeout := time.After(patience); ; { // as the balancer does, since a move may come to nothing
		c.MoveIfCurrent(ErrResume)
		select {
		case response := <-c.responses:
			if err := c.awaitEnd(); response.Header.Revision != head || !errors.Is(err, ErrResume) {
				t.Fatalf("got %v, and then %v", response, err)
			}
			return
		case <-time.After(time.Second):
		case <-timeout:
			t.Fatal("the stream was never moved")
		}
	}
}

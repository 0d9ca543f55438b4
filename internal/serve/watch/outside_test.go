package watch

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/state"
)

// newPartialFixture has a hub that holds only "in/". It calls replied after each request to its upstream.
func newPartialFixture(t *testing.T, replied func()) *fixture {
	return newLinkedFixture(t, func(context.Context, []byte) error { replied(); return nil }).fixture
}

type linkedFixture struct {
	*fixture
	upstream *Lender
}

// newLinkedFixture is newPartialFixture with a link that sees each request once it is answered, and may delay or fail it.
func newLinkedFixture(t *testing.T, link func(ctx context.Context, request []byte) error) linkedFixture {
	f := newFixture(t, 0)
	f.hub.await(func() { f.hub.opts.Held = state.NewPrefixes("in/").Spans() })
	upstream, done := newLender(f.Pin), make(chan struct{})
	go func() {
		defer close(done)
		f.hub.ServeOutside(t.Context(), func(ctx context.Context, request []byte) ([]byte, error) {
			claim := memory.NewPool(memory.ClientBytes).NewAccount().Claim()
			reply, err := upstream.Lender.LendOutside(ctx, request, &claim, appliedAtOnce)
			return reply, errors.Join(err, link(ctx, request))
		})
	}()
	t.Cleanup(func() { <-done; upstream.Lender.close() })
	return linkedFixture{f, &upstream.Lender}
}

func appliedAtOnce(context.Context, uint64) error { return nil }

func TestOutsideWatcherThatStartsAboveTheFloorOutlivesAFileBelowIt(t *testing.T) {
	replied, reply := context.WithCancel(t.Context())
	f := newPartialFixture(t, reply)
	c := f.connect(state.Server)
	f.settle()
	f.lag()
	for range 4 {
		f.Do(put("out", "x"))
	}
	f.Do(&pb.CompactionRequest{Revision: 4})
	c.watch(&pb.WatchCreateRequest{Key: []byte("out"), StartRevision: 5})
	<-replied.Done()
	f.swap()
	c.expect("5 PUT out=x")
}

func TestOutsideWatchersGetExactlyTheirEventsWhereverTheyStart(t *testing.T) {
	f := newPartialFixture(t, func() {})
	const keys = 8
	var clients []*client
	var starts []int64
	written := map[int][]int64{}
	for i := range 2000 {
		key := rand.IntN(4 * keys)
		written[key] = append(written[key], f.Do(put(fmt.Sprint("out/", key), "x")).Revision)
		if i%(2000/keys) == 0 {
			c, start := f.connect(state.Server), 1+rand.Int64N(f.Revision()+100)
			c.watch(&pb.WatchCreateRequest{Key: fmt.Append(nil, "out/", len(clients)), StartRevision: start})
			clients, starts = append(clients, c), append(starts, start)
		}
	}
	for key, c := range clients {
		var want []string
		for _, revision := range written[key] {
			if revision >= starts[key] {
				want = append(want, fmt.Sprintf("%d PUT out/%d=x", revision, key))
			}
		}
		c.expect(want...)
	}
}

func TestRecentKeysFindTheFirstRevisionThatASetHas(t *testing.T) {
	f := newFixture(t, 0)
	var recent recentKeys
	keys := []string{"", ""} // by revision
	for range 300 {
		for range rand.IntN(4) {
			keys = append(keys, fmt.Sprint(rand.IntN(100)))
			f.Do(put(keys[len(keys)-1], ""))
		}
		set, view := state.NewPrefixes(fmt.Sprint(rand.IntN(30)), fmt.Sprint(rand.IntN(100))).Spans(), f.Pin()
		recent.extend(view)
		view.Release()
		from := recent.from + rand.Int64N(recent.end-recent.from+1)
		want, end := from, from+rand.Int64N(recent.end-from+1)
		for want < end && !set.Holds([]byte(keys[want])) {
			want++
		}
		if got, known := recent.first(from, end, set); got != want || !known {
			t.Fatalf("from %d to %d, the first is %d (%v), and should be %d", from, end, got, known, want)
		}
	}
}

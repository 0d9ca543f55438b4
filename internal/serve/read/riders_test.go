package read

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/lab/knownbug"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

// A testList is a List, and then its outcome.
type testList struct {
	request   *pb.RangeRequest
	over      chan *testList
	err       error
	proceeded bool
}

func startList(r *Reader, request *pb.RangeRequest) <-chan *testList {
	l := &testList{request: request, over: make(chan *testList, 1)}
	r.ReadList(batch.Prompt, Linearizable, l)
	return l.over
}

func (l *testList) Request() (state.Credential, *pb.RangeRequest) { return state.Server, l.request }
func (l *testList) Answer(_ *pb.RangeResponse, err error)         { l.err = err }
func (l *testList) Deliver()                                      { l.over <- l }

func (l *testList) Proceed(Consistency) {
	l.proceeded = true
	l.Deliver()
}

func TestASmallListOrANewWatchBehindThousandsOfScansWaitsAtMost500ms(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _ := leftBehind(t, time.Millisecond, 2*time.Second)
		ctx, cancel := context.WithCancel(t.Context())
		var slow sync.WaitGroup
		defer slow.Wait()
		defer cancel()
		for range 4000 {
			slow.Go(func() { _ = lists["a scan"](ctx, r) }) // they are cancelled
		}
		synctest.Wait()
		began := time.Now()
		if l := <-startList(r, everyKey()); l.err != nil || l.proceeded {
			t.Errorf("the list ended with %v; it needs a turn: %t", l.err, l.proceeded)
		}
		storetest.Must(t, r.MayRead(ctx, state.Server, []byte("k"), nil, true))
		if took := time.Since(began); took > 500*time.Millisecond {
			t.Errorf("the two took %v", took)
		}
	})
}

func TestThousandsOfNewWatchesShareCallsToADistantHelper(t *testing.T) {
	const watches = 4000
	synctest.Test(t, func(t *testing.T) {
		r, c := leftBehind(t, 80*time.Millisecond, 0)
		began := time.Now()
		var all sync.WaitGroup
		for range watches {
			all.Go(func() {
				if err := r.MayRead(t.Context(), state.Server, []byte("k"), nil, true); err != nil {
					t.Error(err)
				}
			})
		}
		all.Wait()
		if took, calls := time.Since(began), c.smallCalls.Load(); took > 500*time.Millisecond || calls > watches/8 {
			t.Errorf("they took %v and %d calls", took, calls)
		}
	})
}

// listPastHaltingPeers has every helper taken for silent and then heard. It times a list for which so many are silent again.
func listPastHaltingPeers(t *testing.T, list func(context.Context, *Reader) error, silent int) (took time.Duration, err error) {
	synctest.Test(t, func(t *testing.T) {
		r, c := leftBehind(t, time.Millisecond, 0)
		silence := func(n int) {
			for i := range c.helpers {
				c.helpers[i].silent.Store(i < n)
			}
		}
		silence(MaxHops)
		_ = list(t.Context(), r) // each is taken for silent
		silence(0)
		time.Sleep(time.Second)
		for i := range c.helpers {
			storetest.Equal(t, "a helper is halting", r.network.Halting(c.helpers[i].address), true)
		}
		silence(silent)
		began := time.Now()
		err = list(t.Context(), r)
		took = time.Since(began)
	})
	return took, err
}

func TestHaltingPeersThatGoSilentDelayNoListByOver500ms(t *testing.T) {
	for name, list := range lists {
		if took, err := listPastHaltingPeers(t, list, MaxHops-1); err != nil || took > 500*time.Millisecond {
			t.Errorf("%s ended after %v, with %v", name, took, err)
		}
	}
}

func TestAScanIsRefusedIn500msIfEveryHaltingPeerIsSilent(t *testing.T) {
	var fault error
	if took, err := listPastHaltingPeers(t, lists["a scan"], MaxHops); took > 500*time.Millisecond {
		fault = fmt.Errorf("it ended after %v, with %w", took, err)
	}
	knownbug.Fails(t, fault)
}

func TestAListThatComesAfterTheDrainIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _ := leftBehind(t, time.Millisecond, 0)
		r.Drain()
		storetest.Equal(t, "its error", (<-startList(r, everyKey())).err, ErrBehind)
	})
}

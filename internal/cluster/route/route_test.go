package route

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/wait"
)

const patience = 100 * time.Millisecond

var leader, first, second = peer.Address{URL: "leader"}, peer.Address{URL: "first"}, peer.Address{URL: "second"}

var errSilent = errors.New("the call gets no answer")

// A rig is a follower with two relays. Each peer answers with its own address, unless it has a fault.
type rig struct {
	Forwarder
	lane *Lane

	mu     sync.Mutex
	faults map[peer.Address]error
	calls  map[peer.Address]int
}

func withRig(t *testing.T, test func(*testing.T, *rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{
			Forwarder: Forwarder{Routes: NewTable(), Life: t.Context(), ElectionTimeout: time.Second},
			lane:      NewLane(func() time.Duration { return patience }), faults: map[peer.Address]error{}, calls: map[peer.Address]int{},
		}
		r.Routes.Relays = func() []Relay { return []Relay{{first, true}, {second, true}} }
		r.Routes.Set(Route{Leader: 1, Upstream: leader})
		test(t, r)
	})
}

func (r *rig) fail(err error, peers ...peer.Address) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, p := range peers {
		r.faults[p] = err
	}
}

func (r *rig) called(p peer.Address) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.calls[p]
}

func (r *rig) call(ctx context.Context, to peer.Address) (peer.Address, error) {
	r.mu.Lock()
	r.calls[to]++
	err, takes := r.faults[to], time.Millisecond
	r.mu.Unlock()
	if errors.Is(err, errSilent) {
		takes = time.Hour
	} else if Relayed(ctx) {
		takes *= 2
	}
	wait.Sleep(ctx, takes)
	return to, cmp.Or(ctx.Err(), err)
}

func (r *rig) ask() (peer.Address, error) {
	ctx, cancel := context.WithTimeout(r.Life, 2*time.Second)
	defer cancel()
	return Ask(ctx, r.Forwarder, Query[peer.Address]{There: r.call, Lane: r.lane})
}

func (r *rig) write() (by peer.Address, err error) {
	err = r.Run(r.Life, Request{Timeout: time.Second, There: func(ctx context.Context, to peer.Address) (err error) {
		by, err = r.call(ctx, to)
		return err
	}})
	return by, err
}

func expect(t *testing.T, call func() (peer.Address, error), want peer.Address, within time.Duration) {
	t.Helper()
	began := time.Now()
	if by, err := call(); by != want || err != nil || time.Since(began) > within {
		t.Errorf("%q answered %v after %v, want %q within %v", by.URL, err, time.Since(began), want.URL, within)
	}
}

func TestCallsTakeTheRelayThatAnswersUntilTheLeaderDoes(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		if expect(t, r.ask, leader, retryPause); r.called(first) != 0 || !r.Routes.MayRelay() {
			t.Error("a replica with a good link used a relay, or would not be one")
		}
		r.fail(errSilent, leader, first)
		expect(t, r.ask, second, 2*patience+retryPause)
		expect(t, r.ask, second, retryPause)
		if expect(t, r.write, second, retryPause); r.Routes.MayRelay() {
			t.Error("a replica that needs a relay would be one")
		}
		r.fail(nil, leader)
		expect(t, r.ask, leader, retryPause)
		expect(t, r.write, leader, retryPause)
	})
}

func TestWriteIsSentAgainOnlyAfterADefiniteRefusal(t *testing.T) {
	for _, unknown := range []error{peer.ErrLost, ErrUnknown, context.DeadlineExceeded} {
		withRig(t, func(t *testing.T, r *rig) {
			r.fail(unknown, leader, first)
			if _, err := r.write(); !errors.Is(err, ErrUnknown) || r.called(leader) != 1 || r.called(first) != 0 {
				t.Errorf("after %v from the leader: got %v, with the calls %v", unknown, err, r.calls)
			}
			r.fail(peer.ErrNotSent, leader)
			if _, err := r.write(); !errors.Is(err, ErrUnknown) || r.called(first) != 1 || r.called(second) != 0 {
				t.Errorf("after %v from a relay: got %v, with the calls %v", unknown, err, r.calls)
			}
			r.fail(rpctypes.ErrGRPCNotLeader, first)
			expect(t, r.write, second, relayAfter+patience)
		})
	}
}

func TestQueryRidesOutAnElectionButNotAnOutage(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		const election = 500 * time.Millisecond
		r.fail(rpctypes.ErrGRPCNotLeader, first, second)
		r.Routes.Set(Route{})
		time.AfterFunc(election, func() { r.Routes.Set(Route{Leader: 1, Upstream: leader}) })
		expect(t, r.ask, leader, election+retryPause)
		r.Routes.Set(Route{})
		if _, err := r.ask(); !errors.Is(err, rpctypes.ErrGRPCNoLeader) {
			t.Errorf("an outage gave %v", err)
		}
	})
}

func TestWayThatIsOnlySlowGetsNoMoreLoad(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		var queries sync.WaitGroup
		for queue := time.Duration(0); queue < 10*patience; queue += time.Millisecond {
			queries.Go(func() {
				_, _ = Ask(r.Life, r.Forwarder, Query[bool]{Lane: r.lane, There: func(ctx context.Context, _ peer.Address) (bool, error) {
					if Relayed(ctx) {
						t.Errorf("a query took a relay past a queue of %v", queue)
					}
					return wait.Sleep(ctx, queue), nil
				}})
			})
			time.Sleep(retryPause)
		}
		queries.Wait()
	})
}

func TestQueryThatLaterOnesHavePassedTakesARelay(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		r.fail(errSilent, leader)
		var stuck sync.WaitGroup
		stuck.Go(func() { expect(t, r.ask, first, patience+retryPause) })
		synctest.Wait()
		r.fail(nil, leader)
		for range 1000 {
			expect(t, r.ask, leader, retryPause)
		}
		stuck.Wait()
	})
}

func TestQueryThatIsDueTakesOneRelayInTimeAndLeavesTheRouteAlone(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		const trip, due = patience / 2, patience * 3 / 4
		ask := func() (peer.Address, error) {
			return Ask(r.Life, r.Forwarder, Query[peer.Address]{Lane: r.lane, Due: time.Now().Add(due), There: func(ctx context.Context, to peer.Address) (peer.Address, error) {
				wait.Sleep(ctx, trip)
				return r.call(ctx, to)
			}})
		}
		expect(t, ask, leader, due)
		r.fail(errSilent, leader)
		expect(t, ask, first, due+time.Millisecond)
		if _, _, preferred := r.Routes.Relay(); preferred || r.called(second) != 0 {
			t.Errorf("a relay is preferred: %t, and the second had %d calls", preferred, r.called(second))
		}
	})
}

// A read replica's upstream can take a write while it knows of no leader, and keep it behind a job.
func TestALeaderThatAppearsDuringALongTryIsTriedToo(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		r.Routes.Set(Route{Upstream: first})
		err := r.Run(r.Life, Request{Timeout: time.Second, There: func(_ context.Context, to peer.Address) error {
			if to == leader {
				return nil
			}
			time.Sleep(2 * time.Second)
			r.Routes.Set(Route{Leader: 1, Upstream: leader})
			return rpctypes.ErrGRPCNotLeader
		}})
		if err != nil {
			t.Error(err)
		}
	})
}

// The old leader refuses while it hands over, and is a relay afterwards. But it is slow to lose each call.
func TestALeaderThatAppearsBetweenTwoTriesIsTriedFirst(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		next, began := peer.Address{URL: "next"}, time.Now()
		err := r.Run(r.Life, Request{Timeout: time.Second, There: func(_ context.Context, to peer.Address) error {
			switch way, _ := r.Routes.Get(); {
			case to == next:
				return nil
			case way.Upstream == next:
				time.Sleep(time.Second)
			case to == leader && time.Since(began) > relayAfter:
				time.AfterFunc(retryPause/2, func() { r.Routes.Set(Route{Leader: 2, Term: 1, Upstream: next}) })
			}
			return rpctypes.ErrGRPCNotLeader
		}})
		if err != nil {
			t.Error(err)
		}
	})
}

func TestAWriteIsSentAgainHoweverLongItsFirstTryWasInDoubt(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		err := r.Run(r.Life, Request{Timeout: time.Second, There: func(_ context.Context, to peer.Address) error {
			if to != leader {
				return nil
			}
			time.Sleep(2 * time.Second)
			return rpctypes.ErrGRPCNotLeader
		}})
		if err != nil {
			t.Error(err)
		}
	})
}

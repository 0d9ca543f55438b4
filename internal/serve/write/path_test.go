package write

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/node/ledger"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/serve/admit"
	"github.com/swapline/swapline/internal/state"
)

const poolBytes = 1 << 20

// hop is a replica's surroundings: it proposes with propose, and forwards to next.
type hop struct {
	propose func(state.Command) state.Result
	next    *Path
	shown   uint64
	file
}

func (h *hop) Propose(_ context.Context, commands []state.Command) (results []state.Result, _ error) {
	for _, command := range commands {
		if command.Closes() {
			results = append(results, state.Result{})
		} else {
			results = append(results, h.propose(command))
		}
	}
	return results, nil
}

func (h *hop) Forward(ctx context.Context, _ peer.Address, _ batch.Pace, payload Payload) ([]byte, error) {
	call, sent := context.WithCancel(ctx)
	defer sent()
	return h.next.Serve(batch.WithWait(call, payload.Waited()), payload.AppendTo(nil))
}

func (h *hop) FetchReply(ctx context.Context, _ peer.Address, body []byte) ([]byte, error) {
	call, sent := context.WithCancel(ctx)
	defer sent()
	return h.next.ServeReply(call, body)
}

func (*hop) Undecided() bool { return false }

func (*hop) Committed() uint64 { return 0 }
func (*hop) Trusted() bool     { return true }

func (*hop) AskFate(context.Context, peer.Address, []byte) ([]byte, error) {
	return nil, peer.ErrNotSent
}

func (h *hop) path(t *testing.T) *Path {
	routes := route.NewTable()
	routes.Set(route.Route{Leader: 1, Leading: h.next == nil, Upstream: peer.Address{URL: "next"}})
	p := New(Options{
		Forwarder: route.Forwarder{Routes: routes, Life: t.Context(), ElectionTimeout: time.Second},
		Upstream:  h, Quota: h, Memory: memory.NewPool(poolBytes), Spacing: batch.Spacing{Prompt: time.Millisecond},
		Show: func(index uint64) { h.shown = max(h.shown, index) },
		File: &h.file, Ledger: new(ledger.Ledger), Witnesses: h, Throttle: new(admit.Throttle), CommitTime: func() time.Duration { return 0 }, Speed: func() (_, _ time.Duration) { return 0, 0 },
		Throttled: prometheus.NewCounter(prometheus.CounterOpts{Name: "throttled"}),
		Forwarded: prometheus.NewCounter(prometheus.CounterOpts{Name: "forwarded"}),
	})
	t.Cleanup(p.Drain)
	return p
}

func TestOnlyARefusedWriteIsSentAgain(t *testing.T) {
	for first, attempts := range map[error]int{rpctypes.ErrGRPCNotLeader: 2, route.ErrUnknown: 1} {
		synctest.Test(t, func(t *testing.T) {
			var proposed int
			leader := &hop{propose: func(state.Command) state.Result {
				if proposed++; proposed == 1 {
					return state.Result{Err: first}
				}
				return state.Result{Index: 7}
			}}
			follower := &hop{next: leader.path(t)}
			result := follower.path(t).Commit(t.Context(), storetest.Put(1))
			storetest.Equal(t, "attempts", proposed, attempts)
			storetest.Equal(t, "success", result.Err == nil, attempts == 2)
			storetest.Equal(t, "the index shown at the client's replica", follower.shown, result.Index)
			storetest.Equal(t, "the index shown at the leader", leader.shown, 0)
		})
	}
}

func TestARefusedRewriteIsSentAgainWhole(t *testing.T) {
	whole, rewrite := storetest.Put(1<<60), storetest.Put(1)
	for _, refusal := range []error{state.ErrOtherValue, state.ErrNotUpgraded} {
		for _, forwarded := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				var wholes []bool
				taker := &hop{propose: func(command state.Command) state.Result {
					wholes = append(wholes, bytes.HasPrefix(command[3:], whole[3:]))
					if len(wholes) == 1 {
						return state.Result{Err: refusal}
					}
					return state.Result{Index: 7}
				}}
				if forwarded {
					taker = &hop{next: taker.path(t)}
				}
				taker.rewrite = rewrite
				storetest.Must(t, taker.path(t).Commit(t.Context(), whole).Err)
				storetest.Equal(t, "which attempts were whole", fmt.Sprint(wholes), "[false true]")
			})
		}
	}
}

func TestBackgroundWorkLeavesTheHighWaterMarkAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leader := &hop{propose: func(state.Command) state.Result { return state.Result{Index: 7} }}
		follower := &hop{next: leader.path(t)}
		result := follower.path(t).CommitUnseen(t.Context(), state.Audit())
		storetest.Equal(t, "the command's index", result.Index, 7)
		storetest.Equal(t, "the index shown", follower.shown, 0)
	})
}

func TestWaitingWritesTakeOnlyTheirShareOfMemoryAndLeasesPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var (
			stalled = make(chan struct{})
			clients sync.WaitGroup
		)
		p := (&hop{propose: func(command state.Command) state.Result {
			if !command.KeepsLeases() {
				<-stalled
			}
			return state.Result{}
		}}).path(t)
		p.opts.Show = func(uint64) {}
		for range poolBytes / overhead {
			clients.Go(func() { p.Commit(t.Context(), storetest.Put(1)) })
		}
		time.Sleep(time.Second)
		storetest.Equal(t, "one more write", p.Commit(t.Context(), storetest.Put(1)).Err, rpctypes.ErrGRPCRequestTooManyRequests)
		storetest.Must(t, p.Commit(t.Context(), state.Expire(nil)).Err)
		if used := p.opts.Memory.Used(); used < poolBytes/4 || used > poolBytes/2 {
			t.Errorf("the writes hold %d bytes of %d, want nearly half", used, poolBytes)
		}
		close(stalled)
		clients.Wait()
		storetest.Equal(t, "bytes held afterwards", p.opts.Memory.Used(), 0)
	})
}

// asClient returns the context of a call on a connection.
func asClient(t *testing.T, connection *memory.Account) context.Context {
	claim := connection.Claim()
	return memory.WithClaim(t.Context(), &claim)
}

// A flood repeats one command at the leader and at each of some followers.
type flood struct {
	command   state.Command
	followers int
	scattered bool // each write has a connection of its own
}

// writeBehind stalls a flood until it has spent its share of memory. It returns the errors of some small writes that other clients then make.
func writeBehind(t *testing.T, f flood) (refusals error) {
	synctest.Test(t, func(t *testing.T) {
		var (
			stalled = make(chan struct{})
			clients sync.WaitGroup
			refused atomic.Bool
		)
		replicas := []*Path{unshown((&hop{propose: func(state.Command) state.Result {
			<-stalled
			return state.Result{}
		}}).path(t))}
		for range f.followers {
			replicas = append(replicas, unshown((&hop{next: replicas[0]}).path(t)))
		}
		write := func(p *Path, connection *memory.Account, command state.Command, done func(error)) {
			clients.Go(func() { done(p.Commit(asClient(t, connection), command).Err) })
			time.Sleep(10 * time.Microsecond)
		}
		for _, p := range replicas {
			connection := p.opts.Memory.NewAccount()
			refused.Store(false)
			for range poolBytes / overhead {
				if f.scattered {
					connection = p.opts.Memory.NewAccount()
				}
				write(p, connection, f.command, func(err error) { refused.Store(errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests)) })
			}
			time.Sleep(50 * time.Millisecond)
			storetest.Equal(t, "the flood is refused", refused.Load(), true)
		}
		errs := make([]error, 32)
		for i := range errs {
			p := replicas[i%len(replicas)]
			write(p, p.opts.Memory.NewAccount(), storetest.Put(1), func(err error) { errs[i] = err })
		}
		time.Sleep(50 * time.Millisecond)
		close(stalled)
		clients.Wait()
		for _, p := range replicas {
			storetest.Equal(t, "bytes held afterwards", p.opts.Memory.Used(), 0)
		}
		refusals = cmp.Or(errs...)
	})
	return refusals
}

func putOf(t *testing.T, bytes int) state.Command {
	put, err := state.Request(state.Credential{}, &pb.PutRequest{Key: []byte("k"), Value: make([]byte, bytes)})
	storetest.Must(t, err)
	return put
}

func TestLargeWaitingWritesGetNoSmallOneRefused(t *testing.T) {
	for _, scattered := range []bool{false, true} {
		storetest.Must(t, writeBehind(t, flood{command: putOf(t, 16<<10), scattered: scattered}))
	}
}

func TestAFloodOfSmallWritesGetsNoOtherClientsRefused(t *testing.T) {
	for _, followers := range []int{0, 4} {
		storetest.Must(t, writeBehind(t, flood{command: storetest.Put(1), followers: followers}))
		storetest.Must(t, writeBehind(t, flood{command: putOf(t, 6<<10), followers: followers}))
	}
}

package read

// These run the peer protocol over pipes, on a fake clock, so their limits do not depend on the machine.

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/wait"
)

// A pipedHelper is a peer, and the listener of its pipes.
type pipedHelper struct {
	address  peer.Address
	accepted chan net.Conn
	life     context.Context
	silent   atomic.Bool
}

func (h *pipedHelper) Accept() (net.Conn, error) {
	select {
	case conn := <-h.accepted:
		return conn, nil
	case <-h.life.Done():
		return nil, net.ErrClosed
	}
}

func (*pipedHelper) Close() error   { return nil }
func (*pipedHelper) Addr() net.Addr { return new(net.TCPAddr) }

// connect returns a pipe on which the helper's bytes take a whole round trip.
func (h *pipedHelper) connect(trip time.Duration) net.Conn {
	near, far := net.Pipe()
	h.accepted <- farEnd{far, h, trip}
	return near
}

type farEnd struct {
	net.Conn
	helper *pipedHelper
	trip   time.Duration
}

// Write does not wait, so it sends through a timer. Each is later than the last, which keeps their order.
func (c farEnd) Write(p []byte) (int, error) {
	if sent := slices.Clone(p); !c.helper.silent.Load() {
		time.AfterFunc(c.trip, func() { _, _ = c.Conn.Write(sent) }) // the other end may have closed
		time.Sleep(time.Microsecond)
	}
	return len(p), nil
}

// pipedCluster is two followers and then a leader, which have left a replica behind.
type pipedCluster struct {
	helpers [MaxHops]pipedHelper
	index   uint64
	trip    time.Duration
	// smallCalls counts the calls for small reads, which take no time.
	smallCalls atomic.Int64
}

func (c *pipedCluster) ReadIndex(ctx context.Context, _ int, _ batch.Pace) (uint64, error) {
	wait.Sleep(ctx, c.trip)
	return c.index, ctx.Err()
}

func (c *pipedCluster) Helper(turn uint64, hop int) (peer.Address, bool) {
	if hop < MaxHops-1 {
		hop = (int(turn) + hop) % (MaxHops - 1)
	}
	return c.helpers[hop].address, true
}

func (*pipedCluster) ReadIndexThrough(context.Context, peer.Address) (uint64, error) {
	return 0, ErrBehind
}

func (*pipedCluster) Following() bool            { return false }
func (c *pipedCluster) RoundTrip() time.Duration { return c.trip }

// pipedSockets connect to helpers by their addresses.
type pipedSockets struct {
	peer.TCP
	helpers map[string]*pipedHelper
	trip    time.Duration
}

func (s pipedSockets) Dial(_ context.Context, address string, _ time.Duration) (net.Conn, error) {
	return s.helpers[address].connect(s.trip), nil
}

// leftBehind returns a replica that is connected to each of its helpers. They take so long over a list.
func leftBehind(t *testing.T, trip, work time.Duration) (*Reader, *pipedCluster) {
	// Go's race detector can crash when two threads run timers of one fake clock.
	processors := runtime.GOMAXPROCS(1)
	t.Cleanup(func() { runtime.GOMAXPROCS(processors) })
	source := testReader(t, storetest.Found(t, store.Retention{}, state.Member{ID: 1}).Store)
	source.memory = memory.NewPool(memory.ClientBytes)
	c, byAddress := &pipedCluster{index: source.file.store.Applier.Applied(), trip: trip}, map[string]*pipedHelper{}
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	for i := range c.helpers {
		h, address, network := &c.helpers[i], fmt.Sprint("127.0.0.1:", 1+i), testNetwork(t)
		h.address, h.accepted, h.life, byAddress[address] = peer.Address{URL: "http://" + address}, make(chan net.Conn, 1), t.Context(), h
		for method, serve := range map[peer.Method]func(context.Context, []byte) ([]byte, error){peer.CallRead: source.ServeRead, peer.CallScan: source.ServeScan} {
			network.HandleCall(method, func(ctx context.Context, _ peer.Identity, body []byte) ([]byte, error) {
				wait.Sleep(ctx, work)
				return serve(ctx, body)
			})
		}
		network.HandleCall(peer.CallReadKeys, func(ctx context.Context, _ peer.Identity, body []byte) ([]byte, error) {
			c.smallCalls.Add(1)
			return source.ServeKeyReads(ctx, body)
		})
		serving.Go(func() { _ = network.Serve(t.Context(), h) }) // it ends with the test
	}
	r := testReader(t, storetest.Found(t, store.Retention{}, state.Member{ID: 1}).Store)
	r.upstream, r.file.verdict = c, func() *health.Verdict { v := new(health.Verdict); v.Reason = health.Retiring; return v }
	r.network = peer.New(peer.Options{
		Identity: func() peer.Identity { return peer.Identity{Cluster: storetest.Cluster} },
		Sockets:  pipedSockets{helpers: byAddress, trip: trip},
		Logger:   slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	})
	t.Cleanup(r.network.Close)
	for _, h := range byAddress {
		_, _ = r.network.Call(t.Context(), h.address, peer.CallRead, nil) // only to connect
	}
	return r, c
}

// lists has a read for each way to a helper that takes as long as it needs.
var lists = map[string]func(context.Context, *Reader) error{
	"a scan": func(ctx context.Context, r *Reader) error {
		claim := memory.NewPool(memory.ClientBytes).NewAccount().Claim()
		defer claim.Release()
		return r.ScanInTurn(ctx, Scan{Credential: state.Server, Request: everyKey(), Claim: &claim}, func(state.Piece) error { return nil })
	},
	"a small list": func(_ context.Context, r *Reader) error { return (<-startList(r, everyKey())).err },
	"a sorted list": func(ctx context.Context, r *Reader) error {
		sorted := everyKey()
		sorted.SortTarget, sorted.SortOrder = pb.RangeRequest_MOD, pb.RangeRequest_DESCEND
		_, err := r.Read(ctx, state.Server, sorted, Linearizable)
		return err
	},
}

func everyKey() *pb.RangeRequest {
	return &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}, KeysOnly: true}
}

// Promises: read-6.
func TestASilentPeerDelaysNoForwardedListByOver500ms(t *testing.T) {
	for name, list := range lists {
		for silent := 1; silent <= MaxHops; silent++ {
			synctest.Test(t, func(t *testing.T) {
				r, c := leftBehind(t, time.Millisecond, 0)
				for i := range silent {
					c.helpers[i].silent.Store(true)
				}
				var want error
				if silent == MaxHops {
					want = ErrBehind
				}
				var listing sync.WaitGroup
				for range 8 {
					listing.Go(func() {
						began := time.Now()
						if err := list(t.Context(), r); !errors.Is(err, want) || time.Since(began) > 500*time.Millisecond {
							t.Errorf("with %d silent peers, %s ended after %v, with %v", silent, name, time.Since(began), err)
						}
					})
				}
				listing.Wait()
			})
		}
	}
}

func TestADistantPeerThatIsSlowToListIsNotTakenForSilent(t *testing.T) {
	for name, list := range lists {
		for trip := 20 * time.Millisecond; trip <= ceilingRoom; trip += 50 * time.Millisecond {
			synctest.Test(t, func(t *testing.T) {
				r, _ := leftBehind(t, trip, 3*time.Second)
				time.Sleep(10 * time.Second) // the links are idle
				began := time.Now()
				if err := list(t.Context(), r); err != nil || time.Since(began) > 4*time.Second {
					t.Errorf("at a round trip of %v, %s ended after %v, with %v", trip, name, time.Since(began), err)
				}
			})
		}
	}
}

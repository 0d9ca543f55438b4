package watch

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.uber.org/goleak"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/auth"
	"github.com/swapline/swapline/internal/state/statetest"
	"github.com/swapline/swapline/internal/storage/backend"
)

// patience is how long a test waits for something that must happen.
const patience = 20 * time.Second

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// A fixture is a hub on a real store, which it can lag behind.
type fixture struct {
	*statetest.Store
	t        testing.TB
	hub      *Hub
	stop     context.CancelCauseFunc
	lender   *Hub // if not nil, a peer with the whole store
	notReady atomic.Bool
	shown    atomic.Int64 // a revision that a peer has given a client

	mu     sync.Mutex
	frozen *backend.View // all that the hub can see while it lags
}

func newFixture(t testing.TB, progressInterval time.Duration) *fixture {
	f := &fixture{Store: statetest.New(t), t: t}
	f.hub = NewHub(Options{
		Revision: f.revision, Index: f.index, MayRead: f.mayRead,
		Pin: f.pin, Ready: func() bool { return !f.notReady.Load() }, ProgressInterval: progressInterval,
		Memory: memory.NewPool(memory.ClientBytes), Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	})
	f.Published = func(view *backend.View, fx state.Effects) {
		if f.lender != nil {
			f.lender.Publish(view, fx)
		}
		if f.frozen == nil {
			f.hub.Publish(view, fx)
		}
	}
	ctx, stop := context.WithCancelCause(context.Background())
	f.stop = stop
	var running sync.WaitGroup
	running.Go(func() { f.hub.Run(ctx) })
	t.Cleanup(func() {
		f.swap()
		stop(nil)
		running.Wait()
	})
	return f
}

func (f *fixture) pin() *backend.View {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.frozen == nil {
		return f.Pin()
	}
	f.frozen.Retain()
	return f.frozen
}

func (f *fixture) revision() int64 {
	view := f.pin()
	defer view.Release()
	return max(view.Mark().Revision, f.shown.Load())
}

func (f *fixture) index() uint64 {
	view := f.Pin()
	defer view.Release()
	return view.Mark().Index
}

// mayRead judges by the whole store, as a peer would.
func (f *fixture) mayRead(_ context.Context, c state.Credential, key, end []byte, _ bool) error {
	view := f.Pin()
	defer view.Release()
	rights, err := auth.PermissionsOf(view, c)
	if err != nil {
		return err
	}
	return rights.MayRead(key, end)
}

// lag hides further writes from the hub, until swap.
func (f *fixture) lag() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.frozen == nil {
		f.frozen = f.Pin()
	}
}

func (f *fixture) swap() {
	f.mu.Lock()
	old := f.frozen
	f.frozen = nil
	f.mu.Unlock()
	if old != nil {
		old.Release()
		f.hub.Swapped()
	}
}

// borrow gives the hub what a peer with the whole store would.
func (f *fixture) borrow() error {
	_, err := f.hub.borrow(f.peer(func() {}), refuseHuge, noReprieve, noReprieve)
	return err
}

func refuseHuge(int64) error { return errHugeRevision }

func noReprieve(int64) bool { return false }

// peer is a source with the whole store. It calls asked on each request, before it answers.
func (f *fixture) peer(asked func()) source {
	return func(r request, rule func(ruling), take func(*excerpt) bool) error {
		asked()
		return overLine(newLender(f.Pin), func() error { return nil }, func(line Line) error { return streamed(line, r, rule, take) })
	}
}

// settle returns once the hub has done what it was given before the call.
func (f *fixture) settle() { f.hub.await(func() {}) }

func put(key, value string) *pb.PutRequest {
	return &pb.PutRequest{Key: []byte(key), Value: []byte(value)}
}

func txn(puts ...*pb.PutRequest) *pb.TxnRequest {
	request := &pb.TxnRequest{}
	for _, one := range puts {
		request.Success = append(request.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: one}})
	}
	return request
}

// A caller is what a sink says of its client. The zero caller is etcd's Go client without a credential.
type caller struct {
	credential state.Credential
	simple     bool // neither resumes nor hears refusals, as python-etcd3
	deaf       bool // does not hear the end of its stream, as etcd3gw
}

func (caller) Offer([]Response) int                        { return 0 }
func (c caller) LogsInAgain() bool                         { return !c.simple }
func (c caller) Resumes() bool                             { return !c.simple }
func (c caller) HearsOnlyCompaction() bool                 { return false }
func (caller) AwaitSent()                                  {}
func (c caller) HearsEnd() bool                            { return !c.deaf }
func (c caller) MayResume() bool                           { return !c.simple }
func (c caller) HearsRefusals() bool                       { return !c.simple }
func (caller) AccountIn(pool *memory.Pool) *memory.Account { return pool.NewAccount() }
func (c caller) Credential() state.Credential              { return c.credential }

// A client reads only when the test does, unless it has a window.
type client struct {
	*Stream
	caller
	t         testing.TB
	responses chan *pb.WatchResponse
	ended     chan struct{}
	reason    error

	begun *pb.WatchResponse // awaits its parts
	parts []byte
	size  int
}

func (f *fixture) connect(credential state.Credential) *client {
	return f.connectAs(caller{credential: credential})
}

func (f *fixture) connectAs(who caller) *client { return f.connectWithWindow(who, 0) }

// connectWithWindow makes a client that takes so many responses before the test reads them.
func (f *fixture) connectWithWindow(who caller, responses int) *client {
	c := &client{caller: who, t: f.t, responses: make(chan *pb.WatchResponse, responses), ended: make(chan struct{})}
	c.Stream = f.hub.Open(c)
	return c
}

func (c *client) Offer(responses []Response) (sent int) {
	for _, r := range responses {
		if len(c.responses) == cap(c.responses) || SizeOf(r.Events) > chunkBytes ||
			c.Send(cmp.Or(r.Control, newResponse(r.WatchID, r.Revision)), r.Events) != nil {
			break
		}
		sent++
	}
	return sent
}

func (c *client) Send(response *pb.WatchResponse, events [][]byte) error {
	wire, err := proto.Marshal(response)
	if err != nil {
		return err
	}
	received := &pb.WatchResponse{}
	if err := proto.Unmarshal(append(wire, slices.Concat(events...)...), received); err != nil {
		return err
	}
	select {
	case c.responses <- received:
		return nil
	case <-c.ended:
		return c.reason
	}
}

func (c *client) Begin(response *pb.WatchResponse, size int) error {
	c.begun, c.parts, c.size = response, nil, size
	return nil
}

func (c *client) SendPart(events [][]byte) error {
	if c.parts = append(c.parts, slices.Concat(events...)...); len(c.parts) < c.size {
		return nil
	}
	if len(c.parts) > c.size {
		c.t.Errorf("a response of %d bytes has %d", c.size, len(c.parts))
	}
	return c.Send(c.begun, [][]byte{c.parts})
}

func (c *client) End(reason error) {
	c.reason = reason
	close(c.ended)
}

func (c *client) request(request *pb.WatchCreateRequest) {
	c.Handle(context.Background(), &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}})
}

func (c *client) watch(request *pb.WatchCreateRequest) *pb.WatchResponse {
	c.t.Helper()
	c.request(request)
	response := c.next()
	if !response.Created {
		c.t.Fatalf("got %v, want the reply to a create", response)
	}
	return response
}

func (c *client) askProgress() {
	c.Handle(context.Background(), &pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}})
}

func (c *client) cancel(id int64) {
	c.Handle(context.Background(), &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: id}}})
}

func (c *client) next() *pb.WatchResponse {
	c.t.Helper()
	select {
	case response := <-c.responses:
		return response
	case <-c.ended:
		c.t.Fatalf("the stream ended: %v", c.reason)
	case <-time.After(patience):
		c.t.Fatal("no response")
	}
	return nil
}

func (c *client) awaitEnd() error {
	c.t.Helper()
	select {
	case response := <-c.responses:
		c.t.Fatalf("got %v, want the stream to end", response)
	case <-time.After(patience):
		c.t.Fatal("the stream did not end")
	case <-c.ended:
	}
	return c.reason
}

// expect reads exactly these events, in any number of responses.
func (c *client) expect(want ...string) {
	c.t.Helper()
	for len(want) > 0 {
		response := c.next()
		if len(response.Events) == 0 || len(response.Events) > len(want) {
			c.t.Fatalf("got %v, want %q", response, want)
		}
		for _, event := range response.Events {
			if got := describe(event); got != want[0] {
				c.t.Fatalf("got event %q, want %q", got, want[0])
			}
			want = want[1:]
		}
	}
}

func describe(event *mvccpb.Event) string {
	text := fmt.Sprintf("%d %s %s=%.8s", event.Kv.ModRevision, event.Type, event.Kv.Key, event.Kv.Value)
	if event.PrevKv != nil {
		text += fmt.Sprintf(" was %.8s", event.PrevKv.Value)
	}
	return text
}

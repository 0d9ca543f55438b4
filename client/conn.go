package client

import (
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/swapline/swapline/internal/clientwire"
	"github.com/swapline/swapline/internal/clientwire/rules"
	"github.com/swapline/swapline/internal/wait"
)

// A Conn is a gRPC connection to a whole cluster, for etcd's generated clients. It keeps all of the package's promises.
// A call may bring a token of its own in its metadata, if the configuration has no user or token.
type Conn struct {
	pool  *pool
	close context.CancelFunc
	login login
	slots rules.Slots
	// hedges and retries bound what the client adds to the load of a cluster that has too much.
	hedges, retries rules.Allowance
	shown           shown
	// streams counts those that are open.
	streams atomic.Int32
}

// NewConn returns a connection, without waiting for a replica.
func NewConn(config Config) (*Conn, error) {
	if len(config.Endpoints) == 0 {
		return nil, errors.New("swapline: the client needs at least one endpoint")
	}
	if config.Token != nil && config.Username != "" {
		return nil, errors.New("swapline: give the client a user or a token, not both")
	}
	if config.TLS != nil && config.LoadTLS != nil {
		return nil, errors.New("swapline: give the client TLS or LoadTLS, not both")
	}
	p, err := newPool(config)
	if err != nil {
		return nil, err
	}
	c := &Conn{pool: p, login: login{pool: p, turn: make(chan struct{}, 1)}}
	c.hedges.Burst, c.retries.Burst = rules.MostHedges, rules.MostRetries
	p.life, c.close = context.WithCancel(context.Background())
	if !config.NoDiscovery || config.Zone != "" {
		go c.discover()
	}
	return c, nil
}

// Close ends all calls and streams.
func (c *Conn) Close() { c.close() }

var (
	errNotProtobuf    = status.Error(codes.Internal, "swapline: the client carries only protobuf messages")
	errTooManyStreams = status.Errorf(codes.ResourceExhausted,
		"swapline: one client or proxy carries %d streams: put more watches or leases on each, or run another",
		rules.MostStreams)
)

// Invoke implements [grpc.ClientConnInterface].
func (c *Conn) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	asked, isMessage := request.(proto.Message)
	answer, alsoMessage := reply.(proto.Message)
	if !isMessage || !alsoMessage {
		return errNotProtobuf
	}
	call := &call{effort: effort{conn: c}, method: method, request: asked, reply: answer, options: options}
	return call.run(ctx)
}

// NewStream implements [grpc.ClientConnInterface].
func (c *Conn) NewStream(
	ctx context.Context, desc *grpc.StreamDesc, method string, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	s := stream{conn: c, ctx: ctx, desc: desc, method: method, options: failFast(options)}
	switch {
	case c.pool.life.Err() != nil:
		return nil, ErrClosed
	case desc.ClientStreams && c.streams.Load() >= rules.MostStreams:
		return nil, errTooManyStreams
	case method == pb.Watch_Watch_FullMethodName:
		return s.watch(), nil
	case method == pb.Lease_LeaseKeepAlive_FullMethodName:
		return s.keepAlives(), nil
	case desc.ClientStreams:
		return nil, status.Errorf(codes.Unimplemented, "swapline: the client does not know the stream %s", method)
	}
	return &download{stream: s, effort: effort{conn: c}}, nil
}

// failFast overrides etcd's default. A link that has ended is never ready again.
func failFast(options []grpc.CallOption) []grpc.CallOption {
	return append(append(make([]grpc.CallOption, 0, len(options)+3), options...), grpc.WaitForReady(false))
}

// discover learns of the replicas now and then, and so also comes home after a failure.
// It also asks whenever it has lost a replica, since all that it knows may be being replaced.
func (c *Conn) discover() {
	p := c.pool
	regular := time.NewTimer(0)
	defer regular.Stop()
	for {
		select {
		case <-regular.C:
			if c.learn() {
				p.improve()
			}
			regular.Reset(rules.Spread(rules.DiscoverEvery))
		case <-p.lost:
			wait.Sleep(p.life, rand.N(rules.QuietSpread)) // that replica's other clients have lost it too
			c.learn()
		case <-p.life.Done():
			return
		}
	}
}

func (c *Conn) learn() (learnt bool) {
	welcome, err := greet(c.pool.life, c, clientwire.Greeting{Discover: true, Zone: c.pool.config.Zone})
	c.pool.wantsIntroduction.Store(is(err, rpctypes.ErrGRPCUserEmpty, rpctypes.ErrGRPCPermissionDenied))
	if len(welcome.Replicas) == 0 { // those that it has will do
		return false
	}
	c.pool.learn(welcome.Replicas)
	return true
}

// greet returns an empty welcome from a release that lacks the call.
func greet(
	ctx context.Context, to grpc.ClientConnInterface, g clientwire.Greeting, options ...grpc.CallOption,
) (clientwire.Welcome, error) {
	var welcome clientwire.Welcome
	var reply wrapperspb.BytesValue
	request, _ := json.Marshal(g) // it has only a string and a boolean
	switch err := to.Invoke(ctx, clientwire.GreetPath, wrapperspb.Bytes(request), &reply, options...); {
	case status.Code(err) == codes.Unimplemented:
		return welcome, nil
	case err != nil:
		return welcome, err
	}
	err := json.Unmarshal(reply.Value, &welcome)
	return welcome, err
}

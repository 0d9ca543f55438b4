package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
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

	// mu guards the newest revision that any caller has been shown, and its cluster.
	mu      sync.Mutex
	cluster uint64
	shown   int64
}

// NewConn returns a connection, without waiting for a replica.
func NewConn(config Config) (*Conn, error) {
	if len(config.Endpoints) == 0 {
		return nil, errors.New("swapline: the client needs at least one endpoint")
	}
	if config.Token != nil && config.Username != "" {
		return nil, errors.New("swapline: give the client a user or a token, not both")
	}
	if config.Dial == nil {
		config.Dial = new(net.Dialer).DialContext
	}
	config.IdleProbe = cmp.Or(config.IdleProbe, rules.DefaultIdleProbe)
	config.Logger = cmp.Or(config.Logger, slog.Default())
	p := &pool{config: config, changed: make(chan struct{})}
	for _, url := range config.Endpoints {
		at, err := parsePlace(url, config.TLS != nil)
		if err != nil {
			return nil, err
		}
		p.endpoints = append(p.endpoints, newEndpoint(at, true))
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

var errNotProtobuf = status.Error(codes.Internal, "swapline: the client carries only protobuf messages")

// Invoke implements [grpc.ClientConnInterface].
func (c *Conn) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	asked, isMessage := request.(proto.Message)
	answer, alsoMessage := reply.(proto.Message)
	if !isMessage || !alsoMessage {
		return errNotProtobuf
	}
	call := &call{conn: c, method: method, request: asked, reply: answer, options: options}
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
	case method == pb.Watch_Watch_FullMethodName:
		return s.watch(), nil
	case method == pb.Lease_LeaseKeepAlive_FullMethodName:
		return s.move(new(keepAlives), 0), nil
	case desc.ClientStreams:
		return nil, status.Errorf(codes.Unimplemented, "swapline: the client does not know the stream %s", method)
	}
	return &download{stream: s}, nil
}

// failFast overrides etcd's default. A link that has ended is never ready again.
func failFast(options []grpc.CallOption) []grpc.CallOption {
	return append(append(make([]grpc.CallOption, 0, len(options)+3), options...), grpc.WaitForReady(false))
}

// show notes the header of a reply that is about to reach a caller. It may be nil.
func (c *Conn) show(header *pb.ResponseHeader) {
	if header.GetClusterId() == 0 {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if header.ClusterId != c.cluster {
		c.cluster, c.shown = header.ClusterId, 0
	}
	c.shown = max(c.shown, header.Revision)
}

// A present is the newest state that callers had been shown at some moment. What they ask for later must not be older.
type present struct {
	cluster  uint64
	revision int64
}

func (c *Conn) present() present {
	c.mu.Lock()
	defer c.mu.Unlock()
	return present{c.cluster, c.shown}
}

func (p present) isAfter(header *pb.ResponseHeader) bool {
	return header.GetClusterId() == p.cluster && header.GetRevision() < p.revision
}

// discover learns of the replicas now and then, and so also comes home after a failure.
func (c *Conn) discover() {
	p := c.pool
	for {
		welcome, _ := greet(p.life, c, clientwire.Greeting{Discover: true, Zone: p.config.Zone})
		if len(welcome.Replicas) > 0 { // or else those that it has will do
			p.learn(welcome.Replicas)
			p.improve()
		}
		if !wait.Sleep(p.life, rules.Spread(rules.DiscoverEvery)) {
			return
		}
	}
}

// greet returns an empty welcome from a release that lacks the call.
func greet(ctx context.Context, to grpc.ClientConnInterface, g clientwire.Greeting) (clientwire.Welcome, error) {
	var welcome clientwire.Welcome
	var reply wrapperspb.BytesValue
	request, _ := json.Marshal(g) // it has only a string and a boolean
	switch err := to.Invoke(ctx, clientwire.GreetPath, wrapperspb.Bytes(request), &reply); {
	case status.Code(err) == codes.Unimplemented:
		return welcome, nil
	case err != nil:
		return welcome, err
	}
	err := json.Unmarshal(reply.Value, &welcome)
	return welcome, err
}

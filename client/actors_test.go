package client_test

// An actor is a replica whose every answer a test writes. These too run on a virtual clock.

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/swapline/swapline/client"
	"github.com/swapline/swapline/internal/clientwire"
	"github.com/swapline/swapline/internal/wait/waittest"
)

type actor struct {
	address  string
	listener *bufconn.Listener
	// A dark one sends nothing, and one that is down refuses dials.
	dark, down atomic.Bool

	mu    sync.Mutex
	conns []net.Conn
}

// kill ends its connections, and refuses new ones.
func (a *actor) kill() {
	a.down.Store(true)
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, conn := range a.conns {
		_ = conn.Close()
	}
}

type actorConn struct {
	net.Conn
	actor *actor
}

func (c actorConn) Read(b []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(b); err != nil || !c.actor.dark.Load() {
			return n, err
		}
	}
}

type part func(*actor, grpc.ServerStream) error

// A play is a cluster of actors. Its fields must be set before the client connects.
type play struct {
	*testing.T
	client.Config
	actors map[string]*actor
	// parts are by method. Those of the health check and the greeting use health and welcome.
	parts   map[string]part
	health  metadata.MD
	welcome clientwire.Welcome

	mu    sync.Mutex
	dials []string
}

// perform runs a test with actors at these addresses. All but the first are down until the client has connected.
func perform(t *testing.T, addresses []string, test func(*play)) {
	waittest.Bubble(t, func(t *testing.T) {
		p := &play{T: t, actors: map[string]*actor{}, parts: map[string]part{}}
		p.Config = client.Config{Endpoints: addresses, NoDiscovery: true, Dial: p.dial, Logger: slog.New(slog.DiscardHandler)}
		p.health = metadata.Pairs(clientwire.ClusterHeader, "1")
		p.welcome.Anchor = clientwire.Anchor{History: 1, Index: 1}
		p.parts[grpc_health_v1.Health_Check_FullMethodName] = func(_ *actor, call grpc.ServerStream) error {
			_ = call.SetHeader(p.health)
			return call.SendMsg(&grpc_health_v1.HealthCheckResponse{Status: grpc_health_v1.HealthCheckResponse_SERVING})
		}
		p.parts[clientwire.GreetPath] = func(_ *actor, call grpc.ServerStream) error {
			welcome, _ := json.Marshal(p.welcome)
			return call.SendMsg(wrapperspb.Bytes(welcome))
		}
		p.answers(pb.KV_Range_FullMethodName, func(*actor, context.Context) error { return nil })
		for _, address := range addresses {
			p.hire(address)
		}
		test(p)
	})
}

func (p *play) hire(address string) {
	a := &actor{address: address, listener: bufconn.Listen(1 << 20)}
	handle := func(_ any, call grpc.ServerStream) error {
		method, _ := grpc.MethodFromServerStream(call)
		if part := p.parts[method]; part != nil {
			return part(a, call)
		}
		return status.Error(codes.Unimplemented, method)
	}
	server := grpc.NewServer(
		grpc.UnknownServiceHandler(handle), grpc.StaticStreamWindowSize(1<<20), grpc.StaticConnWindowSize(1<<20))
	go func() { _ = server.Serve(a.listener) }()
	p.Cleanup(server.Stop)
	p.actors[address] = a
}

func header(revision int64) *pb.ResponseHeader {
	return &pb.ResponseHeader{ClusterId: 1, Revision: revision}
}

// answers gives a unary method a reply with only a header, unless decide fails.
func (p *play) answers(method string, decide func(*actor, context.Context) error) {
	p.parts[method] = func(a *actor, call grpc.ServerStream) error {
		if err := call.RecvMsg(new(emptypb.Empty)); err != nil {
			return err
		}
		if err := decide(a, call.Context()); err != nil {
			return err
		}
		return call.SendMsg(&pb.CompactionResponse{Header: header(2)})
	}
}

// eachRequest is the part of a stream that answers its requests in turn.
func eachRequest[T any, Request interface {
	*T
	proto.Message
}](answer func(*actor, grpc.ServerStream, Request) error) part {
	return func(a *actor, call grpc.ServerStream) error {
		for {
			request := Request(new(T))
			if err := call.RecvMsg(request); err != nil {
				return err
			}
			if err := answer(a, call, request); err != nil {
				return err
			}
		}
	}
}

func (p *play) watches(answer func(*actor, grpc.ServerStream, *pb.WatchRequest) error) {
	p.parts[pb.Watch_Watch_FullMethodName] = eachRequest(answer)
}

func (p *play) dial(ctx context.Context, _, address string) (net.Conn, error) {
	p.mu.Lock()
	p.dials = append(p.dials, address)
	p.mu.Unlock()
	a := p.actors[address]
	if a.down.Load() {
		return nil, errors.New("refused")
	}
	conn, err := a.listener.DialContext(ctx)
	if err != nil {
		return nil, err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.conns = append(a.conns, conn)
	return actorConn{conn, a}, nil
}

func (p *play) dialled() []string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clone(p.dials)
}

func (p *play) check(err error) {
	p.Helper()
	if err != nil {
		p.Fatal(err)
	}
}

// connect returns a client that has made one read, at the first endpoint.
func (p *play) connect() *client.Client {
	for _, address := range p.Endpoints[1:] {
		p.actors[address].down.Store(true)
		defer p.actors[address].down.Store(false)
	}
	c, err := client.New(p.Config)
	p.check(err)
	p.Cleanup(func() { _ = c.Close() })
	_, err = c.Get(p.Context(), "k")
	p.check(err)
	return c
}

// watch opens a stream with one watcher, and returns once that is confirmed.
func (p *play) watch(
	ctx context.Context, conn grpc.ClientConnInterface, create *pb.WatchCreateRequest,
) pb.Watch_WatchClient {
	p.Helper()
	stream, err := pb.NewWatchClient(conn).Watch(ctx)
	p.check(err)
	_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}})
	reply, err := stream.Recv()
	if err != nil || !reply.Created || reply.Canceled {
		p.Fatalf("the watch began with %v and %v", reply, err)
	}
	return stream
}

// confirm answers a request, if that is a create.
func confirm(call grpc.ServerStream, request *pb.WatchRequest) error {
	if create := request.GetCreateRequest(); create != nil {
		return call.SendMsg(&pb.WatchResponse{Header: header(2), WatchId: create.WatchId, Created: true})
	}
	return nil
}

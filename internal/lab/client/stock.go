package client

import (
	"context"
	"fmt"
	"math"
	"net/url"
	"sync"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// AnySize lifts the limit on replies, as clientv3 does.
var AnySize = grpc.MaxCallRecvMsgSize(math.MaxInt32)

// stockConn is the connection of a clientv3 client, or of Swapline's. Each call blocks a
// goroutine of its own, and reports back on the loop.
type stockConn struct {
	loop   *Loop
	grpc   grpc.ClientConnInterface
	ready  func() bool
	ctx    context.Context
	cancel context.CancelFunc
	calls  context.Context // ctx, with any token. It belongs to the loop
}

func (d Dialer) dialStock(ctx context.Context, address *url.URL) (Conn, error) {
	options := []grpc.DialOption{grpc.WithContextDialer(d.dialTCP)}
	if d.Pings.After > 0 {
		options = append(options, grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: d.Pings.After, Timeout: d.Pings.Timeout}))
	}
	stock, err := d.Target.Only(address.String()).Client(options...)
	if err != nil {
		return nil, err
	}
	conn := stock.ActiveConnection()
	c := &stockConn{loop: d.Loop, grpc: conn, ready: func() bool { return conn.GetState() == connectivity.Ready }}
	c.ctx, c.cancel = context.WithCancel(ctx)
	c.calls = c.ctx
	context.AfterFunc(c.ctx, func() { _ = stock.Close() })

	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	conn.Connect()
	for state := conn.GetState(); state != connectivity.Ready; state = conn.GetState() {
		if state == connectivity.TransientFailure || !conn.WaitForStateChange(ctx, state) {
			c.Close()
			return nil, fmt.Errorf("cannot connect to %s", address.Host)
		}
	}
	return c, nil
}

// Call implements Conn.
func (c *stockConn) Call(method string, request, reply proto.Message, done func(error)) {
	ctx, cancel := context.WithTimeout(c.calls, CallTimeout)
	go func() {
		defer cancel()
		err := c.explain(c.grpc.Invoke(ctx, method, request, reply, AnySize))
		c.loop.Post(func() { done(err) })
	}()
}

// Open implements Conn.
func (c *stockConn) Open(method string, like proto.Message, receive func(proto.Message, error)) Stream {
	ctx := c.calls
	s := &stockStream{open: sync.OnceValues(func() (grpc.ClientStream, error) {
		return c.grpc.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method, AnySize)
	})}
	go func() {
		stream, err := s.open()
		for err == nil {
			message := like.ProtoReflect().New().Interface()
			if err = stream.RecvMsg(message); err == nil {
				c.loop.Post(func() { receive(message, nil) })
			}
		}
		c.loop.Post(func() { receive(nil, c.explain(err)) })
	}()
	return s
}

// UseToken implements Conn.
func (c *stockConn) UseToken(token string) {
	c.calls = metadata.AppendToOutgoingContext(c.ctx, rpctypes.TokenFieldNameGRPC, token)
}

// Poll implements Conn. The connection's own goroutines read it.
func (c *stockConn) Poll() {}

// Retired implements Conn.
func (c *stockConn) Retired() bool { return !c.ready() }

// Close implements Conn.
func (c *stockConn) Close() { c.cancel() }

// explain makes any error a gRPC status, as the lean client's are.
func (c *stockConn) explain(err error) error {
	if err != nil && c.ctx.Err() != nil {
		return status.Error(codes.Unavailable, "the connection was closed")
	}
	if _, ok := status.FromError(err); !ok {
		return status.FromContextError(err).Err()
	}
	return err
}

type stockStream struct {
	open func() (grpc.ClientStream, error)
	last chan struct{} // closed when the latest Send is over
}

// Send implements Stream. Each send waits for the one before it.
func (s *stockStream) Send(message proto.Message) {
	previous, sent := s.last, make(chan struct{})
	s.last = sent
	go func() {
		defer close(sent)
		if previous != nil {
			<-previous
		}
		if stream, err := s.open(); err == nil {
			_ = stream.SendMsg(message) // RecvMsg reports the failure
		}
	}()
}

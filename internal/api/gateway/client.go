package gateway

import (
	"cmp"
	"context"
	"errors"
	"io"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/rpc"
)

// replyCopies counts a reply encoded, decoded, as base64, and as JSON in a buffer that grows.
const replyCopies = 6

// passed lists the only metadata of a caller that reaches the gRPC server.
var passed = []string{rpctypes.TokenFieldNameGRPC, rpctypes.TokenFieldNameSwagger, rpctypes.MetadataRequireLeaderKey}

// errReplyDropped must not pass for a refusal, since the call may have been a write.
var errReplyDropped = status.Error(codes.Unavailable, "swapline: the call was carried out, but there is no memory for its reply as JSON; set a limit, or use gRPC")

// client makes each call on behalf of the exchange in its context.
type client struct{}

func (client) Invoke(ctx context.Context, method string, request, reply any, _ ...grpc.CallOption) error {
	c, err := start(ctx, method)
	if err != nil {
		return err
	}
	defer c.Close()
	defer context.AfterFunc(ctx, c.Close)()
	if err := c.SendMsg(request); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	return c.RecvMsg(reply)
}

// NewStream starts a call, which lasts until ctx ends.
func (client) NewStream(ctx context.Context, _ *grpc.StreamDesc, method string, _ ...grpc.CallOption) (grpc.ClientStream, error) {
	c, err := start(ctx, method)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, c.Close)
	return c, nil
}

// A call is a grpc.ClientStream.
type call struct {
	rpc.LocalCall
	exchange *exchange
	ctx      context.Context
}

func start(ctx context.Context, method string) (*call, error) {
	x := ctx.Value(exchangeKey{}).(*exchange)
	outgoing, _ := metadata.FromOutgoingContext(ctx)
	for _, name := range passed {
		if values := outgoing[name]; len(values) > 0 {
			x.caller.Metadata = append(x.caller.Metadata, hpack.HeaderField{Name: name, Value: values[0]})
		}
	}
	local, err := x.gateway.opts.Call(&x.caller, method)
	return &call{local, x, ctx}, err
}

func (c *call) Context() context.Context     { return c.ctx }
func (c *call) Header() (metadata.MD, error) { return nil, nil }
func (c *call) Trailer() metadata.MD         { return nil }

func (c *call) SendMsg(message any) error {
	defer c.exchange.passedOn()
	return c.Send(message.(proto.Message))
}

// CloseSend ends the whole call if a request was refused, since the caller would not hear of that otherwise.
func (c *call) CloseSend() error {
	if c.exchange.dropRequest(); c.exchange.refused() != nil {
		c.Close()
	}
	c.LocalCall.CloseSend()
	return nil
}

// RecvMsg charges for a message until the next call, by when its JSON has been written.
func (c *call) RecvMsg(message any) error {
	c.exchange.reply.Release()
	encoded, err := c.Receive(func(size int) error { return c.reserve(replyCopies * int64(size)) })
	if err != nil {
		return cmp.Or(c.exchange.refused(), status.FromContextError(c.ctx.Err()).Err(), err)
	}
	reply := message.(proto.Message)
	// Each message inside it also has the names of its fields spelled out.
	inner := rpc.DecodedSize(encoded, reply.ProtoReflect().Descriptor()) - len(encoded)
	if err := c.reserve(int64(replyCopies*len(encoded) + 3*inner)); err != nil {
		return err
	}
	return proto.Unmarshal(encoded, reply)
}

func (c *call) reserve(bytes int64) error {
	claim := &c.exchange.reply
	if bytes > memory.LargestClaim() {
		return errReplyDropped
	}
	if claim.TryGrow(bytes) {
		return nil
	}
	ctx, cancel := context.WithTimeout(c.ctx, memoryWait)
	defer cancel()
	if claim.Bytes() > 0 || claim.Await(ctx, bytes) != nil { // waiting would give up the charge for what is already held
		return errReplyDropped
	}
	return nil
}

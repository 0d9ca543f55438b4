package gateway

// This file is a gRPC client for one call. grpc-go's allocates a reply before its size can be charged.

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/rpc"
)

const (
	// prefixSize is that of the flag and the length before each gRPC message.
	prefixSize = 5
	// replyCopies counts a reply encoded, decoded, as base64, and as JSON in a buffer that grows.
	replyCopies = 6
	// memoryWait is how long a reply waits for memory.
	memoryWait = 3 * time.Second
	// window is how much of a reply may be taken from the gRPC server before it is charged.
	window = 64 << 10
)

// passed lists the only metadata of a caller that reaches the gRPC server.
var passed = []string{rpctypes.TokenFieldNameGRPC, rpctypes.TokenFieldNameSwagger, rpctypes.MetadataRequireLeaderKey}

var (
	errReplyDropped = status.Error(codes.ResourceExhausted, "swapline: the call was carried out, but there is no memory for its reply as JSON; set a limit, or use gRPC")
	errCutShort     = status.Error(codes.Unavailable, "swapline: the call was cut short, and may have had its effect")
)

// client makes each call on behalf of the exchange in its context.
type client struct{}

func (c client) Invoke(ctx context.Context, method string, request, reply any, _ ...grpc.CallOption) error {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	call, err := c.NewStream(ctx, &grpc.StreamDesc{}, method)
	if err != nil {
		return err
	}
	_ = errors.Join(call.SendMsg(request), call.CloseSend()) // the reply says why
	if err := call.RecvMsg(reply); !errors.Is(err, io.EOF) {
		return err
	}
	return errCutShort
}

// NewStream starts a call, which lasts until ctx ends.
func (client) NewStream(ctx context.Context, _ *grpc.StreamDesc, method string, _ ...grpc.CallOption) (grpc.ClientStream, error) {
	x := ctx.Value(exchangeKey{}).(*exchange)
	socket, err := x.gateway.opts.Connect(x.caller)
	if err != nil {
		return nil, err
	}
	body, requests := io.Pipe()
	context.AfterFunc(ctx, func() {
		socket.Close()
		body.Close()
	})
	transport := &http.Transport{
		DialContext: func(context.Context, string, string) (net.Conn, error) { return socket, nil },
		Protocols:   new(http.Protocols), DisableCompression: true,
		HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: window, MaxReadFrameSize: 16 << 10},
	}
	transport.Protocols.SetUnencryptedHTTP2(true)
	conn, err := transport.NewClientConn(ctx, "http", "localhost:0")
	if err != nil {
		return nil, rpctypes.ErrGRPCStopped
	}
	request := &http.Request{
		Method: http.MethodPost, URL: &url.URL{Scheme: "http", Host: "localhost", Path: method}, Body: body,
		Header: http.Header{"Content-Type": {"application/grpc"}, "Te": {"trailers"}},
	}
	outgoing, _ := metadata.FromOutgoingContext(ctx)
	for _, name := range passed {
		if values := outgoing.Get(name); len(values) > 0 {
			request.Header.Set(name, values[0])
		}
	}
	c := &call{exchange: x, ctx: ctx, requests: requests, begun: make(chan struct{})}
	go func() {
		defer close(c.begun)
		c.response, c.err = conn.RoundTrip(request.WithContext(ctx)) //nolint:bodyclose // closing the socket ends it
	}()
	return c, nil
}

// A call is a grpc.ClientStream.
type call struct {
	exchange *exchange
	ctx      context.Context
	requests *io.PipeWriter

	begun    chan struct{} // closed once the rest is set
	response *http.Response
	err      error
}

func (c *call) Context() context.Context     { return c.ctx }
func (c *call) Header() (metadata.MD, error) { return nil, nil }
func (c *call) Trailer() metadata.MD         { return nil }

func (c *call) SendMsg(message any) error {
	encoded, err := proto.MarshalOptions{}.MarshalAppend(make([]byte, prefixSize), message.(proto.Message))
	if err != nil {
		return err
	}
	binary.BigEndian.PutUint32(encoded[1:], uint32(len(encoded)-prefixSize))
	if _, err := c.requests.Write(encoded); err != nil {
		return io.EOF
	}
	c.exchange.passedOn()
	return nil
}

// CloseSend ends the whole call if a request was refused, since the caller would not hear of that otherwise.
func (c *call) CloseSend() error {
	c.exchange.dropRequest()
	return c.requests.CloseWithError(c.exchange.refused())
}

// RecvMsg charges for a message until the next call, by when its JSON has been written.
func (c *call) RecvMsg(message any) error {
	claim := &c.exchange.reply
	claim.Release()
	if <-c.begun; c.err != nil {
		return c.failure()
	}
	var prefix [prefixSize]byte
	if _, err := io.ReadFull(c.response.Body, prefix[:]); errors.Is(err, io.EOF) {
		return c.outcome()
	} else if err != nil {
		return c.failure()
	}
	size := int64(binary.BigEndian.Uint32(prefix[1:]))
	if err := c.reserve(replyCopies * size); err != nil {
		return err
	}
	encoded := make([]byte, size)
	if _, err := io.ReadFull(c.response.Body, encoded); err != nil {
		return c.failure()
	}
	reply := message.(proto.Message)
	// Each message inside it also has the names of its fields spelled out.
	inner := int64(rpc.DecodedSize(encoded, reply.ProtoReflect().Descriptor())) - size
	if err := c.reserve(replyCopies*size + 3*inner); err != nil {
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

// outcome returns the call's status, or io.EOF for OK.
func (c *call) outcome() error {
	field := func(name string) string { return cmp.Or(c.response.Trailer.Get(name), c.response.Header.Get(name)) }
	code, err := strconv.ParseUint(field("Grpc-Status"), 10, 32)
	if err != nil {
		return c.failure()
	}
	message, _ := url.PathUnescape(field("Grpc-Message"))
	return cmp.Or(status.Error(codes.Code(code), message), io.EOF)
}

// failure explains a call that ended with no status.
func (c *call) failure() error {
	return cmp.Or(c.exchange.refused(), status.FromContextError(c.ctx.Err()).Err(), errCutShort)
}

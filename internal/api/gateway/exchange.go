package gateway

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/api/clients"
	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/refusal"
	"github.com/swapline/swapline/internal/rpc"
)

const (
	// callBytes is charged for each open call.
	callBytes = 48 << 10
	// A request is held as text, as the decoder's copy, as a message and encoded.
	requestCopies = 5
	// objectBytes is what a JSON object takes beyond its text, once it is decoded.
	objectBytes = 192
	// jsonGrowth allows for base64 and the names of fields, in the limit on a request.
	jsonGrowth = 2
)

type exchangeKey struct{}

// An exchange is one HTTP request and its reply, with the memory that they hold.
type exchange struct {
	http.ResponseWriter
	gateway *Gateway
	place   share
	control *http.ResponseController
	caller  rpc.Caller
	reply   memory.Claim // only for the handler's goroutine
	// part is the most that goes into one Write. Over HTTP/1 each becomes a chunk, and etcd3gw parses a chunk as a whole message.
	part int
	// written counts the bytes that an HTTP/1 connection has taken.
	written func() int64

	// A streamed request is read by another goroutine, which may outlive the handler.
	mu      sync.Mutex
	request memory.Claim
	whole   bytes.Reader // a body of known length
	// unsent is the JSON that has been read since a message was last passed on, and cost what it takes to decode.
	// The claim stays at the highest cost so far, since the decoder keeps its buffer.
	unsent, cost int
	refusal      error
	ended        bool
}

func (g *Gateway) begin(w http.ResponseWriter, r *http.Request) (*exchange, error) {
	place := g.places.of(r)
	if !place.enter() {
		return nil, refusal.TooMany(refusal.Gateway)
	}
	x := &exchange{ResponseWriter: w, gateway: g, place: place, control: http.NewResponseController(w), caller: rpc.Caller{Address: r.RemoteAddr}}
	agent := cmp.Or(r.UserAgent(), clients.NoAgent)
	x.caller.Metadata = []hpack.HeaderField{{Name: clients.GatewayAgent, Value: agent}}
	// An HTTP/2 connection has an account. One of HTTP/1 has one request at a time.
	if stream := rpc.StreamOf(r.Context()); stream != nil {
		x.caller.Account, x.part = stream.Account(), piece
	} else {
		x.caller.Account, x.part = g.opts.Memory.NewAccount(), math.MaxInt32
	}
	x.written = func() int64 { return rpc.Written(r.Context()) }
	x.request, x.reply = x.caller.Account.Claim(), x.caller.Account.Claim()
	return x, nil
}

func (x *exchange) end() {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.ended = true
	x.request.Release()
	x.reply.Release()
	x.place.leave()
}

// body returns the request's body. One of known length is read at once. Any other
// may be a stream that goes on while replies are written, and so is its connection's last.
func (x *exchange) body(r *http.Request) (io.ReadCloser, error) {
	charged := requestReader{x, r.Body}
	if r.ContentLength < 0 {
		x.Header().Set("Connection", "close")
		return requestBody{io.NopCloser(charged), x}, x.control.EnableFullDuplex()
	}
	whole, err := io.ReadAll(charged)
	if _, refused := status.FromError(err); !refused {
		err = status.Errorf(codes.InvalidArgument, "swapline: cannot read the request: %v", err)
	}
	x.whole.Reset(whole)
	return requestBody{io.NopCloser(&x.whole), x}, err
}

type requestBody struct {
	io.ReadCloser
	exchange *exchange
}

// strictJSON refuses the exchange of a request that it cannot decode. grpc-gateway would only stop
// reading a stream, which would then stay open in silence, even after its caller had gone.
type strictJSON struct{ *runtime.JSONPb }

func (j strictJSON) NewDecoder(body io.Reader) runtime.Decoder {
	x, decoder := body.(requestBody).exchange, j.JSONPb.NewDecoder(body)
	return runtime.DecoderFunc(func(request any) error {
		err := decoder.Decode(request)
		if err != nil && !errors.Is(err, io.EOF) {
			x.mu.Lock()
			defer x.mu.Unlock()
			x.refusal = cmp.Or(x.refusal, status.Error(codes.InvalidArgument, strings.ToValidUTF8(err.Error(), "?")))
		}
		return err
	})
}

type requestReader struct {
	*exchange
	body io.Reader
}

func (r requestReader) Read(p []byte) (int, error) {
	defer r.dropIfStalled(func() bool { return r.request.Bytes() > memory.Allowance && r.gateway.opts.Memory.Short() })()
	n, err := r.body.Read(p[:min(len(p), piece)])
	if refusal := r.payFor(p[:n]); refusal != nil {
		return 0, refusal
	}
	return n, err
}

// payFor charges for decoding more of the request.
func (x *exchange) payFor(text []byte) error {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.cost += requestCopies*len(text) + objectBytes*bytes.Count(text, []byte("{"))
	switch x.unsent += len(text); {
	case x.ended:
		return context.Canceled
	case x.refusal != nil:
	case x.unsent > jsonGrowth*x.gateway.opts.MaxRequest:
		x.refusal = rpctypes.ErrGRPCRequestTooLarge
	case !x.request.TryGrow(int64(x.cost)) || x.request.Oversize():
		x.request.Release()
		x.refusal = refusal.TooMany(refusal.Memory)
	}
	return x.refusal
}

// passedOn follows each message of a request.
func (x *exchange) passedOn() {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.unsent, x.cost = 0, 0
}

// dropRequest follows the last, after which the call may stay open for any time.
func (x *exchange) dropRequest() {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.whole.Reset(nil)
	x.request.Release()
}

func (x *exchange) refused() error {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.refusal
}

// Write sends a reply, or one message of a stream.
func (x *exchange) Write(p []byte) (written int, err error) {
	x.reply.StepAside(min(x.reply.Bytes(), int64(cap(p)+len(p)))) // only the JSON is left, and the message that it was made from
	for part := range slices.Chunk(p, x.part) {
		stop := x.dropIfStalled(x.replyInTheWay())
		n, err := x.ResponseWriter.Write(part)
		stop()
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

// FlushError is how grpc-gateway ends each message of a stream.
func (x *exchange) FlushError() error {
	defer x.dropIfStalled(x.replyInTheWay())()
	return x.control.Flush()
}

// replyInTheWay returns a test of whether others need the memory that the present reply holds.
func (x *exchange) replyInTheWay() func() bool {
	pool, oversize := x.gateway.opts.Memory, x.reply.Oversize()
	return func() bool { return pool.Short() || oversize && pool.OversizeWanted() }
}

// dropIfStalled hangs up on the client if it holds memory that others need, and takes less than a piece in a whole
// stallTime before stop is called. inTheWay is called under mu. Package rpc does this for HTTP/2.
func (x *exchange) dropIfStalled(inTheWay func() bool) (stop func()) {
	x.mu.Lock()
	defer x.mu.Unlock()
	var timer *time.Timer
	stopped, written := false, x.written()
	timer = time.AfterFunc(stallTime, func() {
		x.mu.Lock()
		defer x.mu.Unlock()
		before := written
		switch written = x.written(); {
		case stopped || x.ended:
		case written-before < piece && inTheWay():
			_ = errors.Join(x.control.SetReadDeadline(time.Now()), x.control.SetWriteDeadline(time.Now()))
		default:
			timer.Reset(stallTime)
		}
	})
	return func() {
		x.mu.Lock()
		defer x.mu.Unlock()
		stopped = true
		timer.Stop()
	}
}

package client

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"
	"unique"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/api/v3/version"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/clientwire/rules"
)

// HTTP/2's defaults, which grpc-go starts from too.
const (
	frameHeaderBytes = 9
	maxFrameBytes    = 16 << 10
	initialWindow    = 65535
	headerTableBytes = 4096
	// keptBufferBytes is how much a loop's connections keep in idle buffers of one kind, in equal shares.
	keptBufferBytes = 32 << 20
)

// leanConn is the sending half of a lean connection; frames.go has the other.
type leanConn struct {
	loop   *Loop
	socket socket
	origin unique.Handle[origin]
	err    error // set once the connection is broken
	// greeted is called once: with nil at the server's first settings, or else with err.
	greeted   func(error)
	onFail    func()     // if set, is called before its calls and streams end
	handshake *handshake // until it is over
	token     *field     // from UseToken
	retired   bool
	heard     time.Time // when input last came
	// unread is how long the server's parts of the handshake, and its greeting, lay in the socket.
	unread time.Duration

	streams streamTable
	nextID  uint32
	headers headerTable
	decoder *hpack.Decoder
	noTable bool // the last block that it decoded left it none

	out          []byte
	flushQueued  bool
	window       int // what the server will still accept on the connection
	streamWindow int // and at first on each stream

	partial []byte // the start of a frame whose end has not arrived
	inflow  inflow
	inLine  [lines]bool
	header  headerBlock
}

func newLeanConn(loop *Loop) *leanConn {
	c := &leanConn{
		loop: loop, socket: socket{fd: noSocket},
		headers: headerTable{limit: headerTableBytes}, nextID: 1, window: initialWindow, streamWindow: initialWindow,
		inflow: inflow{window: initialWindow},
	}
	c.streams.twoWay, c.streams.calls = c.streams.few[:0:2], c.streams.few[2:2]
	c.streams.ids = c.streams.fewIDs[:0]
	c.decoder = hpack.NewDecoder(headerTableBytes, c.header.add)
	return c
}

func (c *leanConn) begin(fd int, to origin, greeted func(error)) {
	c.socket.fd, c.origin, c.greeted = fd, unique.Make(to), greeted
	c.loop.After(CallTimeout, func() {
		if c.greeted != nil {
			c.Poll()
		}
		if c.greeted != nil {
			c.fail(errors.New("no greeting before the deadline"))
		}
	})
	c.loop.add(c)
	if err := c.loop.poll(unix.EPOLL_CTL_ADD, c.socket.fd, unix.EPOLLIN|unix.EPOLLOUT|unix.EPOLLRDHUP|unix.EPOLLET); err != nil {
		c.fail(err)
		return
	}
	if c.handshake != nil {
		c.needsFlush() // for its hello
	} else {
		c.writePreface()
	}
}

func (c *leanConn) writePreface() {
	if c.inflow.fixed {
		c.widen(rules.StreamWindow, rules.ConnectionWindow)
	} else {
		c.writeFrame(http2.FrameSettings, 0, 0, nil)
	}
	c.out = slices.Insert(c.out, 0, []byte(http2.ClientPreface)...)
}

func (c *leanConn) greet(err error) {
	if greeted := c.greeted; greeted != nil {
		c.greeted = nil
		greeted(err)
	}
}

// Unread returns how much of the time that a dial took was the loop's own delay in reading. It takes nil too.
func Unread(conn Conn) time.Duration {
	if lean, ok := conn.(*leanConn); ok {
		return lean.unread
	}
	return 0
}

// Call implements Conn.
func (c *leanConn) Call(method string, request, reply proto.Message, done func(error)) {
	c.call(method, request, reply, done)
}

func (c *leanConn) call(method string, request, reply proto.Message, done func(error)) *leanStream {
	s := &leanStream{conn: c, reply: reply, done: done, deadline: time.Now().Add(CallTimeout)}
	if c.open(method, s) {
		s.inCalls = c.loop.calls.PushBack(s)
		s.Send(request)
	}
	return s
}

// Open implements Conn.
func (c *leanConn) Open(method string, like proto.Message, receive func(proto.Message, error)) Stream {
	s := &leanStream{conn: c, reply: like, receive: receive, done: func(err error) { receive(nil, err) }}
	c.open(method, s)
	return s
}

// UseToken implements Conn.
func (c *leanConn) UseToken(token string) {
	c.token = c.loop.fields.private(rpctypes.TokenFieldNameGRPC, token)
	c.headers.forget(c.token)
}

// Poll implements Conn.
func (c *leanConn) Poll() { c.read(time.Now()) }

// hasInput reports whether the connection is in line to be read.
func (c *leanConn) hasInput() bool { return c.inLine != [lines]bool{} }

// Retired implements Conn.
func (c *leanConn) Retired() bool { return c.retired || c.err != nil }

// Close implements Conn.
func (c *leanConn) Close() { c.fail(errors.New("closed by the client")) }

func (c *leanConn) open(method string, s *leanStream) bool {
	if c.err != nil {
		s.ended = true
		c.loop.After(0, func() { s.done(c.err) })
		return false
	}
	s.id, s.window = c.nextID, c.streamWindow
	c.nextID += 2
	c.streams.add(s)

	c.writeHeaders(method, s)
	return true
}

// recycle empties a buffer, and lets it go if it is over the connection's share.
func (c *leanConn) recycle(buffer []byte) []byte {
	if cap(buffer)*c.loop.open > keptBufferBytes {
		return nil
	}
	return buffer[:0]
}

func (c *leanConn) writeHeaders(method string, s *leanStream) {
	start := len(c.out)
	c.writeFrame(http2.FrameHeaders, http2.FlagHeadersEndHeaders, s.id, nil)
	c.out = c.headers.appendStart(c.out)
	fields := c.fieldsOf(method)
	c.writeFields(fields.before...)
	if s.unary() {
		c.writeFields(fields.deadlines[rand.IntN(len(fields.deadlines))])
	}
	if c.token != nil {
		c.writeFields(c.token)
	}
	c.writeFields(fields.after...)
	putLength(c.out[start:], len(c.out)-start-frameHeaderBytes)
}

// origin is where a connection goes, and as whom.
type origin struct{ scheme, host, token string }

// callKind is all that a call's headers depend on.
type callKind struct {
	method string
	origin unique.Handle[origin]
}

// callFields are the headers that grpc-go sends. Its deadline differs by some
// microseconds from call to call, so the server often has a new field to decode.
type callFields struct {
	before, after []*field
	deadlines     [50]*field
}

func (c *leanConn) fieldsOf(method string) *callFields {
	kind, get := callKind{method, c.origin}, c.loop.fields.get
	if known := c.loop.callFields[kind]; known != nil {
		return known
	}
	to := c.origin.Value()
	fields := &callFields{before: []*field{
		get(":method", "POST"), get(":scheme", to.scheme), get(":path", method), get(":authority", to.host),
		get("content-type", "application/grpc"), get("user-agent", "grpc-go/"+grpc.Version), get("te", "trailers"),
	}}
	for i := range fields.deadlines {
		fields.deadlines[i] = get("grpc-timeout", strconv.FormatInt(CallTimeout.Microseconds()-int64(i), 10)+"u")
	}
	if to.token != "" {
		fields.after = append(fields.after, get(rpctypes.TokenFieldNameGRPC, to.token))
	}
	fields.after = append(fields.after, get(rpctypes.MetadataClientAPIVersionKey, version.APIVersion))
	c.loop.callFields[kind] = fields
	return fields
}

func (c *leanConn) writeFields(fields ...*field) {
	for _, f := range fields {
		c.out = c.headers.appendField(c.out, f)
	}
}

func (c *leanConn) writeFrame(kind http2.FrameType, flags http2.Flags, stream uint32, payload []byte) {
	if spare := c.loop.spareOutput; c.out == nil && len(spare) > 0 {
		c.out, c.loop.spareOutput = spare[len(spare)-1], spare[:len(spare)-1]
	}
	start := len(c.out)
	c.out = append(c.out, 0, 0, 0, byte(kind), byte(flags))
	putLength(c.out[start:], len(payload))
	c.out = append(binary.BigEndian.AppendUint32(c.out, stream), payload...)
	c.needsFlush()
}

func (c *leanConn) writeNumber(kind http2.FrameType, stream uint32, number int) {
	var payload [4]byte
	binary.BigEndian.PutUint32(payload[:], uint32(number))
	c.writeFrame(kind, 0, stream, payload[:])
}

func putLength(frame []byte, length int) {
	frame[0], frame[1], frame[2] = byte(length>>16), byte(length>>8), byte(length)
}

func (c *leanConn) needsFlush() {
	if !c.flushQueued {
		c.flushQueued = true
		c.loop.unflushed = append(c.loop.unflushed, c)
	}
}

func (c *leanConn) flush() {
	c.flushQueued = false
	if c.err != nil {
		return
	}
	err := c.socket.send(c.out)
	if c.out != nil {
		c.loop.spareOutput, c.out = append(c.loop.spareOutput, c.out[:0]), nil
	}
	if err != nil {
		c.fail(err)
	}
}

func (c *leanConn) fail(cause error) {
	if c.err != nil {
		return
	}
	c.err = status.Errorf(codes.Unavailable, "connection to %s: %v", c.origin.Value().host, cause)
	if c.handshake != nil {
		c.handshake.stop()
	}
	c.greet(c.err)
	if errors.Is(cause, errSilent) { // thousands fail together, and their calls are more pressing than their sockets
		c.loop.After(0, c.release)
	} else {
		c.release()
	}
	if c.onFail != nil {
		c.onFail()
	}
	for _, s := range c.streams.all() {
		s.end(c.err)
	}
}

func (c *leanConn) release() {
	c.loop.remove(c)
	c.socket.close()
}

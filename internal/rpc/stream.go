package rpc

import (
	"cmp"
	"context"
	"io"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/memory"
)

// Stream is one call, unary or streaming. It implements grpc.ServerStream.
// Any number of goroutines may send on it.
type Stream struct {
	next *Stream // in its bucket of conn.streams; guarded by conn.mu
	pipe

	// Set before the handler starts.
	method      *method // nil for plain HTTP and unknown methods
	started     time.Time
	deadline    time.Time
	request     []byte                    // of a unary call, on its way to a worker
	parking     *parking                  // set by the handler
	takeInline  func(message []byte) bool // likewise
	contextOnce sync.Once
	ctx         context.Context
	unhurried   bool
	inline      bool // an InlineHandler has it
	crowded     bool // its connection had other unary calls in progress when it began

	// Guarded by conn.mu.
	cancel      context.CancelFunc
	head        *requestHead // see Call.Head
	ifDropped   error        // see IfReplyIsDropped
	parked      bool         // admitted, and with no goroutine now
	requestSize int          // for the budget
}

// StreamOf returns the stream that a handler's context belongs to, or nil.
func StreamOf(ctx context.Context) *Stream {
	t, _ := grpc.ServerTransportStreamFromContext(ctx).(*transportStream)
	return (*Stream)(t)
}

// Context returns a context with the call's metadata, peer and deadline, which
// ends with the call. It is built on first use.
func (s *Stream) Context() context.Context {
	s.contextOnce.Do(func() {
		ctx := grpc.NewContextWithServerTransportStream((*callContext)(s), (*transportStream)(s))
		var cancel context.CancelFunc
		if s.deadline.IsZero() {
			s.ctx, cancel = context.WithCancel(ctx)
		} else {
			s.ctx, cancel = context.WithDeadline(ctx, s.deadline)
		}
		s.conn.mu.Lock()
		defer s.conn.mu.Unlock()
		if s.cancel = cancel; s.ended {
			cancel()
		}
	})
	return s.ctx
}

// Method returns the call's full name, as in "/package.Service/Method".
func (s *Stream) Method() string { return s.method.name }

// Abandoned reports whether the client has left, or its deadline has passed.
func (s *Stream) Abandoned() bool {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	return s.ended || s.pastDeadline()
}

// pastDeadline reads only the monotonic clock, which costs half as much as time.Now.
func (s *Stream) pastDeadline() bool { return !s.deadline.IsZero() && time.Until(s.deadline) < 0 }

// Hold finishes a call that an InlineHandler took, with a reply or an error. It
// does not block, and nothing need leave until Deliver is called. Replies that
// are held together share a write if they share a connection.
func (s *Stream) Hold(reply proto.Message, err error) { s.reply(reply, err, true) }

// HoldEncoded is Hold for a reply that encodes itself.
func (s *Stream) HoldEncoded(reply Encoder) { s.reply(reply, nil, true) }

// Deliver sends a reply that was held.
func (s *Stream) Deliver() {
	c := s.conn
	c.mu.Lock()
	defer c.unlock()
	if c.flushDue && !c.inTurn {
		c.flush()
	}
}

func (s *Stream) reply(reply any, err error, hold bool) {
	var b *buffer
	if err == nil && s.method.reads && s.pastDeadline() {
		err = context.DeadlineExceeded
	}
	if err == nil {
		b, err = s.encode(reply)
	}
	if err == nil && !hold {
		if f := s.spill(b); f != nil {
			b = nil
			err = s.sendSpill(f)
		}
	}
	s.conn.mu.Lock()
	defer s.conn.unlock()
	if err == nil && b != nil {
		err = s.send(b, 1)
	}
	s.end(err)
	s.release()
	if c := s.conn; hold && c.out != nil && len(c.out.bytes) < writeSize {
		c.flushDue = true
	}
}

// End ends a streaming call with this error, or with OK, unless it has already ended.
func (s *Stream) End(err error) {
	s.conn.mu.Lock()
	defer s.conn.unlock()
	s.end(err)
}

// SendMsg sends a message, first waiting until the one before it has left.
func (s *Stream) SendMsg(message any) error {
	b, err := s.encode(message)
	if err != nil {
		s.End(err)
		return err
	}
	return s.awaitAndSend(b, 1, 0)
}

func (s *Stream) awaitAndSend(b *buffer, messages int, slack time.Duration) error {
	c := s.conn
	c.mu.Lock()
	defer c.unlock()
	s.awaitSent()
	rides, first := c.mayRide(slack), c.out == nil
	err := s.send(b, messages)
	if c.ride.others = slack == 0; rides && err == nil {
		c.awaitRide(slack, first)
	}
	return err
}

// send needs conn.mu, and takes over b.
func (s *Stream) send(b *buffer, messages int) error {
	c := s.conn
	if size := len(b.bytes); !s.ended && (size > s.window || !c.hasRoom()) {
		if err := s.payToQueue(size); err != nil {
			s.end(err)
		}
	}
	if s.ended {
		b.release()
		return s.endError()
	}
	c.ride.others = true
	s.noteSent(messages, len(b.bytes)-messages*prefixSize)
	s.write(b)
	s.settleClaim()
	return nil
}

// IfReplyIsDropped sets the error that ends a unary call, in place of Unavailable, if its reply finds no room.
func (s *Stream) IfReplyIsDropped(err error) {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.ifDropped = err
}

// payToQueue returns an error if the connection may not queue a message. It needs conn.mu. A stream's
// next message is refused only for what the connection holds already.
func (s *Stream) payToQueue(size int) (err error) {
	c := s.conn
	switch unary := s.method != nil && !s.streaming(); {
	case unary && !s.claim.TryGrow(int64(size)) && !c.affordsCall(size):
		err = cmp.Or(s.ifDropped, errReplyDropped)
	case !unary && c.queued() > memory.Allowance && (s.offers && !c.affords(0) || !c.affordsCall(0)):
		err = errOverloaded
	default:
		return nil
	}
	c.server.metrics.shed.Inc()
	return err
}

// RecvMsg waits for the client's next message. It returns io.EOF after the
// last; any other error ends the call. A large message is charged until the handler waits for the next.
func (s *Stream) RecvMsg(message any) error {
	input, err := s.awaitMessage()
	if err != nil {
		return err
	}
	if err = s.decode(input, message); err != nil {
		s.End(err)
	}
	return err
}

func (s *Stream) awaitMessage() ([]byte, error) {
	s.conn.mu.Lock()
	defer s.conn.unlock()
	if s.method.stream.ClientStreams {
		s.dropRequest()
	}
	for !s.receivable() {
		s.changed.Wait()
	}
	if !s.ended && len(s.input) > 0 && !hasMessage(s.input) {
		s.end(status.Error(codes.Internal, "rpc: the request ended inside a message"))
	}
	if s.ended {
		return nil, s.endError()
	}
	if len(s.input) == 0 {
		s.sawEOF = true
		return nil, io.EOF
	}
	message := s.takeMessage()
	if err := s.checkInput(); err != nil {
		s.end(err)
		return nil, err
	}
	s.noteReceived(message)
	return message, nil
}

var errHeadersSent = status.Error(codes.Internal, "rpc: the response headers have already been sent")

// SetHeader adds to the response headers.
func (s *Stream) SetHeader(md metadata.MD) error {
	s.conn.mu.Lock()
	defer s.conn.unlock()
	return s.addHeader(md)
}

// SendHeader adds to the response headers, and sends them.
func (s *Stream) SendHeader(md metadata.MD) error {
	s.conn.mu.Lock()
	defer s.conn.unlock()
	err := s.addHeader(md)
	if err == nil {
		s.writeResponseHeaders()
	}
	return err
}

// SetTrailer adds to the trailers.
func (s *Stream) SetTrailer(md metadata.MD) {
	s.conn.mu.Lock()
	defer s.conn.unlock()
	s.trailer = metadata.Join(s.trailer, md)
}

// transportStream is a Stream in the form that grpc.SetHeader and its kin
// look for in a context.
type transportStream Stream

func (t *transportStream) Method() string                  { return t.method.name }
func (t *transportStream) SetHeader(md metadata.MD) error  { return (*Stream)(t).SetHeader(md) }
func (t *transportStream) SendHeader(md metadata.MD) error { return (*Stream)(t).SendHeader(md) }

func (t *transportStream) SetTrailer(md metadata.MD) error {
	(*Stream)(t).SetTrailer(md)
	return nil
}

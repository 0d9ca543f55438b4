package rpc

import (
	"io"
	"sync"
	"time"

	"golang.org/x/net/http2/hpack"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/memory"
)

var (
	errStopping = status.Error(codes.Unavailable, "rpc: server is stopping")
	errCutShort = status.Error(codes.Unavailable, "rpc: the reply was cut short")
)

// A Caller is a client on whose behalf this process makes a call. It has no certificate.
type Caller struct {
	Address  string
	Metadata []hpack.HeaderField
	// Account is charged as a connection's would be.
	Account *memory.Account
}

// Network implements net.Addr.
func (*Caller) Network() string { return "local" }

func (c *Caller) String() string { return c.Address }

// A LocalCall is the client's end of a call from inside the process. It is checked, admitted,
// charged and counted like any other. Its connection has no socket and its stream no window,
// so each reply stays queued until Receive takes it.
//
// One goroutine may send while another receives. Errors are gRPC statuses.
type LocalCall struct{ stream *Stream }

// localParsers stand in for the poller's. Only their passes are used.
var localParsers = sync.Pool{New: func() any { return new(parser) }}

// Call starts a call, which must be closed.
func (s *Server) Call(caller *Caller, fullMethod string) (LocalCall, error) {
	if !s.startAccepting() {
		return LocalCall{}, errStopping
	}
	s.open.Add(1)
	s.accepting.Done()
	c := &conn{server: s, account: caller.Account, sock: socket{remote: caller}, phase: socketless, awaited: unix.EPOLLIN}
	stream := c.newStream(0, &metadataSet{fields: caller.Metadata, grpc: true}, time.Now())
	stream.eager.Store(true) // a goroutine waits for it, so gathering would save no wake-up
	call := LocalCall{stream}
	call.asPoller(func() {
		if err := stream.route(request{path: fullMethod}); err != nil {
			stream.end(err)
		}
		stream.startIfStreaming()
	})
	return call, nil
}

func (l LocalCall) asPoller(step func()) {
	p := localParsers.Get().(*parser)
	defer localParsers.Put(p)
	c := l.stream.conn
	c.mu.Lock()
	defer c.unlock()
	p.pass, c.parser = pass{}, p
	step()
	c.parser = nil
}

// Send passes on a request, once the handler has taken the one before. It returns
// io.EOF if the call is over, and Receive then says why.
func (l LocalCall) Send(request proto.Message) error {
	b, err := marshal(request, proto.Size(request))
	if err != nil {
		return err
	}
	defer b.release()
	s := l.stream
	l.asPoller(func() {
		for len(s.input) > 0 {
			s.changed.Wait()
		}
		if s.ended || s.inputEnded {
			err = io.EOF
			return
		}
		s.onInput(b.bytes, !s.streaming())
	})
	return err
}

// CloseSend says that no request follows.
func (l LocalCall) CloseSend() {
	l.asPoller(func() {
		if !l.stream.inputEnded {
			l.stream.onInput(nil, true)
		}
	})
}

// Receive returns the next reply, encoded, or io.EOF after the last. pay hears
// its size before it is allocated, and may refuse it. The call is of no use after an error.
func (l LocalCall) Receive(pay func(size int) error) ([]byte, error) {
	var prefix [prefixSize]byte
	if !l.fill(prefix[:]) {
		if outcome := l.stream.outcome; outcome != nil { // which no longer changes
			return nil, outcome.Err()
		}
		return nil, io.EOF
	}
	size := messageSize(prefix[:]) - prefixSize
	if err := pay(size); err != nil {
		return nil, err
	}
	reply := make([]byte, size)
	if !l.fill(reply) {
		return nil, errCutShort
	}
	return reply, nil
}

// fill reports false if the call ends first.
func (l LocalCall) fill(p []byte) bool {
	s := l.stream
	s.conn.mu.Lock()
	defer s.conn.unlock()
	for len(p) > 0 {
		switch {
		case len(s.unsent) > 0:
			n := copy(p, s.unsent)
			if p, s.unsent = p[n:], s.unsent[n:]; len(s.unsent) == 0 {
				s.onSent()
			}
		case s.ended:
			return false
		default:
			s.conn.settle() // waiting lets go of the lock without that
			s.changed.Wait()
		}
	}
	return true
}

// Close cancels the call, unless it is over. Any goroutine may call it, any number of times.
func (l LocalCall) Close() {
	c := l.stream.conn
	c.mu.Lock()
	defer c.unlock()
	if c.phase != closed {
		c.phase = closed
		l.stream.drop()
		c.server.open.Done()
	}
}

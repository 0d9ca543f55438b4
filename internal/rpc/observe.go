package rpc

import (
	"net"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	// SlowCall is how long a unary call may take before an Observer hears of it.
	SlowCall = 300 * time.Millisecond
	// headBytes is how much of its request a call keeps, which is enough for most keys and ranges.
	headBytes = 95
)

// A Call is what an [Observer] or a [Tap] may know of one. It is only lent.
type Call struct {
	Method string // "/package.Service/Method"
	Client net.Addr
	// Stream is nil for a call that was refused unread. Only its Metadata, TLS and Proxied may be used.
	Stream *Stream
	// Head is the start of the first request, encoded, unless that was compressed or never came.
	Head      []byte
	Streaming bool
}

// An Observer hears of what goes wrong. Its methods run with a connection locked, and must not block.
type Observer interface {
	// Ended is for a call that failed, or was unary and slow. A nil outcome is OK.
	Ended(call Call, outcome *status.Status, took time.Duration)
	// HandshakeFailed is for a TLS handshake, whatever the reason.
	HandshakeFailed(client net.Addr, err error)
}

// A Tap counts traffic: requests, and bytes of messages in either direction. It runs
// with a connection locked, on any number of goroutines, and must not block.
type Tap func(call Call, requests, bytes int)

// SetTap replaces the server's tap. With nil there is none.
func (s *Server) SetTap(tap Tap) {
	if tap == nil {
		s.tap.Store(nil)
	} else {
		s.tap.Store(&tap)
	}
}

// requestHead is the start of a request, kept in the stream so that it costs no allocation.
type requestHead struct {
	bytes [headBytes]byte
	size  uint8
}

// Client returns the address that the call came from.
func (s *Stream) Client() net.Addr { return s.conn.sock.remote }

// Call describes the stream to its handler. A streaming one must have received its first message.
func (s *Stream) Call() Call {
	return Call{Method: s.method.name, Client: s.Client(), Stream: s, Head: s.head.bytes[:s.head.size], Streaming: s.streaming()}
}

// noteRequest takes a whole message that has arrived. It needs conn.mu.
func (s *Stream) noteRequest(message []byte) {
	if s.head.size == 0 && message[0] == 0 {
		s.head.size = uint8(copy(s.head.bytes[:], message[prefixSize:]))
	}
	s.tell(1, len(message)-prefixSize)
}

// tell passes traffic to the tap, if there is one. It needs conn.mu.
func (s *Stream) tell(requests, bytes int) {
	if tap := s.conn.server.tap.Load(); tap != nil {
		(*tap)(s.Call(), requests, bytes)
	}
}

// noteEnd needs conn.mu.
func (s *Stream) noteEnd() {
	code, took := s.outcome.Code(), time.Since(s.started)
	s.method.stats.onEnd(code, took)
	if code == codes.OK && (took < SlowCall || s.streaming()) {
		return
	}
	if observer := s.conn.server.opts.Observer; observer != nil {
		observer.Ended(s.Call(), s.outcome, took)
	}
}

// noteUnopened is noteRequest and noteEnd for a call that was refused without a stream.
func (c *conn) noteUnopened(m *method) {
	m.stats.onStart()
	m.stats.onEnd(codes.ResourceExhausted, 0)
	call := Call{Method: m.name, Client: c.sock.remote}
	if tap := c.server.tap.Load(); tap != nil {
		(*tap)(call, 1, 0)
	}
	if observer := c.server.opts.Observer; observer != nil {
		observer.Ended(call, c.server.refusal.status, 0)
	}
}

func (s *Server) noteFailedHandshake(client net.Addr, err error) {
	if s.opts.Observer != nil && s.draining.Err() == nil {
		s.opts.Observer.HandshakeFailed(client, err)
	}
}

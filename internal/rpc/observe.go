package rpc

import (
	"net"
	"time"

	"google.golang.org/grpc/status"
)

// headBytes is how much of its request a call keeps, which is enough for most keys and ranges.
const headBytes = 127

// A Call is what an [Observer] or a [Tap] may know of one. It is only lent.
type Call struct {
	Method string // "/package.Service/Method"
	Client net.Addr
	// Only the Door, Metadata and TLS of Stream may be used.
	Stream *Stream
	// Head is the start of a unary call's request, encoded. One that an InlineHandler took may have none.
	Head      []byte
	Streaming bool
	// Took is set only for the last time that a Tap hears of a call, which counts no traffic.
	Took time.Duration
}

// An Observer hears of each call that failed, or was unary and slow. A nil outcome is OK. Of slow calls that
// arrived and ended together, it hears of the first. It runs with a connection locked, and must not block.
type Observer func(call Call, outcome *status.Status, took time.Duration)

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

type requestHead struct {
	bytes [headBytes]byte
	size  uint8
}

// Client returns the address that the call came from.
func (o *origin) Client() net.Addr { return o.conn.sock.remote }

// Age returns how long ago the call began.
func (s *Stream) Age() time.Duration { return time.Since(s.started) }

// Call describes the stream to its handler.
func (s *Stream) Call() Call {
	call := Call{Method: s.method.name, Client: s.Client(), Stream: s, Streaming: s.streaming()}
	if s.head != nil {
		call.Head = s.head.bytes[:s.head.size]
	}
	return call
}

// KeepHead gives a call that an InlineHandler took its [Call.Head].
func (s *Stream) KeepHead(request []byte) {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.keepHead(request)
}

func (s *Stream) keepHead(request []byte) {
	if s.head == nil {
		s.head = new(requestHead)
		s.head.size = uint8(copy(s.head.bytes[:], request))
	}
}

// noteReceived takes a whole message with its prefix. Like the other notes, it needs conn.mu.
func (s *Stream) noteReceived(message []byte) {
	s.conn.tally.countReceived(s.method, message)
	if tap := s.conn.server.tap.Load(); tap != nil {
		if message[0] == 0 && (!s.streaming() || !s.method.stream.ClientStreams) {
			s.keepHead(message[prefixSize:])
		}
		(*tap)(s.Call(), 1, len(message)-prefixSize)
	}
}

func (s *Stream) noteSent(messages, bytes int) {
	s.conn.tally.countSent(s.method, messages, bytes)
	if tap := s.conn.server.tap.Load(); tap != nil && s.method != nil {
		(*tap)(s.Call(), 0, bytes)
	}
}

func (s *Stream) noteEnd() {
	c := s.conn
	c.tally.countEnd(s)
	if tap := c.server.tap.Load(); tap != nil && s.head != nil {
		call := s.Call()
		call.Took = s.Age()
		(*tap)(call, 0, 0)
	}
	if c.server.opts.Observer == nil || s.outcome == nil && (s.streaming() || c.tally.ok > 1) {
		return
	}
	if took := time.Since(s.started); s.outcome != nil || took >= SlowCall {
		c.server.opts.Observer(s.Call(), s.outcome, took)
	}
}

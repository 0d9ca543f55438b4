package rpc

import (
	"bytes"

	"golang.org/x/net/http2"

	"github.com/swapline/swapline/internal/memory"
)

// A sender is the half of a stream that keeps a reply until flow control lets it leave. It is guarded by conn.mu.
type sender struct {
	unsent      []byte       // the rest of one message
	unsentSize  int          // for the budget
	unsentClaim memory.Claim // only if that message is oversize
	window      int
	partsDue    int  // bytes of the message that was begun
	inQueue     bool // in conn.waiting
}

func (out *sender) awaitAndSend(s *Stream, b *buffer) error {
	s.conn.mu.Lock()
	defer s.conn.unlock()
	out.awaitSent(s)
	return out.send(s, b)
}

// awaitSent needs conn.mu.
func (out *sender) awaitSent(s *Stream) {
	for len(out.unsent) > 0 && !s.ended {
		s.changed.Wait()
	}
}

// send needs conn.mu, and takes over b.
func (out *sender) send(s *Stream, b *buffer) error {
	c := s.conn
	if size := len(b.bytes); !s.ended && (size > out.window || !c.hasRoom()) {
		if err := out.payToQueue(s, size); err != nil {
			s.end(err)
		}
	}
	if s.ended {
		b.release()
		return s.endError()
	}
	s.countSent(len(b.bytes) - prefixSize)
	out.write(s, b)
	out.settleClaim(s)
	return nil
}

// payToQueue returns an error if the connection may not queue a message. It needs conn.mu. A stream's
// next message is refused only for what the connection holds already.
func (out *sender) payToQueue(s *Stream, size int) (err error) {
	c := s.conn
	switch unary := s.method != nil && !s.streaming(); {
	case unary && !s.claim.TryGrow(int64(size)) && !c.affords(size):
		err = errReplyDropped
	case !unary && c.queued() > memory.Allowance && !c.affords(0):
		err = errOverloaded
	default:
		return nil
	}
	c.server.metrics.shed.Inc()
	return err
}

// settleClaim follows the queueing of a message that the claim paid for. Its
// connection's account has the unsent bytes from then on. It needs conn.mu.
func (out *sender) settleClaim(s *Stream) {
	if s.claim.Oversize() && len(out.unsent) > 0 {
		out.unsentClaim, out.unsentSize = s.claim.Move(), oversizeToken
		s.recharge()
	} else if s.claim.Bytes() > 0 {
		s.conn.settle()
		s.claim.Release()
	}
}

// write sends what it can of a message and queues the rest. It takes over b.
// The stream must have nothing queued.
func (out *sender) write(s *Stream, b *buffer) {
	rest := out.writeSome(s, b.bytes)
	if len(rest) > 0 && b.pooled() {
		rest = bytes.Clone(rest)
	}
	out.queue(s, rest)
	b.release()
}

// writeSome adds what it can of data to the next write, and returns the rest.
func (out *sender) writeSome(s *Stream, data []byte) []byte {
	s.writeResponseHeaders()
	for c := s.conn; len(data) > 0 && out.window > 0 && len(c.waiting) == 0 && c.hasRoom(); {
		data = data[out.writeData(s, data):]
	}
	return data
}

// writeData writes one frame's worth of data, and returns how much that was.
func (out *sender) writeData(s *Stream, data []byte) int {
	c := s.conn
	n := min(len(data), maxFrameSize, out.window, c.window)
	c.ping.answerProbeIfDue(c, n)
	c.writeFrame(http2.FrameData, 0, s.id, data[:n])
	out.window -= n
	c.window -= n
	c.ping.sent += n
	c.moved += n
	c.idleFrames = 0
	return n
}

// queue keeps data until it has been written.
func (out *sender) queue(s *Stream, data []byte) {
	if len(data) == 0 {
		return
	}
	out.unsent, out.unsentSize = data, cap(data)
	s.recharge()
	out.joinQueue(s)
	if !s.conn.inVisit {
		s.conn.flush()
	}
}

// growWindow changes what the stream may send. It reports false on overflow.
func (out *sender) growWindow(s *Stream, n int) bool {
	out.window += n
	out.joinQueue(s)
	return out.window <= maxWindow
}

func (out *sender) joinQueue(s *Stream) {
	if !out.inQueue && len(out.unsent) > 0 && out.window > 0 {
		out.inQueue = true
		s.conn.waiting = append(s.conn.waiting, s)
	}
}

// onSent is called when the queued message has all been written.
func (out *sender) onSent(s *Stream) {
	out.unsent, out.unsentSize = nil, 0
	out.unsentClaim.Release()
	s.recharge()
	s.changed.Broadcast()
	if s.ended {
		s.writeEnd()
	}
}

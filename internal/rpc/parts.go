package rpc

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/memory"
)

// oversizeToken is what an oversize message counts for on its connection: enough to be noticed if it stalls.
// sharedToken is the same for a part that is paid for elsewhere.
const oversizeToken, sharedToken = 1 << 20, 256

var errWrongSize = status.Error(codes.Internal, "rpc: the parts of a message add up to more than its size")

// Claim is for a handler to pay for a large reply before it builds it. Sending
// the reply takes the claim over, and then is never refused for memory.
// Only the goroutine that sends may use it.
func (s *Stream) Claim() *memory.Claim { return &s.claim }

// BeginMessage starts a message of that size with head, which should be short. The rest must
// follow through SendPart. A unary handler then calls End, and what it returns is dropped.
// It is only for calls that may be repeated: one that ends inside the message counts as refused.
func (s *Stream) BeginMessage(size int, head []byte) error {
	b := newBuffer()
	b.bytes = append(appendPrefix(b.bytes, size), head...)
	s.conn.mu.Lock()
	defer s.conn.unlock()
	if s.awaitSent(); s.ended {
		b.release()
		return s.endError()
	}
	s.partsDue = size - len(head)
	s.noteSent(1, size)
	s.write(b)
	return nil
}

// SendPart sends more of the message that was begun, and waits until it has
// left. The stream may keep part only after an error.
func (s *Stream) SendPart(part []byte) error { return s.sendPart(part, cap(part)) }

// SendSharedPart is SendPart for bytes that the caller has paid for, and that many streams may be sending.
func (s *Stream) SendSharedPart(part []byte) error { return s.sendPart(part, sharedToken) }

func (s *Stream) sendPart(part []byte, mostCharge int) error {
	s.conn.mu.Lock()
	defer s.conn.unlock()
	if s.awaitSent(); len(part) > s.partsDue {
		s.end(errWrongSize)
	}
	if s.ended {
		return s.endError()
	}
	s.partsDue -= len(part)
	rest := s.writeSome(part)
	s.queue(rest, min(cap(rest), mostCharge))
	s.settleClaim()
	s.conn.settle() // waiting lets go of the lock without that
	if s.awaitSent(); s.ended {
		return s.endError()
	}
	return nil
}

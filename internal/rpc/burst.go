package rpc

import (
	"iter"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/workers"
)

// burstSize is how much of a burst is sent at a time. A client that stops reading leaves little more than that queued.
const burstSize = memory.Allowance / 4

// HasMessage reports whether a whole message has arrived that RecvMsg has yet to return.
func (s *Stream) HasMessage() bool {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	return !s.ended && hasMessage(s.input)
}

// Backlogged reports whether sending a message would have to wait for an earlier one to leave.
func (s *Stream) Backlogged() bool {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	return len(s.unsent) > 0
}

// Workers returns the goroutines on which the server runs its handlers.
func (s *Stream) Workers() *workers.Pool { return s.conn.server.workers }

// SendAll is SendMsg for many small messages, which share frames and writes.
// Each is encoded before the next is asked for, so they may be one value that changes.
// They may wait as long as slack, to leave with something else that the connection sends.
func (s *Stream) SendAll(slack time.Duration, messages iter.Seq[proto.Message]) error {
	b, count := newBuffer(), 0
	for message := range messages {
		if len(b.bytes) >= burstSize {
			if err := s.awaitAndSend(b, count, slack); err != nil {
				return err
			}
			b, count = newBuffer(), 0
		}
		if err := b.add(message, proto.Size(message)); err != nil {
			s.End(err)
			return err
		}
		count++
	}
	if count == 0 {
		b.release()
		return nil
	}
	return s.awaitAndSend(b, count, slack)
}

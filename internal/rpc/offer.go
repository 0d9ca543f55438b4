package rpc

import (
	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/rpc/uplink"
)

// An Offer gathers as many encoded messages as a stream can take without waiting, for one write.
// Nothing else may be sent on the stream until Send has been called.
type Offer struct {
	stream   *Stream
	buffer   *buffer
	room     int
	messages int
	full     bool // a message found no room
}

// Offer begins one.
func (s *Stream) Offer() Offer {
	s.Prefetch()
	c := s.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	if !s.offers {
		s.offers, c.eventBytes = true, c.eventBytes+s.charge
	}
	o := Offer{stream: s}
	if !s.ended && len(s.unsent) == 0 && len(c.waiting) == 0 && c.hasRoom() {
		o.room = min(s.window, c.window, c.copyRoom())
		if !c.affords(o.room) { // the kernel may not take it
			o.room = min(o.room, memory.Allowance)
		}
	}
	return o
}

// leastCopy keeps a crowd's copies small, and still lets a few events share a turn on the link.
const leastCopy = 4 << 10

// CopyRoom returns how many bytes of shared events are worth copying for one write.
// The rest should be sent as they are, through [Stream.SendSharedPart].
func (s *Stream) CopyRoom() int { return s.conn.copyRoom() }

// copyRoom shrinks as the pool fills, if the copy may have to wait for the link. It needs no lock.
func (c *conn) copyRoom() int {
	if links := c.server.links; !c.usesLink || !links.large.HasLine() && !links.small.HasLine() {
		return writeSize
	}
	return c.server.opts.Memory.Portion(leastCopy, writeSize)
}

// AwaitSent returns once the stream has nothing queued, or has ended.
func (s *Stream) AwaitSent() {
	s.conn.mu.Lock()
	defer s.conn.unlock()
	s.awaitSent()
}

// Add copies a message that is in parts, or reports false if there is no room for it.
func (o *Offer) Add(head []byte, rest [][]byte) bool {
	size := len(head)
	for _, part := range rest {
		size += len(part)
	}
	if prefixSize+size > o.room {
		o.full = true
		return false
	}
	if o.buffer == nil {
		o.buffer = newBuffer()
	}
	b := append(appendPrefix(o.buffer.bytes, size), head...)
	for _, part := range rest {
		b = append(b, part...)
	}
	o.buffer.bytes, o.room, o.messages = b, o.room-prefixSize-size, o.messages+1
	return true
}

// Send writes the messages, and returns how many there were. If the stream has ended, that is none.
// From then on, all of the stream's output gives way on the machine's link.
func (o *Offer) Send() (messages int) {
	s, c := o.stream, o.stream.conn
	c.mu.Lock()
	defer c.unlock()
	s.chooseLink(o.full || o.messages > 0 && len(o.buffer.bytes) >= uplink.LeastLarge)
	if o.messages == 0 || s.send(o.buffer, o.messages) != nil {
		return 0
	}
	if !c.inTurn {
		c.flush()
	}
	return o.messages
}

package rpc

import (
	"time"

	"golang.org/x/net/http2"
)

// An echo is a ping that calls wait for. Those that ask while one is on its way share the next.
type echo struct {
	answered chan struct{}
	next     *echo
}

// StillAwaited reports whether the client shows, within a limit, that it had not left the call by now.
// Its cancellation could still be on the way, but would arrive before its answer to a ping.
// A proxy answers for its clients, and the caller of a [LocalCall] is not asked.
func (s *Stream) StillAwaited(limit time.Duration) bool {
	if e := s.conn.askForEcho(); e != nil {
		select {
		case <-e.answered:
		case <-s.Context().Done():
			return false
		case <-time.After(limit):
			return false
		}
	}
	return !s.Abandoned()
}

// askForEcho takes mu. It returns nil if there is nobody to ask.
func (c *conn) askForEcho() *echo {
	c.mu.Lock()
	defer c.unlock()
	switch {
	case c.phase >= closing:
		return nil
	case c.ping.echo == nil:
		c.sendEcho(&echo{answered: make(chan struct{})})
		return c.ping.echo
	case c.ping.echo.next == nil:
		c.ping.echo.next = &echo{answered: make(chan struct{})}
	}
	return c.ping.echo.next
}

func (c *conn) sendEcho(e *echo) {
	if c.ping.echo = e; e != nil {
		c.writeFrame(http2.FramePing, 0, 0, echoPing[:])
	}
}

func (c *conn) onEcho() {
	if e := c.ping.echo; e != nil {
		c.idleFrames-- // this end asked for it
		close(e.answered)
		c.sendEcho(e.next)
	}
}

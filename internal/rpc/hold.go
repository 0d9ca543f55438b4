package rpc

import (
	"context"

	"golang.org/x/sys/unix"
)

// held reports whether the connection must neither read nor write, because its [Tracker]
// cannot tell whether it still admits the client. It has the poller come back when that is over.
func (c *conn) held() bool {
	if c.onHold || c.tracker == nil {
		return c.onHold
	}
	hold := c.tracker.Hold()
	if hold == nil {
		return false
	}
	c.onHold = true
	c.awaitOnly(unix.EPOLLONESHOT) // with no flag at all, epoll would report a hang-up again and again
	context.AfterFunc(hold, c.endHold)
	return true
}

// endHold takes the lock.
func (c *conn) endHold() {
	c.mu.Lock()
	defer c.unlock()
	c.onHold = false
	c.awaitOnly(unix.EPOLLIN | unix.EPOLLOUT)
}

func (c *conn) awaitOnly(events uint32) {
	if c.phase == closed {
		return
	}
	c.awaited = events
	if c.sock.fd.await(events) != nil {
		c.close()
	}
}

// awaitHold is for HTTP/1. It returns false if the connection is closed,
// as it is after a hold that has found it revoked.
func (c *countedConn) awaitHold() bool {
	if c.tracker == nil {
		return true
	}
	if hold := c.tracker.Hold(); hold != nil {
		<-hold.Done()
	}
	return !c.closed.Load()
}

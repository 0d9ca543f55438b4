package rpc

import (
	"context"
	"crypto/tls"
	"net"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

type http1ConnKey struct{}

func withHTTP1Conn(ctx context.Context, conn net.Conn) context.Context {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	if counted, ok := conn.(*countedConn); ok {
		limitBacklog(counted.Conn)
	}
	return context.WithValue(ctx, http1ConnKey{}, conn)
}

// limitBacklog has the kernel take bytes in small steps. It otherwise waits for megabytes to drain, and a steady reader looks stalled.
func limitBacklog(conn net.Conn) {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // fails only once it is closed
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, kernelBacklog) // which only TCP has
		})
	}
}

// Written returns how many bytes the connection of an HTTP/1 request has taken, even in the middle of a Write. For any other it is zero.
func Written(request context.Context) int64 {
	if conn, ok := request.Value(http1ConnKey{}).(*countedConn); ok {
		return conn.written.Load()
	}
	return 0
}

func (c *countedConn) Write(p []byte) (written int, _ error) {
	if c.adopted {
		return c.Conn.Write(p)
	}
	for part := range slices.Chunk(p, minProgress) {
		if !c.awaitHold() {
			return written, net.ErrClosed
		}
		n, err := c.Conn.Write(part)
		c.written.Add(int64(n))
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

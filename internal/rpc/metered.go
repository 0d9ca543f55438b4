package rpc

import (
	"context"
	"crypto/tls"
	"net"
	"slices"
)

type http1ConnKey struct{}

func withHTTP1Conn(ctx context.Context, conn net.Conn) context.Context {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	return context.WithValue(ctx, http1ConnKey{}, conn)
}

// Written returns how many bytes the connection of an HTTP/1 request has taken, even in the middle of a Write. For any other it is zero.
func Written(request context.Context) int64 {
	if conn, ok := request.Value(http1ConnKey{}).(*countedConn); ok {
		return conn.written.Load()
	}
	return 0
}

func (c *countedConn) Write(p []byte) (written int, _ error) {
	for part := range slices.Chunk(p, minProgress) {
		n, err := c.Conn.Write(part)
		c.written.Add(int64(n))
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

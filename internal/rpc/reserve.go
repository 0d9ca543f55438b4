package rpc

// An operator most needs to drain a replica when clients have taken all of its connections. So a few more are reserved.
// The clients that are turned away keep dialling, and would take those too. So they go only to a connection
// whose first byte asks for one. That byte proves nothing, and its sender is authenticated like any other client.

import (
	"context"
	"io"
	"net"
	"time"

	"golang.org/x/time/rate"
)

// knock asks for a reserved connection. Neither TLS nor any version of HTTP can begin with it.
const knock = 0x05

// DialReserved makes a connection that a server takes even at its limit. Servers before release 7 hang up on it.
func DialReserved(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	_, err = conn.Write([]byte{knock})
	if err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

// greetIfOperator is greet for a connection past the limit.
func (s *Server) greetIfOperator(accepted *countedConn, from Listener, warnings *rate.Sometimes) {
	_ = accepted.SetDeadline(time.Now().Add(knockTimeout)) // on failure, so does the read
	var first [1]byte
	_, err := io.ReadFull(accepted.Conn, first[:])
	if err != nil || first[0] != knock {
		s.refuse(accepted, warnings)
		return
	}
	s.greet(accepted, from)
}

// refuse closes a connection for which there is no room.
func (s *Server) refuse(accepted net.Conn, warnings *rate.Sometimes) {
	accepted.Close()
	s.metrics.refusedConns.Inc()
	warnings.Do(func() {
		s.opts.Logger.Warn("refusing clients: too many connections; raise the open file limit", "limit", s.connLimit())
	})
}

// dropKnock takes the outcome of a read into p, and leaves out a knock that begins the connection.
// A server that was full may have room again by the time that the operator asks.
func (c *countedConn) dropKnock(p []byte, n int, err error) (int, error) {
	if c.begun || n == 0 {
		return n, err
	}
	c.begun = true
	switch {
	case p[0] != knock:
		return n, err
	case n == 1 && err == nil:
		return c.Read(p)
	}
	return copy(p, p[1:n]), err
}

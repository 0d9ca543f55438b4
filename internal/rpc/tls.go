package rpc

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"sync/atomic"

	"golang.org/x/net/http2"

	"github.com/swapline/swapline/internal/cores"
)

// A Tracker may end a TLS connection after its handshake, as when the client's certificate is revoked.
type Tracker interface {
	// Track must not call hangUp itself, nor hold a lock that Forget needs while hangUp runs.
	// It returns the client's verified chains, which the connection's own state may lack.
	Track(conn *tls.Conn, hangUp func()) [][]*x509.Certificate
	// Forget is called when the connection closes.
	Forget(conn *tls.Conn)
	// Hold returns nil, or a context until whose end no connection may be served.
	// Each read and write asks, so it must be quick.
	Hold() context.Context
}

const http1Protocol = "http/1.1"

// prepareTLS has the listener offer its HTTP versions.
func (l *Listener) prepareTLS() {
	usual, dismissed := []string{http2.NextProtoTLS, http1Protocol}, []string{http1Protocol, http2.NextProtoTLS}
	if l.HTTPOnly {
		usual, dismissed = []string{http1Protocol}, []string{http1Protocol}
	}
	l.TLS, l.dismissedTLS = withProtocols(l.TLS, usual), withProtocols(l.TLS, dismissed)
}

// withProtocols returns config, and any that it hands out per client, set up
// to choose the first of these protocols that a client offers.
func withProtocols(config *tls.Config, protocols []string) *tls.Config {
	if config == nil {
		return nil
	}
	config = config.Clone()
	config.NextProtos = protocols
	config.DynamicRecordSizingDisabled = true // each record costs a system call
	if perClient := config.GetConfigForClient; perClient != nil {
		// A connection keeps its configuration, so clients share the last one made.
		type adapted struct{ from, to *tls.Config }
		var last atomic.Pointer[adapted]
		config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			chosen, err := perClient(hello)
			known := last.Load()
			if known == nil || known.from != chosen {
				known = &adapted{chosen, withProtocols(chosen, protocols)}
				last.Store(known)
			}
			return known.to, err
		}
	}
	return config
}

func (s *Server) greetTLS(accepted *countedConn, from Listener) error {
	config := from.TLS
	if s.dismissed.Load() {
		config = from.dismissedTLS
	}
	secure := tls.Server(accepted, config)
	if err := s.handshake(accepted, secure); err != nil {
		return err
	}
	if secure.ConnectionState().NegotiatedProtocol == http2.NextProtoTLS {
		return s.adopt(accepted, secure, from.Tracker)
	}
	if from.Tracker != nil {
		accepted.tracker = from.Tracker
		accepted.forget = func() { from.Tracker.Forget(secure) }
		from.Tracker.Track(secure, func() { accepted.Close() })
	}
	return s.http1.take(secure)
}

// handshake computes only while it holds one of a few slots. When a fleet
// reconnects, its handshakes would otherwise fill the scheduler's queues with
// seconds of work, ahead of heartbeats and of the clients already connected.
func (s *Server) handshake(accepted *countedConn, secure *tls.Conn) error {
	raw := accepted.Conn
	paced := &handshakeConn{raw, s.handshakes, s.handshakes.take()}
	accepted.Conn = paced
	defer func() {
		s.handshakes.give(paced.slot)
		accepted.Conn = raw
	}()
	return secure.Handshake()
}

// handshakeConn gives its slot up while it waits for the network.
type handshakeConn struct {
	net.Conn
	slots *handshakeSlots
	slot  *cores.Turn
}

func (c *handshakeConn) Read(p []byte) (int, error)  { return c.await(c.Conn.Read, p) }
func (c *handshakeConn) Write(p []byte) (int, error) { return c.await(c.Conn.Write, p) }

func (c *handshakeConn) await(transfer func([]byte) (int, error), p []byte) (int, error) {
	c.slots.give(c.slot)
	defer func() { c.slot = c.slots.take() }()
	return transfer(p)
}

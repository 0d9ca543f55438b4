package rpc

import (
	"crypto/tls"
	"net"
	"sync/atomic"

	"golang.org/x/net/http2"

	"github.com/swapline/swapline/internal/cores"
)

// A Tracker may end a TLS connection after its handshake, as when the client's certificate is revoked.
type Tracker interface {
	// Track must not call hangUp itself, nor hold a lock that Forget needs while hangUp runs.
	Track(conn *tls.Conn, hangUp func())
	// Forget is called when the connection closes.
	Forget(conn *tls.Conn)
}

// withProtocols returns config, and any that it hands out per client, set up
// to offer the listener's HTTP versions.
func (l Listener) withProtocols(config *tls.Config) *tls.Config {
	if config == nil {
		return nil
	}
	config = config.Clone()
	config.NextProtos = []string{http2.NextProtoTLS, "http/1.1"}
	if l.HTTPOnly {
		config.NextProtos = []string{"http/1.1"}
	}
	config.DynamicRecordSizingDisabled = true // each record costs a system call
	if perClient := config.GetConfigForClient; perClient != nil {
		// A connection keeps its configuration, so clients share the last one made.
		type adapted struct{ from, to *tls.Config }
		var last atomic.Pointer[adapted]
		config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			chosen, err := perClient(hello)
			known := last.Load()
			if known == nil || known.from != chosen {
				known = &adapted{chosen, l.withProtocols(chosen)}
				last.Store(known)
			}
			return known.to, err
		}
	}
	return config
}

func (s *Server) greetTLS(accepted *countedConn, from Listener) error {
	secure := tls.Server(accepted, from.TLS)
	if err := s.handshake(accepted, secure); err != nil {
		return err
	}
	if secure.ConnectionState().NegotiatedProtocol == http2.NextProtoTLS {
		return s.adopt(accepted, secure, from.Tracker)
	}
	if from.Tracker != nil {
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

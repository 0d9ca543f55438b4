package rpc

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"

	"github.com/swapline/swapline/internal/cores"
)

// A Tracker may end a TLS connection after its handshake, as when the client's certificate is revoked.
type Tracker interface {
	// Track must not call hangUp or retire itself, nor hold a lock that Forget needs while they run.
	// retire, which may be nil, is for a connection that is soon to be hung up on.
	// It returns the client's verified chains, which the connection's own state may lack.
	Track(conn *tls.Conn, hangUp, retire func()) [][]*x509.Certificate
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
		from.Tracker.Track(secure, func() { accepted.Close() }, nil)
	}
	return s.http1.take(secure)
}

// handshake computes only while it holds one of a few slots. When a fleet
// reconnects, its handshakes would otherwise fill the scheduler's queues with
// seconds of work, ahead of heartbeats and of the clients already connected.
func (s *Server) handshake(accepted *countedConn, secure *tls.Conn) error {
	raw := accepted.Conn
	paced := &handshakeConn{Conn: raw, slots: s.handshakes}
	accepted.Conn = paced
	defer func() {
		paced.giveSlot()
		accepted.Conn = raw
	}()
	return secure.Handshake()
}

// handshakeConn holds a slot from each read to the next use of the network.
// A server computes only in answer to what it has read, and writes when it is done.
type handshakeConn struct {
	net.Conn
	slots *handshakeSlots
	slot  *cores.Turn // or nil
	begun bool        // it has had one

	received, helloSize int
}

func (c *handshakeConn) Read(p []byte) (int, error) {
	c.giveSlot()
	n, err := c.Conn.Read(p)
	if n == 0 || !c.hasHello(p[:n]) {
		return n, err
	}
	asked := time.Now()
	c.slot = c.slots.take(c.begun)
	if !c.begun && time.Since(asked) > staleHandshake && hasHungUp(c.Conn) {
		return 0, errGaveUp // which saves the dearest step
	}
	c.begun = true
	return n, err
}

var errGaveUp = errors.New("the client gave up before its handshake had a turn")

// hasHello takes what has just been read, and reports whether the client's first record is whole.
// That takes two reads or more, and until then there is nothing to compute.
func (c *handshakeConn) hasHello(read []byte) bool {
	const headerSize = 5 // which ends with the size of the rest
	if c.received == 0 && len(read) >= headerSize {
		c.helloSize = headerSize + int(binary.BigEndian.Uint16(read[3:]))
	}
	c.received += len(read)
	return c.received >= c.helloSize
}

func (c *handshakeConn) Write(p []byte) (int, error) {
	c.giveSlot()
	return c.Conn.Write(p)
}

func (c *handshakeConn) giveSlot() {
	if c.slot != nil {
		c.slots.give(c.slot)
		c.slot = nil
	}
}

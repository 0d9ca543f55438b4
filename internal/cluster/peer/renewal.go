package peer

// A connection is closed when either end's certificate expires, though both may have been renewed long before. To move
// to a new connection would need code in every service, and to the peer a second raft link looks like a second process.
// So the connection stays, and its ends show each other their new certificates on a short one beside it.
//
// The dialler names the old connection by its TLS channel binding (RFC 5705), which only the two ends know. From then
// on each end judges the old connection by the certificate of the short one.

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net"
	"sync"
	"time"
)

const bindingLabel, bindingBytes = "EXPORTER-swapline-peer-renewal", 32

var errNoSuchConnection = errors.New("no open connection has that binding")

// An origin is what the dialling end knows of a TLS socket.
type origin struct {
	url string
	// ownExpiry is that of the certificates that this end had then.
	ownExpiry time.Time
}

// originOf returns the zero origin for a socket that was accepted.
func originOf(secure *tls.Conn) origin {
	if records, ok := secure.NetConn().(*recordSocket); ok {
		return records.origin
	}
	return origin{}
}

// A credential keeps one TLS connection under valid certificates.
type credential struct {
	conn    *Conn
	binding string // empty if TLS gives none

	mu sync.Mutex
	// shown is the socket on which the certificates were last shown. It is nil once the connection has closed.
	shown *tls.Conn
	// next renews them, at the dialling end.
	next *time.Timer
}

// watch starts to follow a connection's certificates.
func (c *credential) watch(conn *Conn, secure *tls.Conn) {
	state := secure.ConnectionState()
	binding, _ := state.ExportKeyingMaterial(bindingLabel, nil, bindingBytes) // without one, it ends at the expiry
	c.mu.Lock()
	defer c.mu.Unlock()
	c.conn, c.binding = conn, string(binding)
	if c.binding != "" && originOf(secure).url == "" {
		conn.network.accepted.Store(c.binding, c)
	}
	c.adopt(secure)
}

// adopt needs c.mu.
func (c *credential) adopt(secure *tls.Conn) {
	certificates := c.conn.network.options.Certificates
	certificates.Forget(c.shown)
	c.shown = secure
	certificates.Track(secure, func() { c.conn.Close() }, nil)
	c.schedule()
}

// replace takes the certificates of another socket, unless the connection has closed.
func (c *credential) replace(secure *tls.Conn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.shown != nil {
		c.adopt(secure)
	}
}

// forget follows the connection's close.
func (c *credential) forget() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.shown == nil {
		return
	}
	c.conn.network.options.Certificates.Forget(c.shown)
	c.conn.network.accepted.CompareAndDelete(c.binding, c)
	c.shown = nil
	if c.next != nil {
		c.next.Stop()
	}
}

// schedule needs c.mu. If a renewal fails, or an end has no new certificate yet, the next is nearer to the expiry.
func (c *credential) schedule() {
	from := originOf(c.shown)
	if from.url == "" || c.binding == "" {
		return
	}
	left := time.Until(from.ownExpiry)
	for _, theirs := range c.shown.ConnectionState().PeerCertificates {
		// An issuer that has expired already is one that this end has a newer copy of.
		if until := time.Until(theirs.NotAfter); until > 0 && (until < left || left <= 0) {
			left = until
		}
	}
	if notice := min(left/2, longestRenewalNotice); notice >= leastRenewalNotice {
		// A replica's connections were all made together, and need not all be renewed together.
		c.next = time.AfterFunc(left-notice+rand.N(notice/3), func() {
			c.conn.network.spawn(func(ctx context.Context) { c.renew(ctx, from.url) })
		})
	}
}

func (c *credential) renew(ctx context.Context, url string) {
	n := c.conn.network
	opening := hello{Service: renewing, From: n.options.Identity(), To: c.conn.Remote.Member}
	s, err := n.open(ctx, []string{url}, nil, opening)
	if err == nil {
		defer s.Close()
		err = n.handshake(ctx, s.Conn, func() error {
			if _, err := s.Write(appendFrame(nil, nil, []byte(c.binding))); err != nil {
				return err
			}
			_, err := readFrame(s, new(frameHeader), 0)
			return err
		})
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.shown == nil:
	case err == nil:
		c.adopt(s.Conn.(*tls.Conn)) // the URL is the same, and so https
	default:
		n.options.Logger.Debug("cannot renew the certificates of a connection", "url", url, "error", err)
		c.schedule()
	}
}

// takeRenewal serves a socket that has passed the handshake, and closes it.
func (n *Network) takeRenewal(ctx context.Context, socket net.Conn) {
	defer underlying(socket).Close()
	_ = n.handshake(ctx, socket, func() error { // the dialler tries again
		binding, err := readFrame(socket, new(frameHeader), bindingBytes)
		if err != nil {
			return err
		}
		old, known := n.accepted.Load(string(binding))
		secure, isSecure := socket.(*tls.Conn)
		if !known || !isSecure {
			return errNoSuchConnection
		}
		old.(*credential).replace(secure)
		_, err = socket.Write(appendFrame(nil, nil, nil))
		return err
	})
}

package peer

import (
	"context"
	"crypto/tls"
	"time"
)

// recheckEvery is how long a peer keeps its connections once its certificate has been revoked.
const recheckEvery = 2 * time.Second

// closeOnRevocation repeats the last check of a TLS handshake, by the newest revocation
// list, for as long as a connection is open. Peers' connections can last for months.
func (n *Network) closeOnRevocation(c *Conn) {
	secure, ok := c.Conn.(*tls.Conn)
	if !ok || n.options.ClientTLS == nil {
		return
	}
	state := secure.ConnectionState()
	n.spawn(func(ctx context.Context) {
		ticker := time.NewTicker(recheckEvery)
		defer ticker.Stop()
		for {
			select {
			case <-ctx.Done():
				return
			case <-c.done:
				return
			case <-ticker.C:
			}
			// Both ends of a connection make the same check.
			if verify := n.options.ClientTLS().VerifyConnection; verify == nil {
				return
			} else if err := verify(state); err != nil {
				n.complain("closed a peer connection", c.RemoteAddr(), err)
				c.Close()
			}
		}
	})
}

package peer

import (
	"context"
	"crypto/tls"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/knownbug"
)

func TestPeersLinkThoughEveryHandshakeIsSlow(t *testing.T) {
	server, client := newNetwork(t, bob), newNetwork(t, alice)
	starved := client.options.ClientTLS()
	starved.VerifyConnection = func(tls.ConnectionState) error {
		time.Sleep(handshakeLimit * 5 / 4)
		return nil
	}
	client.options.ClientTLS = starved.Clone
	server.Handle(Raft, func(ctx context.Context, _ *Conn) { <-ctx.Done() })
	to, _ := serve(t, server, secure)
	conn, err := client.Dial(t.Context(), to, Raft)
	for tries := 1; err != nil && tries < 3; tries++ {
		conn, err = client.Dial(t.Context(), to, Raft)
	}
	if err == nil {
		conn.Close()
	}
	knownbug.Fails(t, err)
}

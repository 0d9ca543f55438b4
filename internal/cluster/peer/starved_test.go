package peer

import (
	"context"
	"crypto/tls"
	"testing"
	"time"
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
	if err != nil {
		t.Fatal(err)
	}
	conn.Close()
}

package rpc

import (
	"crypto/tls"
	"io"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/sync/errgroup"
)

// Only after the handshake does it show whether a client waits, as gRPC's do, or sends a call.
func TestADismissedServerGivesEachOfACrowdItsHandshake(t *testing.T) {
	const crowd = 300
	f := start(t, setup{tls: mutualTLS()})
	f.Dismiss(t.Context(), 0, func(*Stream) {})
	config := f.tls.Clone()
	config.ServerName, config.NextProtos = "127.0.0.1", []string{http2.NextProtoTLS}
	first := must(tls.Dial("tcp", f.addr, config))
	defer first.Close()
	_, _ = io.Copy(io.Discard, first) // it waits until it is hung up on

	var others errgroup.Group
	others.SetLimit(64)
	for range crowd {
		others.Go(func() error {
			conn, err := tls.Dial("tcp", f.addr, config)
			if err != nil {
				return err
			}
			_ = conn.Close() // the server may have hung up first
			return nil
		})
	}
	err := others.Wait()
	if err != nil {
		t.Error(err)
	}
}

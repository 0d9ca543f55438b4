package rpc

import (
	"crypto/tls"
	"fmt"
	"io"
	"testing"

	"golang.org/x/net/http2"

	"github.com/swapline/swapline/internal/lab/knownbug"
)

// dialOffering makes a handshake. The suite stands for the client's library.
func (f *fixture) dialOffering(suite uint16, protocols ...string) (*tls.Conn, error) {
	config := f.tls.Clone()
	config.ServerName, config.NextProtos, config.CipherSuites = "127.0.0.1", protocols, []uint16{suite}
	conn, err := tls.Dial("tcp", f.addr, config)
	if err == nil {
		f.t.Cleanup(func() { conn.Close() })
	}
	return conn, err
}

// useUpHandshakes does what a crowd of each known kind would.
func (r *redials) useUpHandshakes() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, limit := range r.handshakes {
		limit.SetBurst(0)
	}
}

func TestADismissedServerHangsUpOnACrowdAtTheHello(t *testing.T) {
	const waiting, other = tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256, tls.TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384
	f := start(t, setup{tls: mutualTLS()})
	f.Dismiss(t.Context(), 0, func(*Stream) {})
	first := must(f.dialOffering(waiting, http2.NextProtoTLS))
	_, _ = io.Copy(io.Discard, first) // until it is hung up on
	f.redials.useUpHandshakes()

	if _, err := f.dialOffering(waiting, http2.NextProtoTLS); err == nil {
		t.Error("one more client of the kind that waits got a handshake")
	}
	if _, err := f.dialOffering(waiting, http2.NextProtoTLS, http1Protocol); err != nil {
		t.Errorf("a probe with the same library: %v", err)
	}
	if _, err := f.dialOffering(other, http2.NextProtoTLS); err != nil {
		t.Errorf("a client with another library: %v", err)
	}
}

func TestADismissedServerTakesACallFromAClientThatLooksLikeItsCrowd(t *testing.T) {
	f := start(t, setup{tls: mutualTLS()})
	f.Dismiss(t.Context(), 0, func(*Stream) {})
	const suite = tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256
	_, _ = io.Copy(io.Discard, must(f.dialOffering(suite, http2.NextProtoTLS))) // until it is hung up on
	f.redials.useUpHandshakes()

	conn, err := f.dialOffering(suite, http2.NextProtoTLS)
	if err == nil {
		newRawClient(t, conn, conn).call(unaryPath, asking(0))
	}
	knownbug.Fails(t, err)
}

func TestAKindOfClientThatHasOnceSentACallAlwaysGetsItsHandshake(t *testing.T) {
	r := &newFixture(t, setup{}).redials
	for _, called := range []bool{false, true, false} {
		r.learn("nginx", called)
	}
	for i := range 2 * mostHelloKinds {
		r.learn(helloKind(fmt.Sprint(i)), false)
	}
	r.useUpHandshakes()
	if !r.allow("nginx") {
		t.Error("it is hung up on")
	}
	if len(r.handshakes) > mostHelloKinds {
		t.Errorf("%d kinds are kept", len(r.handshakes))
	}
}

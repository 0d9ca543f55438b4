package rpc

// A drained replica hangs up on gRPC's clients, and each of them dials again every second or two until it is back.
// Over TLS, thousands of them would keep several processors busy with handshakes that lead nowhere, at both ends.
// Only after the handshake does it show whether a client waits or, as nginx does, sends a call at once. But a hello
// shows its TLS library. So once a library's clients are seen to wait, a crowd of them is hung up on at the hello.

import (
	"crypto/tls"
	"fmt"
	"sync"

	"golang.org/x/time/rate"
)

const (
	// idleHandshakes is how many clients of a kind that waits still get one each second, in case one sends a call.
	idleHandshakes = 100
	// mostHelloKinds bounds what clients can make a server remember.
	mostHelloKinds = 64
)

// A helloKind is the ciphers and protocols that a client offers.
type helloKind string

// redials is what a dismissed server has learnt of its TLS clients.
type redials struct {
	mu         sync.Mutex
	handshakes map[helloKind]*rate.Limiter // no limit applies to a kind that is missing
}

// screen has a configuration hang up on the clients that are over their kind's limit, before it computes anything.
func (r *redials) screen(config *tls.Config) {
	perClient := config.GetConfigForClient
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		accepted := hello.Conn.(*countedConn)
		accepted.hello = helloKind(fmt.Sprint(hello.CipherSuites, hello.SupportedProtos))
		if !r.allow(accepted.hello) {
			accepted.Close() // or the client would be told of an internal error
			return nil, errDismissed
		}
		if perClient == nil {
			return nil, nil
		}
		return perClient(hello)
	}
}

func (r *redials) allow(kind helloKind) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	limit := r.handshakes[kind]
	return limit == nil || limit.Allow()
}

// learn takes what a client did after its handshake. One call frees its whole kind for good.
func (r *redials) learn(kind helloKind, called bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.handshakes[kind] == nil && len(r.handshakes) < mostHelloKinds {
		r.handshakes[kind] = rate.NewLimiter(idleHandshakes, idleHandshakes)
	}
	if limit := r.handshakes[kind]; limit != nil && called {
		limit.SetLimit(rate.Inf)
	}
}

// Package identity names callers by what a fleet already has: a URI in a certificate, or a JWT from an outside issuer.
//
// Checking these needs a clock and files of keys, and the state machine may read neither. So the replica that takes a
// call checks them, and passes on only the name. A JWT never enters the log.
//
// Invariants:
//
//  1. A call with a JWT that fails its check has no name at all. It never falls back on its certificate.
//  2. No signature is checked on a poller, which serves many connections: see [Namer.Ready].
//  3. A stream ends when its JWT expires or loses its key. Package certs does the same for a certificate.
package identity

import (
	"context"
	"time"

	"github.com/swapline/swapline/internal/clientwire"
	"github.com/swapline/swapline/internal/rpc"
	"github.com/swapline/swapline/internal/state/auth"
)

// refusedStreamLife is how long a stream lasts whose JWT was refused, which is time enough to tell its client why.
// It must end, since the JWT could pass a later check, and nothing would then watch for its expiry.
const refusedStreamLife = 2 * time.Second

// A Namer names the callers of one replica. The zero Namer names none.
type Namer struct {
	// URIs has a certificate's URI name its holder.
	URIs bool
	// JWTs may be nil.
	JWTs *Verifier
}

// Credential returns that of a call with an outside identity. token is what the call came with.
// It may check a signature, unless [Namer.Ready] holds.
func (n Namer) Credential(call *rpc.Stream, token string) (_ auth.Credential, isOutsider bool) {
	if n.takes(token) {
		return n.verdict(call, token).credential, true
	}
	return n.Known(call, token)
}

// Known is Credential for a caller that must not block. A JWT that has not been checked counts as invalid.
func (n Namer) Known(call *rpc.Stream, token string) (_ auth.Credential, isOutsider bool) {
	switch {
	case n.takes(token):
		if known := n.recall(call, token); known != nil {
			return known.credential, true
		}
		return auth.Invalid, true
	case token == "" && n.URIs:
		credential := Certified(call)
		return credential, credential != auth.Credential{}
	}
	return auth.Credential{}, false
}

// Ready reports whether [Namer.Credential] has no signature to check.
func (n Namer) Ready(call *rpc.Stream, token string) bool {
	return !n.takes(token) || n.recall(call, token) != nil
}

func (n Namer) takes(token string) bool { return n.JWTs != nil && mayBeJWT(token) }

// recall returns nil unless a verdict on the call's JWT still holds.
func (n Namer) recall(call *rpc.Stream, token string) *verdict {
	last, _ := call.Memo().Load().(*verdict)
	if last.holds() {
		return last
	}
	known := n.JWTs.recall(token)
	if known != nil {
		call.Memo().Store(known)
	}
	return known
}

func (n Namer) verdict(call *rpc.Stream, token string) *verdict {
	known := n.recall(call, token)
	if known == nil {
		known = n.JWTs.judge(call.Context(), token)
		call.Memo().Store(known)
	}
	return known
}

// Certified returns the zero credential if the call's certificate has no URI. One with several is refused,
// as SPIFFE asks: its issuer may have checked only one of them.
func Certified(call *rpc.Stream) auth.Credential {
	if last, _ := call.Memo().Load().(*verdict); last != nil {
		return last.credential
	}
	found := new(verdict)
	secure, _ := call.TLS()
	if len(secure.VerifiedChains) > 0 && !ThroughGateway(call) {
		switch uris := secure.VerifiedChains[0][0].URIs; {
		case len(uris) == 1:
			found.credential = auth.Outsider(auth.URISource, uris[0].String())
		case len(uris) > 1:
			found.credential = auth.Invalid
		}
	}
	call.Memo().Store(found)
	return found.credential
}

// ThroughGateway reports whether a call is from a JSON gateway, which shows its own certificate for all its callers.
func ThroughGateway(call *rpc.Stream) bool { return call.Metadata("grpcgateway-accept") != "" }

// Limit has end called once the JWT of a call that may last long is no longer valid. It may check a signature.
func (n Namer) Limit(call *rpc.Stream, token string, end func(*rpc.Stream, error)) {
	if !n.takes(token) {
		return
	}
	known := n.verdict(call, token)
	trusted, until := context.Background(), time.Now().Add(refusedStreamLife)
	if known.key != nil {
		trusted, until = known.key.trusted, known.until
	}
	valid, release := context.WithDeadline(trusted, until)
	spare := context.AfterFunc(valid, func() { end(call, clientwire.ErrTokenEnded) })
	context.AfterFunc(call.Context(), func() {
		spare()
		release()
	})
}

// Run follows the file of keys until ctx ends.
func (n Namer) Run(ctx context.Context) {
	if n.JWTs != nil {
		n.JWTs.followKeys(ctx)
	}
}

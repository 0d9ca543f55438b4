package api

import (
	"cmp"
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/api/clients"
	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/clientwire"
	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/rpc"
	"github.com/swapline/swapline/internal/serve/identity"
	"github.com/swapline/swapline/internal/serve/read"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/auth"
)

// credential returns what the client presented with the call that ctx belongs to.
func (s *server) credential(ctx context.Context) state.Credential {
	return s.credentialOf(rpc.StreamOf(ctx))
}

// credentialOf counts as a use of the call's token. A stream asks again for each request that it authorises.
func (s *server) credentialOf(call *rpc.Stream) state.Credential {
	token := tokenOf(call)
	c := s.presented(call, token)
	if token != "" && call.Metadata(clientwire.GuestHeader) != "" && s.replica.Version() >= compat.Seventh {
		return c.AsGuest()
	}
	return c
}

func (s *server) presented(call *rpc.Stream, token string) state.Credential {
	if c, isOutsider := s.outsiders.Credential(call, token); isOutsider {
		return c
	}
	var name string
	if s.clientCertAuth {
		name = commonName(call)
	}
	c := auth.Present(token, name)
	if s.passesOverURI(call) && s.replica.Version() >= compat.Seventh {
		return c.UnlessBlocked(identity.Certified(call))
	}
	s.tokens.Use(c)
	return c
}

// passesOverURI reports whether a call goes by the common name of a certificate that also has a URI.
func (s *server) passesOverURI(call *rpc.Stream) bool {
	return call.HasURI() && s.clientCertAuth && !s.outsiders.URIs && tokenOf(call) == "" && commonName(call) != ""
}

// namesQuickly reports whether credentialOf may be called on a poller.
func (s *server) namesQuickly(call *rpc.Stream) bool {
	return s.outsiders.JWTs == nil || s.outsiders.Ready(call, tokenOf(call))
}

func tokenOf(call *rpc.Stream) string {
	return cmp.Or(call.Metadata(rpctypes.TokenFieldNameGRPC), call.Metadata(rpctypes.TokenFieldNameSwagger))
}

// awaitToken comes before the token is used, so that waiting revives none.
func (s *server) awaitToken(ctx context.Context) error {
	token := tokenOf(rpc.StreamOf(ctx))
	if !retry(ctx, untilTokenKnown, func() bool { return !s.tokens.Unsure(token) }) {
		return read.ErrBehind
	}
	return nil
}

// nextAttempt is a time shortly before the client opens a refused stream again.
func nextAttempt(call *rpc.Stream) time.Duration {
	if call.Method() == pb.Lease_LeaseKeepAlive_FullMethodName {
		return clients.Of(call).KeepAliveRetry
	}
	return clients.Of(call).WatchRetry
}

// followsLogin picks the lasting streams for which a client has just logged in. It takes its endpoints
// in turn. So if one of two is cut off, each login gets the other, and each stream that one.
func followsLogin(call *rpc.Stream) bool {
	method := call.Method()
	return (method == pb.Lease_LeaseKeepAlive_FullMethodName || method == pb.Watch_Watch_FullMethodName) && clients.Of(call).LogsInForEachStream && tokenOf(call) != ""
}

func commonName(call *rpc.Stream) string {
	if identity.ThroughGateway(call) {
		return ""
	}
	return call.CommonName()
}

func requiresLeader(call *rpc.Stream) bool {
	return call.Metadata(rpctypes.MetadataRequireLeaderKey) == rpctypes.MetadataHasLeader
}

// leaderClass is the class of a call that requires a leader.
func leaderClass(call *rpc.Stream) health.Class {
	if call.Method() == pb.Watch_Watch_FullMethodName {
		return health.NeedsOwnLeader
	}
	return health.NeedsLeader
}

// checkLeader refuses a call that asked for a leader once there has been none for an
// election timeout. The clients of a leader that has stopped arrive in the middle of the election.
func checkLeader(verdict *health.Verdict, call *rpc.Stream) error {
	if requiresLeader(call) && verdict.ForCall(leaderClass(call)) == health.Redirect {
		return rpctypes.ErrGRPCNoLeader
	}
	return nil
}

func paceOf(call *rpc.Stream) batch.Pace {
	if call.Eager() {
		return batch.Prompt
	}
	return batch.Relaxed
}

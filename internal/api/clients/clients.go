// Package clients recognises client libraries, and names the quirks that the services allow for.
// No other package asks which library is calling.
package clients

import (
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// A Profile is one library's quirks. The zero Profile gets etcd's behaviour.
type Profile struct {
	// ReopensWatches is set if it opens a watch stream again, on any endpoint, that was refused or ended. Others lose their watches.
	ReopensWatches bool
	// ReopensKeepAlives is set if it does the same for keep-alives, and hides the error from its caller.
	ReopensKeepAlives bool
	// KeepAliveTick is how often such a client looks for leases with a third of their TTL gone, and how long it pauses before it opens the next stream.
	KeepAliveTick time.Duration
	// MatchesKeepAlivesByID is set if it cannot see the order of their answers.
	MatchesKeepAlivesByID bool
	// LogsInForEachStream is set if a login precedes each lasting stream, with endpoints taken in turn.
	LogsInForEachStream bool
	// WatchRetry and KeepAliveRetry fall shortly before it opens such a stream again after a refusal.
	WatchRetry, KeepAliveRetry time.Duration
	// MissesRefusedWatches is set if it cannot go on after a refused create.
	MissesRefusedWatches bool
	// MissesStreamsEnd is set if its caller waits for ever once a watch stream has ended.
	MissesStreamsEnd bool
	// ResendsWrites is set if it sends a write again after Unavailable, although that may have been applied.
	ResendsWrites bool
	// ResendsOnlyUnsentTxns is set if it sends a refused Range again, but a transaction only if that seems never to have left.
	ResendsOnlyUnsentTxns bool
	// ShunsFailingEndpoints is set if a few refusals in a row stop all its calls to an endpoint for seconds.
	ShunsFailingEndpoints bool
}

var (
	unknown = Profile{}
	// etcd's Go client pauses for 500 ms before a keep-alive stream (retryConnWait in its lease.go).
	// A watch it tries again and again, and calls that had to wait go first.
	etcdGo = Profile{
		ReopensWatches: true, ReopensKeepAlives: true, MatchesKeepAlivesByID: true, LogsInForEachStream: true, ResendsOnlyUnsentTxns: true,
		WatchRetry: 100 * time.Millisecond, KeepAliveRetry: 470 * time.Millisecond, KeepAliveTick: 500 * time.Millisecond,
	}
	// python-etcd3 takes a refused watch for an open one.
	python = Profile{MissesRefusedWatches: true}
	// After a refused watch, npm's etcd3 never sends its next create.
	node = Profile{MissesRefusedWatches: true, ResendsWrites: true, ShunsFailingEndpoints: true}
	// etcd3gw reads a watch in a thread, which dies in silence at a line of JSON that has no result.
	etcd3gw = Profile{MissesStreamsEnd: true}
)

// GatewayAgent is the header in which the JSON gateway passes on its caller's User-Agent, or else NoAgent.
const GatewayAgent, NoAgent = "gateway-user-agent", "none"

// A Call has request headers.
type Call interface{ Metadata(name string) string }

// Of returns the profile of the library that made a call.
func Of(call Call) Profile {
	if call.Metadata(rpctypes.MetadataClientAPIVersionKey) != "" {
		return etcdGo
	}
	switch agent := call.Metadata("user-agent"); {
	case strings.Contains(agent, "grpc-node"):
		return node
	case strings.Contains(agent, "grpc-python"):
		return python
	}
	// etcd3gw has only its HTTP library's name. One with none is not known to be any better.
	if agent := call.Metadata(GatewayAgent); agent == NoAgent || strings.HasPrefix(agent, "python-requests/") {
		return etcd3gw
	}
	return unknown
}

// MayBeGo reports whether a call could be from etcd's Go client, even one with interceptors of its own or behind etcd's grpc-proxy.
func MayBeGo(call Call) bool {
	return Of(call) == etcdGo || strings.Contains(call.Metadata("user-agent"), "grpc-go/")
}

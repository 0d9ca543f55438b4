package refusal

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/metric"
)

// An Overload is a reason for "too many requests". Clients match on that error's exact text,
// so it cannot say which limit was hit. A count for each reason does.
type Overload int

// The reasons.
const (
	// Flood is a user's own flood of writes or lists.
	Flood Overload = iota
	// Throttle is a write that waited too long while processors or links were short.
	Throttle
	// Writes is the limit on writes that have no answer yet.
	Writes
	// Window is a write that found no room in the leader's log in time.
	Window
	// Memory is the budget for clients' requests and replies.
	Memory
	// Congestion is a read whose round failed on a full network.
	Congestion
	// Logins is the limit on logins that wait for a hash.
	Logins
	// LeaseQueries is the limit on questions about a lease's time left.
	LeaseQueries
	// Gateway is a limit of the JSON gateway on calls.
	Gateway
	// CutOver is a write that waited too long for a migration's cut-over.
	CutOver
	// Switch is a very large write during a switch of regions.
	Switch
	overloadCount
)

var overloadNames = [overloadCount]string{
	Flood: "flood", Throttle: "throttle", Writes: "writes", Window: "window", Memory: "memory",
	Congestion: "congestion", Logins: "logins", LeaseQueries: "lease_queries", Gateway: "gateway", CutOver: "cut_over",
	Switch: "switch",
}

// overloads belongs to the process, so that a package can refuse without a registry of metrics.
// A server runs one replica.
var overloads [overloadCount]atomic.Uint64

// TooMany counts one refused request, and returns etcd's "too many requests".
func TooMany(reason Overload) error { return TooManyOf(reason, 1) }

// TooManyOf is TooMany for so many requests that share one refusal.
func TooManyOf(reason Overload, requests int) error {
	overloads[reason].Add(uint64(requests))
	return rpctypes.ErrGRPCRequestTooManyRequests
}

// Report declares the counts as a metric.
func Report(registry prometheus.Registerer) {
	for reason, name := range overloadNames {
		labelled := prometheus.WrapRegistererWith(prometheus.Labels{"reason": name}, registry)
		metric.In(labelled).CounterFunc("swapline_overload_refusals_total",
			`Requests that were refused with "too many requests" after their calls had started.`,
			func() float64 { return float64(overloads[reason].Load()) })
	}
}

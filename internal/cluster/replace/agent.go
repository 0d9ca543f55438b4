// Package replace gives a voter's place to a whole read replica, which is then its heir. An operator asks for that
// (order.go), or a spare offers itself once the voter has been silent for long enough (spare.go).
//
// One entry adds the heir as a learner, and says whose place it takes. It joins with the disk that it has
// (package role). Whoever leads then derives each ordinary change of members from the membership (plan.go, steps.go).
//
// Invariants:
//  1. There is one heir at a time. Each change names its replacement, and is refused if that has ended.
//  2. The old member stays until its heir has caught up, so an heir that fails has cost nothing.
//  3. No step is taken in a conflict or a dispute, or without a proven majority. The absent voter may be
//     the only one with a lost write, or the last of its side.
package replace

import (
	"context"
	"encoding/json"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/census"
	"github.com/swapline/swapline/internal/cluster/leader"
	"github.com/swapline/swapline/internal/cluster/members"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/raftnode"
	"github.com/swapline/swapline/internal/cluster/role"
	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/metric"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/refusal"
	"github.com/swapline/swapline/internal/state"
)

// Options configures an Agent.
type Options struct {
	// Self has this replica's name, zone and URLs.
	Self   state.Member
	Region string
	// SpareAfter, unless it is zero, makes a read replica a spare for a voter that has been silent so long.
	SpareAfter time.Duration
	// NeverVotes says which setting keeps a read replica from voting, if one does.
	NeverVotes string

	Store   *store.Store
	Network *peer.Network
	Leader  *leader.Caller
	Members *members.Changer
	Role    *role.Switch
	// Node is nil on a read replica.
	Node *raftnode.Node
	// Working reports whether this replica hears a leader that has a majority, or an upstream that does.
	Working func() bool
	// OpenCounter fails if this replica could not keep a voter's counter.
	OpenCounter func() error
	// Migrating reports whether the cluster still follows an etcd.
	Migrating func() bool
	// ReadReplicas returns those that are running.
	ReadReplicas func(context.Context) []census.Card

	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// An Agent is one replica's part in all this.
type Agent struct {
	Options
	// verdict is the last that a spare has had.
	verdict atomic.Pointer[verdict]
	// news is what a leader last found its replacement to be waiting for, or "".
	news  atomic.Pointer[string]
	steps *prometheus.CounterVec

	mu sync.Mutex
	// silent has the members that this one does not hear, and heard says when it last did hear each.
	silent silences
	heard  map[uint64]time.Time

	progress progress
	// refusal is why a spare's change of members was refused at refusedAt.
	refusal   string
	refusedAt time.Time
	// offers are those that a leader has had since ledSince, by the spares' IDs.
	offers   map[uint64]offer
	ledSince time.Time
}

// New declares the agent's metrics.
func New(o Options) *Agent {
	a := &Agent{Options: o, offers: map[uint64]offer{}}
	a.news.Store(new(""))
	a.verdict.Store(&verdict{State: spareBlocked, Why: "it has only just started"})
	a.declareSpareMetrics()
	if o.Node == nil {
		return a
	}
	metrics := metric.In(o.Metrics)
	metrics.GaugeFunc("swapline_replacing_voter", "1 on the leader while a read replica is taking a voter's place.",
		func() float64 { return metric.Flag(a.News() != "") })
	a.steps = metrics.Counters("swapline_replacement_steps_total",
		"Steps that this member has taken as the leader, to replace voters.", "step")
	for _, each := range []action{addHeir, addSpare, promoteHeir, removeOld, callOff} {
		a.steps.WithLabelValues(string(each)) // or the first would not show as an increase
	}
	return a
}

// Run works until ctx ends.
func (a *Agent) Run(ctx context.Context) {
	if a.Node != nil {
		a.runMember(ctx)
	} else if a.IsSpare() {
		a.runSpare(ctx)
	}
}

// News says how a leader's replacement is going, or why a spare is not just standing by. It is usually "".
func (a *Agent) News() string {
	if a.IsSpare() {
		return a.verdict.Load().news()
	}
	return *a.news.Load()
}

// atLeader answers a request with here if this replica leads, and otherwise passes it on.
func atLeader[Request, Reply any](
	ctx context.Context, a *Agent, method peer.Method, request Request, here func(context.Context, Request) (Reply, error),
) (reply Reply, _ error) {
	body, err := json.Marshal(request)
	if err != nil {
		return reply, err
	}
	err = a.Leader.Forwarder.Run(ctx, route.Request{
		Timeout: searchElections * a.Leader.Forwarder.ElectionTimeout,
		Here: func(ctx context.Context) (err error) {
			reply, err = here(ctx, request)
			return err
		},
		There: func(ctx context.Context, to peer.Address) error {
			encoded, err := a.Leader.Call(ctx, to, method, append(a.Leader.Header(batch.Prompt), body...))
			if err != nil {
				return err
			}
			return json.Unmarshal(encoded, &reply)
		},
	})
	return reply, refusal.AsStatus(err)
}

// serve answers a peer's call.
func serve[Request, Reply any](
	ctx context.Context, body []byte, answer func(context.Context, Request) (Reply, error),
) ([]byte, error) {
	var request Request
	if err := json.Unmarshal(body, &request); err != nil {
		return nil, err
	}
	reply, err := answer(ctx, request)
	if err != nil {
		return nil, err
	}
	return json.Marshal(reply)
}

func (a *Agent) limit(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, a.Network.Stretch(peer.Address{}, callTimeout, callTrips))
}

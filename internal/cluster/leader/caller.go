// Package leader makes and takes the peer calls that are meant for the leader: writes, read indexes,
// keep-alives and changes of members. Package route picks the next hop for each, and retries.
package leader

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/raftnode"
	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/metric"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/state"
)

// The bits of the byte that starts every call for the leader.
const (
	fromVoter byte = 1 << iota
	relaxed
	relayed // from a replica whose own way to the leader seems broken

	// The upper half is a [batch.Wait].
	waitShift = 4
)

// Options connects a Caller to its replica.
type Options struct {
	Store   *store.Store
	Network *peer.Network
	Routes  *route.Table
	Health  *health.Judge
	Verdict func() *health.Verdict

	ReadReplica bool
	// FeedRoundTrip is the round-trip time from a read replica to the leader. A member never calls it.
	FeedRoundTrip   func() time.Duration
	ElectionTimeout time.Duration
	Metrics         prometheus.Registerer
}

// A Caller is one replica's end of the calls for the leader.
type Caller struct {
	// Forwarder runs a request here if this replica leads, and otherwise at the next hop.
	Forwarder route.Forwarder
	// These are the kinds of query that may go through a relay. Reads and TimesToLive are nil on
	// a read replica, which takes an answer only from a replica that has compared their histories.
	Reads, TimesToLive, Renewals *route.Lane

	opts    Options
	relay   *relayVoter // nil on a member
	relayed prometheus.Counter
}

// NewCaller also gives the route table its relays. Calls end with life.
func NewCaller(life context.Context, o Options) *Caller {
	c := &Caller{
		opts: o, Forwarder: route.Forwarder{Routes: o.Routes, Life: life, ElectionTimeout: o.ElectionTimeout},
		relayed: metric.In(o.Metrics).Counter("swapline_relayed_calls_total", "Calls for the leader that were sent through a peer, since the straight way seemed broken."),
	}
	c.Renewals = route.NewLane(c.renewalRelayDelay)
	if o.ReadReplica {
		c.relay = &relayVoter{store: o.Store, routes: o.Routes, network: o.Network}
	} else {
		c.Reads = route.NewLane(c.readRelayDelay)
		c.TimesToLive = route.NewLane(c.readRelayDelay)
	}
	o.Routes.Relays = c.relays
	return c
}

// Leading reports whether this replica is the leader just now.
func (c *Caller) Leading() bool {
	way, _ := c.opts.Routes.Get()
	return way.Leading
}

// Header returns the start of a call's body.
func (c *Caller) Header(pace batch.Pace) []byte { return c.HeaderAfter(pace, 0) }

// HeaderAfter is Header for requests that have waited here. Releases before 7 ignore that.
func (c *Caller) HeaderAfter(pace batch.Pace, waited batch.Wait) []byte {
	header := byte(waited) << waitShift
	if !c.opts.ReadReplica {
		header |= fromVoter
	}
	if pace == batch.Relaxed {
		header |= relaxed
	}
	return []byte{header}
}

// Call sends a body that starts with a Header. It marks one that a member sends to a relay.
// A read replica is nobody's relay, so its calls cannot go in circles, and its own relay has no cause to refuse them.
func (c *Caller) Call(ctx context.Context, to peer.Address, method peer.Method, body []byte) ([]byte, error) {
	if route.Relayed(ctx) {
		if c.relayed.Inc(); !c.opts.ReadReplica {
			body[0] = body[0]&^fromVoter | relayed
		}
	}
	return c.opts.Network.Call(ctx, to, method, body)
}

// Sending returns the There of a [route.Query] whose reply is one Result. It adds the Header.
func (c *Caller) Sending(method peer.Method, pace batch.Pace, body []byte) func(context.Context, peer.Address) (state.Result, error) {
	return func(ctx context.Context, to peer.Address) (result state.Result, _ error) {
		reply, err := c.Call(ctx, to, method, append(c.Header(pace), body...))
		if err == nil {
			err = result.UnmarshalBinary(reply)
		}
		return result, err
	}
}

// A Handler answers one kind of call from another replica.
type Handler func(ctx context.Context, body []byte) ([]byte, error)

// Serving returns a handler that strips the Header, and refuses the calls that this replica may not take.
func (c *Caller) Serving(handler Handler) Handler {
	return func(ctx context.Context, body []byte) ([]byte, error) {
		if len(body) == 0 || !c.takes(body[0]) {
			return nil, raftnode.ErrNotLeader
		}
		if body[0]&relaxed != 0 {
			ctx = batch.WithPace(ctx, batch.Relaxed)
		}
		if waited := batch.Wait(body[0] >> waitShift); waited > 0 {
			ctx = batch.WithWait(ctx, waited)
		}
		return handler(ctx, body[1:])
	}
}

// takes lets a voter that does not lead take another's call only as its relay, so that none goes in circles.
// A voter with a hash mismatch sends read replicas away, whose files may be copies of either side's.
func (c *Caller) takes(header byte) bool {
	switch {
	case header&relayed != 0 && !c.opts.Routes.MayRelay():
		return false
	case header&(fromVoter|relayed) == fromVoter:
		return c.Leading()
	}
	return c.opts.Verdict().ForCall(health.Data) != health.Redirect
}

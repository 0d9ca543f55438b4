// Package route says where a replica sends the requests that it cannot decide itself: to the leader for a voter, and
// up the tree for a read replica. While that way is broken, they go through a relay, which is a member that passes
// them on.
//
// No other package sends a call to the leader again. Retries in several layers would multiply, and one that did not
// know whether the first try had arrived could apply a write twice.
package route

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/swapline/swapline/internal/cluster/peer"
)

// Route is the way to the leader, as known at one moment.
type Route struct {
	// Leader is zero while there is none.
	Leader, Term uint64
	// Leading is set on the leader itself.
	Leading bool
	// Upstream is the next hop. Its URL is empty while there is none.
	Upstream peer.Address
	// Voter is the hop after that, for a read replica two hops from a voter.
	Voter peer.Address
	// UpstreamRun and VoterRun are the runs of those two whose history was compared with a read replica's.
	// Zero, as for a member, stands for any run.
	UpstreamRun, VoterRun uint64
}

// Table holds the current Route. Create one with NewTable.
type Table struct {
	// Relays, if it is set before the table is used, lists the possible relays, the best first.
	Relays func() []Relay

	mu        sync.Mutex
	current   atomic.Pointer[entry]
	roundTrip atomic.Int64
	preferred atomic.Pointer[preference]
	// relaying counts the calls that are out with relays.
	relaying atomic.Int32
}

type entry struct {
	route Route
	// led is when there last was a leader, and lost is that leader, if there is none now.
	led      time.Time
	lost     uint64
	validity context.Context
	expire   context.CancelFunc
}

// NewTable returns a Table with no way to a leader.
func NewTable() *Table {
	t := new(Table)
	t.store(Route{})
	return t
}

// Get returns the route, and a context that ends when the route changes.
func (t *Table) Get() (Route, context.Context) {
	e := t.current.Load()
	return e.route, e.validity
}

// LeaderlessFor returns how long there has been no leader, or zero if there is one.
func (t *Table) LeaderlessFor() time.Duration {
	if e := t.current.Load(); e.route.Leader == 0 {
		return time.Since(e.led)
	}
	return 0
}

// LostLeader returns the last leader while there is none, and otherwise zero.
func (t *Table) LostLeader() uint64 {
	if e := t.current.Load(); e.route.Leader == 0 {
		return e.lost
	}
	return 0
}

// RoundTrip returns what a read round or a commit costs from here in round trips
// alone: to the leader, and to the majority that it needs. Queues do not count.
func (t *Table) RoundTrip() time.Duration { return time.Duration(t.roundTrip.Load()) }

// SetRoundTrip takes a new measure of the RoundTrip.
func (t *Table) SetRoundTrip(d time.Duration) { t.roundTrip.Store(int64(d)) }

// Set replaces the route, if r differs from it.
func (t *Table) Set(r Route) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if old := t.current.Load(); old.route != r {
		if r.Leading || r.Upstream.URL != "" {
			t.preferred.Store(nil)
		}
		t.store(r)
		old.expire()
	}
}

func (t *Table) store(r Route) {
	validity, expire := context.WithCancel(context.Background())
	next := &entry{route: r, led: time.Now(), validity: validity, expire: expire}
	if old := t.current.Load(); old != nil {
		next.lost = old.route.Leader
		if old.route.Leader == 0 {
			next.led, next.lost = old.led, old.lost
		}
	}
	t.current.Store(next)
}

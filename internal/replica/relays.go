package replica

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/state"
)

const (
	// One way to the leader has this long before the next is tried too, if replicas are close and disks are quick.
	// A read round then has the time for a relay, and a lease of 3 s for two.
	readPatience    = 100 * time.Millisecond
	renewalPatience = 300 * time.Millisecond
	// congestedPatience replaces both while most voters are late, since a second call would only add to the load.
	congestedPatience = 2 * time.Second
	// standbyInterval is how often a read replica that renews leases chooses its standby again.
	standbyInterval = time.Second
)

// lanes are the kinds of query that may go through a relay.
type lanes struct {
	// reads is nil on a read replica, which takes an index only from a replica that has compared their histories.
	reads, renewals *route.Lane
}

// wireRoutes gives the table its relays, and starts the verdicts.
func (r *Replica) wireRoutes() {
	c := r.config
	r.courier = route.Courier{Routes: r.routes, Life: r.life, ElectionTimeout: c.ElectionTimeout}
	patience := func(least time.Duration, late health.Delay) time.Duration {
		if r.congested(late) {
			least = congestedPatience
		}
		return max(least, r.routes.Distance()*5/4)
	}
	r.lanes.renewals = route.NewLane(func() time.Duration {
		return patience(renewalPatience, health.LateRenewals) + syncsInACommit*r.health.SyncTime()
	})
	monitor := health.MonitorOptions{
		Judge: r.health, Routes: r.routes, Renewals: r.lanes.renewals, CommitTime: renewals{r}.commitTime,
		Distrust: r.distrust, ElectionTimeout: c.ElectionTimeout,
	}
	relays := r.health.Relays
	if c.readReplica {
		r.standby = &standby{store: r.store, routes: r.routes, network: r.network}
		relays, monitor.MoveTime = r.standby.relays, func() time.Duration { return r.follower.MoveTime() }
	} else {
		r.lanes.reads = route.NewLane(func() time.Duration { return patience(readPatience, health.LateRounds) })
	}
	r.routes.Relays = func() []route.Relay {
		if r.Verdict().ForCall(health.Data) == health.Redirect {
			return nil
		}
		return relays()
	}
	r.monitor = health.NewMonitor(monitor)
}

func (r *Replica) distrust() health.Reason {
	switch {
	case r.store.Disputed():
		return health.Disputed
	case r.outvoted.Load() || r.life.Err() != nil:
		return health.Retiring
	}
	return health.Healthy
}

// A standby is a read replica's relay: a voter that is not on its way to the leader. The connection
// is opened while keep-alives pass, since at a distance a lease would not outlast the dial.
type standby struct {
	store   *store.Store
	routes  *route.Table
	network *peer.Network

	chosenAt atomic.Pointer[time.Time]
	voter    atomic.Pointer[peer.Address]
}

func (s *standby) relays() []route.Relay {
	if voter := s.voter.Load(); voter != nil {
		return []route.Relay{{Address: *voter}}
	}
	return nil
}

// keepOpen waits for no peer.
func (s *standby) keepOpen() {
	way, _ := s.routes.Get()
	last := s.chosenAt.Load()
	if way.Upstream.URL != "" && (last == nil || time.Since(*last) >= standbyInterval) && s.chosenAt.CompareAndSwap(last, new(time.Now())) {
		s.choose(way)
	}
}

// choose spreads the read replicas over the followers, and takes the leader only if no follower is left.
func (s *standby) choose(way route.Route) {
	voters, _, _ := s.store.Members() // an unreadable file names none
	voters = slices.DeleteFunc(slices.Clone(voters), func(m state.Member) bool {
		return m.Learner || len(m.PeerURLs) == 0 || m.ID == way.Upstream.Member || m.ID == way.Voter.Member
	})
	if len(voters) > 1 {
		voters = slices.DeleteFunc(voters, func(m state.Member) bool { return m.ID == way.Leader })
	}
	if len(voters) == 0 {
		s.voter.Store(nil)
		return
	}
	chosen := voters[s.store.Identity().Member%uint64(len(voters))]
	voter := peer.Address{URL: chosen.PeerURLs[0], Member: chosen.ID}
	s.voter.Store(&voter)
	s.network.Prepare(voter, peer.CallKeepAlives)
}

package leader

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

// relays lists the members through which a call may reach the leader, the best first.
func (c *Caller) relays() []route.Relay {
	switch {
	case c.opts.Verdict().ForCall(health.Data) == health.Redirect:
		return nil
	case c.relay != nil:
		return c.relay.relays()
	}
	return c.opts.Health.Relays()
}

// KeepRelayOpen has a read replica hold a connection to its relay. It waits for no peer.
func (c *Caller) KeepRelayOpen() { c.relay.keepOpen() }

// A relayVoter is a read replica's relay: a voter that is not on its way to the leader. The connection
// is opened while keep-alives pass, since at a distance a lease would not outlast the dial.
type relayVoter struct {
	store   *store.Store
	routes  *route.Table
	network *peer.Network

	chosenAt atomic.Pointer[time.Time]
	voter    atomic.Pointer[peer.Address]
}

func (s *relayVoter) relays() []route.Relay {
	if voter := s.voter.Load(); voter != nil {
		return []route.Relay{{Address: *voter}}
	}
	return nil
}

func (s *relayVoter) keepOpen() {
	way, _ := s.routes.Get()
	last := s.chosenAt.Load()
	due := last == nil || time.Since(*last) >= relayInterval
	if way.Upstream.URL != "" && due && s.chosenAt.CompareAndSwap(last, new(time.Now())) {
		s.choose(way)
	}
}

// choose spreads the read replicas over the followers, and takes the leader only if no follower is left.
func (s *relayVoter) choose(way route.Route) {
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

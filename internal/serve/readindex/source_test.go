package readindex

import (
	"testing"

	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/route"
)

// Promises: watch-4.
func TestALeaderThatHasGoneSilentIsNoHelperWhileThereIsAnother(t *testing.T) {
	const leader, follower = 2, 3
	routes := route.NewTable()
	judge := health.New(health.Options{Leader: func() uint64 {
		way, _ := routes.Get()
		return way.Leader
	}})
	for _, id := range []uint64{leader, follower} {
		report := health.Report{Fit: true, Vitals: health.Vitals{Following: true}}
		judge.Hear(peer.Address{Member: id, URL: "http://peer"}, 0, report)
	}
	s := NewSource(Options{Routes: routes, Health: judge})
	routes.Set(route.Route{Leader: leader, Term: 1})
	routes.Set(route.Route{Term: 1})
	routes.Set(route.Route{Term: 2})
	for turn := range uint64(2) {
		if helper, _ := s.Helper(turn, 0); helper.Member != follower {
			t.Errorf("turn %d goes to member %d", turn, helper.Member)
		}
	}

	judge.Forget(follower)
	if helper, _ := s.Helper(0, 0); helper.Member != leader {
		t.Errorf("with no other peer, the helper is member %d", helper.Member)
	}
}

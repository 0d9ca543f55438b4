//go:build faults

package scenarios

import (
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// Promises: lease-5.
func TestShortLeaseOutlivesTheCuttingOffOfOneOfItsEndpoints(t *testing.T) {
	t.Run("read replica", func(t *testing.T) {
		s := start(t, 1)
		s.expectLeasesToOutliveCut(s.addReadReplicas(1)[0], s.Node(0), clientv3.Config{}, 3)
	})
	t.Run("follower", func(t *testing.T) {
		s := start(t, 3)
		leader, followers := s.roles()
		s.expectLeasesToOutliveCut(followers[0], leader, clientv3.Config{}, 3)
	})
	t.Run("leader", func(t *testing.T) {
		s := start(t, 3)
		leader, followers := s.roles()
		s.expectLeasesToOutliveCut(leader, followers[0], clientv3.Config{}, 3)
	})
}

// The client takes its endpoints in turn, and logs in before each stream. So the login uses up the well one's turn.
//
// Promises: lease-5.
func TestClientWithAPasswordLeavesTheCutOffOneOfTwoEndpoints(t *testing.T) {
	config := clientv3.Config{Username: "root", Password: "root"}
	guarded := func(t *testing.T) (s *stage, cut, well *node) {
		s = start(t, 1)
		s.admitHolders(s.Node(0))
		return s, s.addReadReplicas(1)[0], s.Node(0)
	}
	t.Run("leases", func(t *testing.T) {
		s, cut, well := guarded(t)
		s.expectLeasesToOutliveCut(cut, well, config, 5)
	})
	t.Run("leases at a voter", func(t *testing.T) {
		s := start(t, 3)
		leader, followers := s.roles()
		s.admitHolders(leader)
		s.expectLeasesToOutliveCut(followers[0], leader, config, 5)
	})
	t.Run("watches", func(t *testing.T) {
		s, cut, well := guarded(t)
		config := config
		config.Endpoints = []string{cut.ClientURL, well.ClientURL}
		var watches []clientv3.WatchChan
		for range 8 {
			watch := clustertest.Client(t, config).Watch(s.within(patience), "k", clientv3.WithCreatedNotify())
			<-watch
			watches = append(watches, watch)
		}
		s.Partition(cluster.BlackHole, cut)
		_, err := s.as("root", well).Put(s.within(patience), "k", "")
		s.must(err)
		for _, watch := range watches {
			reply, open := <-watch
			for open && len(reply.Events) == 0 {
				reply, open = <-watch
			}
			if !open {
				t.Fatal("a watch never got the event, though its other endpoint was well")
			}
		}
	})
}

func (s *stage) expectLeasesToOutliveCut(cut, well *node, config clientv3.Config, ttl int64) {
	const holders = 8
	lost := make(chan clientv3.LeaseID, holders)
	config.Endpoints = []string{cut.ClientURL, well.ClientURL}
	for range holders {
		(&holder{Client: clustertest.Client(s.t, config), stage: s, lost: lost}).hold(1, ttl)
	}
	s.Partition(cluster.BlackHole, cut)
	select {
	case id := <-lost:
		s.t.Errorf("the holder of lease %d gave it up, though its other endpoint was well", id)
	case <-time.After(time.Duration(ttl+3) * time.Second):
	}
}

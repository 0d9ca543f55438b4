//go:build faults

package scenarios

import (
	"slices"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// loseUpstreamFarAway lengthens every round trip to 240 ms, and soon pauses the read replica's upstream, which it returns.
func (s *stage) loseUpstreamFarAway(replica *node) (upstream *node) {
	s.t.Helper()
	s.SetLinks(s.Nodes(), s.Nodes(), cluster.Link{Delay: 120 * time.Millisecond})
	for range 2 {
		s.eventually("renew", func() error { _, err := s.renewOnce(replica, bystanderLease); return err })
	}
	upstream = s.upstreamOf(replica)
	upstream.Pause()
	return upstream
}

func (s *stage) upstreamOf(replica *node) *node {
	log, others := replica.Log(), s.Others(replica)
	line, _, _ := strings.Cut(log[strings.LastIndex(log, "following an upstream"):], "\n")
	return others[slices.IndexFunc(others, func(n *node) bool { return strings.Contains(line, n.PeerURL) })]
}

func TestReadReplicaWhosePathHasJustGrownKeepsItsKeepAliveStreamsWhileItMoves(t *testing.T) {
	s := start(t, 3)
	replica := s.addReadReplicas(1)[0]
	s.expectPatientRenewal(func() (at *node, mend func()) {
		upstream := s.loseUpstreamFarAway(replica)
		return replica, func() { upstream.Resume(); s.Heal() }
	})
}

// The holders are spread over the phases of their renewals.
func TestLeaseOfThreeSecondsOutlivesTheMoveOfItsOnlyEndpointFarAway(t *testing.T) {
	const holders = 12
	s := start(t, 3)
	replica := s.addReadReplicas(1)[0]
	lost := make(chan clientv3.LeaseID, holders)
	for range holders {
		(&holder{Client: clustertest.Client(t, clientv3.Config{Endpoints: []string{replica.ClientURL}}), stage: s, lost: lost}).hold(1, 3)
		time.Sleep(125 * time.Millisecond)
	}
	defer s.loseUpstreamFarAway(replica).Resume()
	select {
	case id := <-lost:
		t.Errorf("the holder of lease %d gave it up", id)
	case <-time.After(5 * time.Second):
	}
}

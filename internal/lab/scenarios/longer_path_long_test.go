//go:build faults

package scenarios

import (
	"errors"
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

// The handshake is all that the replica knows of the distance when it begins to follow.
func TestReadReplicaWhoseFirstHandshakeWasLateLeavesASilentUpstreamInTime(t *testing.T) {
	const following, left = "following an upstream", "left an upstream"
	s := start(t, 3)
	replica := s.addReadReplicas(1)[0]
	replica.Kill()
	awaitLog := func(from int, line string) {
		s.eventually("log "+line, func() error {
			if !strings.Contains(replica.Log()[from:], line) {
				return errors.New("it has not")
			}
			return nil
		})
	}
	logged := len(replica.Log())
	s.setRoundTrip([]*node{replica}, s.Voters(), time.Second)
	s.run(replica)
	awaitLog(logged, following)
	s.Heal()
	s.eventually("read", func() error { _, err := s.tryGet(replica, "saved", false); return err })
	for began := time.Now(); time.Since(began) < 2*time.Second; time.Sleep(50 * time.Millisecond) {
		s.eventually("renew", func() error { _, err := s.renewOnce(replica, bystanderLease); return err })
	}
	logged = len(replica.Log())
	s.Partition(cluster.BlackHole, replica)
	cut := time.Now()
	if awaitLog(logged, left); time.Since(cut) > 2*time.Second {
		t.Errorf("it left its upstream %v after the cut, want about 0.7 s", time.Since(cut))
	}
}

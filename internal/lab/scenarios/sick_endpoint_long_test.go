//go:build faults

package scenarios

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/torture"
)

// Five voters. The holders begin at the sick one, and have a well one too.
//
// Promises: lease-5.
func TestShortLeaseOutlivesASickFirstEndpoint(t *testing.T) {
	t.Parallel()
	mute := func(s *stage, sick, _ *node) {
		s.SetLinks([]*node{sick}, s.Nodes(), cluster.Link{Cut: cluster.BlackHole})
	}
	deaf := func(s *stage, sick, _ *node) {
		s.SetLinks(s.Nodes(), []*node{sick}, cluster.Link{Cut: cluster.BlackHole})
	}
	smallPackets := func(s *stage, sick, _ *node) {
		s.SetLinks([]*node{sick}, s.Nodes(), cluster.Link{LargestPacket: 1000})
		s.SetLinks(s.Nodes(), []*node{sick}, cluster.Link{LargestPacket: 1000})
	}
	for name, c := range map[string]struct {
		leads bool
		// Many leases on a stream make large batches, and large values make large entries.
		leases, valueBytes int
		fault              func(s *stage, sick, leader *node)
	}{
		"cut off alone":                   {leases: 1, fault: func(s *stage, sick, _ *node) { s.Partition(cluster.BlackHole, sick) }},
		"cut off with the leader":         {leases: 1, fault: func(s *stage, sick, leader *node) { s.Partition(cluster.BlackHole, sick, leader) }},
		"deposed, and hears its peers":    {leases: 1, leads: true, fault: mute},
		"a leader that hears nobody":      {leases: 1, leads: true, fault: deaf},
		"a follower that only hears":      {leases: 1, fault: mute},
		"small packets, large entries":    {leases: 1, valueBytes: 4000, fault: smallPackets},
		"small packets, large batches":    {leases: 300, fault: smallPackets},
		"small packets at the leader":     {leases: 1, valueBytes: 4000, leads: true, fault: smallPackets},
		"small packets, leader's batches": {leases: 300, leads: true, fault: smallPackets},
	} {
		t.Run(name, func(t *testing.T) {
			const holders, ttl = 12, 3
			s := start(t, 5)
			leader, followers := s.roles()
			sick, well := followers[0], followers[1]
			if c.leads {
				sick = leader
			}
			lost := make(chan clientv3.LeaseID, holders)
			for range holders {
				h := &holder{Client: clustertest.Client(t, clientv3.Config{Endpoints: []string{sick.ClientURL}}), stage: s, lost: lost}
				h.hold(c.leases, ttl)
				time.Sleep(125 * time.Millisecond) // spreads the holders over the phases of their renewals
				h.SetEndpoints(sick.ClientURL, well.ClientURL)
			}
			c.fault(s, sick, leader)
			value := make([]byte, c.valueBytes)
			for end := time.Now().Add(3 * ttl * time.Second); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
				if rand.Read(value); len(value) > 0 {
					_, _ = pb.NewKVClient(well.Conn()).Put(s.within(200*time.Millisecond), &pb.PutRequest{Key: []byte("large"), Value: value}) // only the traffic matters
				}
			}
			if len(lost) > 0 {
				t.Errorf("%d leases or more were given up, though their holders' other endpoint was well", len(lost))
			}
		})
	}
}

// Promises: lease-6.
func TestVoterThatHasLostOnlyItsLinkToTheLeaderServesThroughAPeer(t *testing.T) {
	t.Parallel()
	for name, bothWays := range map[string]bool{"both ways": true, "towards the leader": false} {
		t.Run(name, func(t *testing.T) {
			s := start(t, 3)
			leader, followers := s.roles()
			parted := followers[0]
			s.underLoad(torture.Load{Rate: 100}, func() {
				s.SetLink(parted, leader, cluster.Link{Cut: cluster.BlackHole})
				if bothWays {
					s.SetLink(leader, parted, cluster.Link{Cut: cluster.BlackHole})
				}
				s.eventually("it finds a relay", func() error { _, err := s.tryGet(parted, "k", false); return err })
				for i := range 20 {
					s.put(parted, "k", fmt.Sprint("parted ", i))
					s.expect("k", fmt.Sprint("parted ", i), leader)
					s.put(leader, "k", fmt.Sprint("leader ", i))
					s.expect("k", fmt.Sprint("leader ", i), parted)
					time.Sleep(200 * time.Millisecond)
				}
				if _, err := s.tryGet(parted, "health", false); err == nil {
					t.Error("a voter that the leader does not hear passed for healthy")
				}
				s.Heal()
			})
		})
	}
}

// Promises: lease-10.
func TestLateFollowerSlowsNoOtherLease(t *testing.T) {
	s := start(t, 3, patientElections)
	leader, followers := s.roles()
	const renewed, abandoned, ttl = 1, 2, 8
	s.grant(leader, renewed, 600)
	s.keepAlive(renewed, followers[0])
	s.SetLinks(followers[:1], s.Nodes(), cluster.Link{Delay: 700 * time.Millisecond})
	time.Sleep(time.Second)
	s.grant(leader, abandoned, ttl)
	time.Sleep((ttl + 5) * time.Second)
	s.must(s.ended(leader, abandoned))
}

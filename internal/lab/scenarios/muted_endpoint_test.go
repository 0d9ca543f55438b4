//go:build faults

package scenarios

import (
	"fmt"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/knownbug"
)

// These holders are sent away only by the verdict, which leaves them under 200 ms to spare.
func TestShortLeaseWithAPasswordOrAtAReadReplicaOutlivesAMutedEndpoint(t *testing.T) {
	t.Parallel()
	for name, user := range map[string]string{"with a password": "root", "at a read replica": ""} {
		t.Run(name, func(t *testing.T) {
			const holders, ttl = 12, 3
			s := start(t, 3)
			leader, followers := s.roles()
			sick, well := followers[0], followers[1]
			if user != "" {
				s.admitHolders(leader)
			} else {
				sick = s.addReadReplicas(1)[0]
			}
			lost := make(chan clientv3.LeaseID, holders)
			for range holders {
				h := s.holderAt(sick, user)
				h.lost = lost
				h.hold(1, ttl)
				time.Sleep(125 * time.Millisecond) // spreads the holders over the phases of their renewals
				h.SetEndpoints(sick.ClientURL, well.ClientURL)
			}
			s.SetLinks([]*node{sick}, s.Nodes(), cluster.Link{Cut: cluster.BlackHole})
			var fault error
			if time.Sleep(2 * ttl * time.Second); len(lost) > 0 {
				fault = fmt.Errorf("%d leases were given up, though their holders' other endpoint was well", len(lost))
			}
			knownbug.FailsAtTimes(t, fault)
		})
	}
}

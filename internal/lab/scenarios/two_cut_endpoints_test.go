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

// A holder that one of them sends away may try the other next, which costs it another pause of half a second.
func TestShortLeaseOutlivesTheCuttingOffOfTwoOfItsEndpoints(t *testing.T) {
	const holders, ttl = 12, 3
	s := start(t, 5)
	leader, followers := s.roles()
	first, second := followers[0], followers[1]
	lost := make(chan clientv3.LeaseID, holders)
	for range holders {
		h := s.holderAt(first, "")
		h.lost = lost
		h.hold(1, ttl)
		time.Sleep(125 * time.Millisecond) // spreads the holders over the phases of their renewals
		h.SetEndpoints(first.ClientURL, second.ClientURL, leader.ClientURL)
	}
	s.Partition(cluster.BlackHole, first, second)
	time.Sleep(2 * ttl * time.Second)
	var fault error
	if len(lost) > 0 {
		fault = fmt.Errorf("%d leases were given up, though their holders' third endpoint was well", len(lost))
	}
	knownbug.FailsAtTimes(t, fault)
}

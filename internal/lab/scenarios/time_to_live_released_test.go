//go:build external

package scenarios

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// Release 5 gives its timers one at a time. The leader has applied the grants late, so its own overstate.
//
// Promises: lease-14.
func TestTimeToLiveGoesByTheTimersOfRelease5(t *testing.T) {
	const leases, ttl = 50, 600
	m := startReleased(t, 3)
	upgraded, old := m.Node(0), m.Node(1)
	m.roll(m.current, upgraded)
	m.lead(old)
	m.grant(old, leases+1, ttl)
	time.Sleep(time.Second) // a voter borrows the leader's timers when its first lease comes
	upgraded.Pause()
	for id := range int64(leases) {
		m.grant(old, id+1, ttl)
	}
	granted := time.Now()
	time.Sleep(1500 * time.Millisecond) // too short for it to borrow again
	upgraded.Resume()
	m.lead(upgraded)
	m.whole(m.Nodes()...)

	var overstated atomic.Int64
	var polling sync.WaitGroup
	client := pb.NewLeaseClient(upgraded.Conn())
	const rounds = 10
	for range rounds {
		most := ttl*time.Second - time.Since(granted) + 400*time.Millisecond
		for id := range int64(leases) {
			polling.Go(func() {
				reply, err := client.LeaseTimeToLive(m.within(patience), &pb.LeaseTimeToLiveRequest{ID: id + 1})
				if err != nil {
					t.Error(err)
				} else if time.Duration(reply.TTL)*time.Second > most {
					overstated.Add(1)
				}
			})
		}
		polling.Wait()
		time.Sleep(100 * time.Millisecond)
	}
	if n := overstated.Load(); n > leases*rounds/4 { // a voter that is short of a processor may miss a round
		t.Errorf("%d of %d answers were more than the other voters have left", n, leases*rounds)
	}
}

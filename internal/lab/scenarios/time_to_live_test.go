//go:build faults

package scenarios

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// The leader once made a call to every voter for each poll, and got a call through each relay for one that was late.
//
// Promises: lease-4.
func TestPollsOfTimeToLiveShareTheirCallsToTheLeader(t *testing.T) {
	const id, ttl, pollers, pollsEach = 1, 600, 4000, 10
	s := startAlone(t, 5)
	leader, followers := s.roles()
	s.grant(leader, id, ttl)
	_, givenUp := s.holdManyLeases(leader, 100, 3)

	var failed atomic.Int64
	var polling sync.WaitGroup
	poll := func(work func(*node) error) (leadersTime float64) {
		before := s.metric(leader, "process_cpu_seconds_total")
		for i := range pollers {
			polling.Go(func() {
				for range pollsEach {
					if work(followers[i%len(followers)]) != nil {
						failed.Add(1)
					}
				}
			})
		}
		polling.Wait()
		return s.metric(leader, "process_cpu_seconds_total") - before
	}
	ctx := s.within(patience)
	askFor := func(at *node) error {
		_, err := pb.NewLeaseClient(at.Conn()).LeaseTimeToLive(ctx, &pb.LeaseTimeToLiveRequest{ID: id})
		return err
	}
	atLeader := poll(func(*node) error { return askFor(leader) })
	atFollowers := poll(askFor)

	t.Logf("the leader worked for %.2f s on its own polls, and %.2f s on the followers'", atLeader, atFollowers)
	if atFollowers > atLeader/2 {
		t.Error("a poll at a follower costs the leader nearly as much as one of its own")
	}
	if failed.Load() > 0 || givenUp.Load() > 0 {
		t.Errorf("%d polls failed, and %d leases were given up", failed.Load(), givenUp.Load())
	}
}

// Promises: lease-14.
func TestTimeToLiveHoldsUnderAVoterThatWasOutOfReach(t *testing.T) {
	const id, ttl, delay = 1, 600, 5
	s := startTroubled(t, cluster.Options{Size: 3})
	earliest, late := s.roles()
	s.grant(earliest, id+1, ttl)
	time.Sleep(time.Second) // a voter borrows the leader's timers when its first lease comes
	catchUp := s.holdRevision(late...)
	s.put(earliest, "held", "")
	s.grant(earliest, id, ttl)
	time.Sleep(delay * time.Second)
	catchUp()
	s.lead(late[0])
	s.whole(s.Nodes()...)

	earliest.Pause()
	asked := time.Now()
	promised := asked.Add(time.Duration(s.timeToLive(late[0], id)) * time.Second)
	earliest.Resume()
	s.lead(earliest)

	left := s.timeToLive(earliest, id)
	end := time.Now().Add(time.Duration(left+1) * time.Second) // the answer is rounded down
	if early := promised.Sub(end); early > time.Second {
		t.Errorf("the lease will end %v sooner than a client was told", early)
	}
}

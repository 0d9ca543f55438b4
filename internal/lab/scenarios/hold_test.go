package scenarios

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/torture"
)

const holdSeconds = "swapline_lease_hold_seconds"

// leasesAre returns a check of how many leases there are.
func (s *stage) leasesAre(n *node, want int) func() error {
	return func() error {
		var reply *pb.LeaseLeasesResponse
		s.eventually("list the leases", func() (err error) {
			reply, err = pb.NewLeaseClient(n.Conn()).LeaseLeases(s.within(requestTimeout), &pb.LeaseLeasesRequest{})
			return err
		})
		if len(reply.Leases) != want {
			return fmt.Errorf("there are %d leases, want %d", len(reply.Leases), want)
		}
		return nil
	}
}

func TestHoldOutlastsAFailoverAndARestartUntilItIsReleased(t *testing.T) {
	s := start(t, 3)
	leader, followers := s.roles()
	s.administer(followers[0], "No lease will expire for 1h", "leases", "hold", "1h")
	s.grant(leader, 1, 2)
	s.grant(leader, 2, 2)
	s.revoke(leader, 2)
	leader.Kill()
	s.throughout(longEnough+time.Second, s.leasesAre(followers[0], 1))
	s.KillAll()
	s.must(s.StartAll())
	s.throughout(longEnough+time.Second, s.leasesAre(followers[0], 1))
	s.administer(leader, "more, as an operator asked", "status")

	s.administer(leader, "Leases age again", "leases", "release")
	s.eventually("the lease ends", s.leasesAre(leader, 0))
	s.awaitLog(followers[0], "the hold on leases has ended")
}

// renewingFleet starts machines that each renew a lease on a connection of their own, unless their number is below silent.
func (s *stage) renewingFleet(size int, ttl int64) (silent *atomic.Int64) {
	silent = new(atomic.Int64)
	var machines, renewed sync.WaitGroup
	s.t.Cleanup(machines.Wait)
	for i := range int64(size) {
		client := pb.NewLeaseClient(s.ownConn(s.Node(int(i) % len(s.Nodes()))))
		_, err := client.LeaseGrant(s.within(patience), &pb.LeaseGrantRequest{ID: i + 1, TTL: ttl})
		s.must(err)
		renewed.Add(1)
		once := sync.OnceFunc(renewed.Done)
		machines.Go(func() {
			for ; s.t.Context().Err() == nil; time.Sleep(time.Duration(ttl) * time.Second / 6) {
				if i >= silent.Load() {
					ctx, cancel := context.WithTimeout(s.t.Context(), requestTimeout)
					if _, err := torture.Renew(ctx, client, i+1); err == nil {
						once()
					}
					cancel()
				}
			}
		})
	}
	renewed.Wait()
	return silent
}

func TestBrakeSparesASilentFleetOnceAndNotAThirdOfIt(t *testing.T) {
	const machines, third, ttl = 300, 100, 4
	s := start(t, 3, "--lease-hold=8s")
	leader, followers := s.roles()
	silent := s.renewingFleet(machines, ttl)
	silent.Store(third)
	s.eventually("a third expires", s.leasesAre(leader, machines-third))
	if held := s.metric(leader, holdSeconds); held > 0 {
		t.Fatalf("leases are held for %v s", held)
	}

	silent.Store(machines)
	s.awaitLog(followers[0], "most machines have stopped renewing")
	began := time.Now()
	s.administer(leader, "machines stopped renewing together", "status")
	leader.Kill()
	s.throughout(5*time.Second-time.Since(began), s.leasesAre(followers[0], machines-third))
	s.eventually("the rest expire", s.leasesAre(followers[0], 0))
	if holds := strings.Count(followers[0].Log(), "most machines have stopped renewing"); holds != 1 {
		t.Errorf("there were %d holds", holds)
	}
}

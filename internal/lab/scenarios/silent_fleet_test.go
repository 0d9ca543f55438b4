//go:build faults || external

package scenarios

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/torture"
)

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

// Promises: access-19.
func TestASilentFleetIsHeldAndAThirdOfItIsNot(t *testing.T) {
	const machines, third, ttl = 300, 100, 6
	s := start(t, 3, "--lease-hold=1h")
	leader, followers := s.roles()
	at, silent := followers[0], s.renewingFleet(machines, ttl)
	silent.Store(third)
	s.eventually("a third expires", s.leasesAre(at, machines-third))

	silent.Store(machines)
	s.awaitLog(at, "most machines have stopped renewing")
	printed, _ := s.command(at, "status")
	s.matches(printed, `\d+ machines stopped renewing together. No lease expires for`)
	leader.Kill()
	s.throughout(ttl*time.Second, s.leasesAre(at, machines-third))
	s.succeeds(s.command(at, "leases", "release"))
	s.eventually("the rest expire", s.leasesAre(at, 0))
}

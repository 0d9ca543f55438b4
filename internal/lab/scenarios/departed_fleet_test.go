//go:build faults || external

package scenarios

import (
	"context"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// leaveLongLeases has programs each renew a lease of an hour on a stream that lasts, and then hang up.
func (s *stage) leaveLongLeases(count int) {
	s.t.Helper()
	var programs errgroup.Group
	for i := range count {
		client := pb.NewLeaseClient(s.ownConn(s.Node(i % len(s.Nodes()))))
		programs.Go(func() error {
			ctx, leave := context.WithCancel(s.t.Context())
			defer leave()
			granted, err := client.LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: 3600})
			if err != nil {
				return err
			}
			err = cluster.Poll(s.within(patience), func() error { // a replica that stalls ends the stream
				stream, err := client.LeaseKeepAlive(ctx)
				if err == nil {
					_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: granted.ID}) // Recv has the error
					_, err = stream.Recv()
				}
				return err
			})
			time.Sleep(2 * time.Second)
			return err
		})
	}
	s.must(programs.Wait())
}

func startForAHold(t *testing.T) *stage {
	s := start(t, 2, "--lease-hold=1h")
	reader, err := s.AddReadReplica()
	s.must(err)
	s.must(reader.WaitHealthy(s.within(patience)))
	return s
}

// Each replica's share of those is enough to hide the outage.
//
// Promises: access-19.
func TestAFleetIsHeldThoughItsFormerProgramsLeftLongLeases(t *testing.T) {
	const machines, ttl = 110, 12
	s := startForAHold(t)
	s.leaveLongLeases(3 * machines)
	s.renewingFleet(machines, ttl).Store(machines)
	s.awaitLog(s.Node(0), "most machines have stopped renewing")
	s.must(s.leasesAre(s.Node(0), 4*machines)())
}

// Go's client opens a new stream at once, and renews on it only when a lease is due.
//
// Promises: access-19.
func TestAThirdOfAFleetExpiresThoughTheRestHaveReconnectedAndAreNotDue(t *testing.T) {
	const third, ttl = 110, 12
	s := startForAHold(t)
	s.leaveLongLeases(2 * third)
	for i := range 2 * third {
		_, err := pb.NewLeaseClient(s.ownConn(s.Node(i % len(s.Nodes())))).LeaseKeepAlive(t.Context())
		s.must(err)
	}
	s.renewingFleet(third, ttl).Store(third)
	s.eventually("a third expires", s.leasesAre(s.Node(0), 2*third))
}

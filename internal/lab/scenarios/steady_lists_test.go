//go:build faults

package scenarios

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/emptypb"
)

// A reply that is being built is all pointers, as a fleet's connections are, but must earn the heap no room.
//
// Promises: read-8.
func TestAFewClientsThatKeepListingLeasesTakeBoundedMemory(t *testing.T) {
	const clients, leasesEach, listsEach, limit = 36, 1700, 60, 512 << 20
	s := startAlone(t, 1)
	n, ctx := s.Node(0), s.within(3*patience)
	var conns [clients]*grpc.ClientConn
	for i := range conns {
		conns[i] = s.ownConn(n)
	}
	s.must(each(clients, func(i int) error {
		for range leasesEach {
			if _, err := pb.NewLeaseClient(conns[i]).LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: 3600}); err != nil {
				return err
			}
		}
		return nil
	}))

	listed := make(chan error, 1)
	go func() {
		listed <- each(clients, func(i int) error {
			for range listsEach {
				// Only the replica's memory is of interest, so the reply is not decoded.
				err := conns[i].Invoke(ctx, pb.Lease_LeaseLeases_FullMethodName, new(pb.LeaseLeasesRequest), new(emptypb.Empty))
				if err != nil {
					return err
				}
			}
			return nil
		})
	}()
	var peak uint64
	for len(listed) == 0 {
		peak = max(peak, s.anonymousMemory(n))
		time.Sleep(50 * time.Millisecond)
	}
	s.must(<-listed)
	if peak > limit {
		t.Errorf("the replica took %d MiB", peak>>20)
	}
}

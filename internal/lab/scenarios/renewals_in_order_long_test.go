//go:build faults

package scenarios

import (
	"context"
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/knownbug"
)

// The answers of such a client must keep their order, so this takes an answer for the revoked lease that does not wait either.
func TestRevokingAHugeLeaseHoldsUpNoOtherOnAStreamThatKeepsItsOrder(t *testing.T) {
	s, leader, followers := startSmallVoters(t)
	s.grant(leader, crowdLease, 600)
	s.grant(leader, bystanderLease, 600)
	s.fillCrowd(leader, 100_000, crowdLease)
	stream, err := pb.NewLeaseClient(followers[0].Conn()).LeaseKeepAlive(s.within(3 * patience))
	s.must(err)
	revoked := make(chan struct{})
	s.begin(func(ctx context.Context) {
		_, _ = pb.NewLeaseClient(leader.Conn()).LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: crowdLease})
		close(revoked)
	}, leader)
	began := time.Now()
	s.must(stream.Send(&pb.LeaseKeepAliveRequest{ID: crowdLease}))
	s.must(stream.Send(&pb.LeaseKeepAliveRequest{ID: bystanderLease}))
	for range 2 {
		_, err := stream.Recv()
		s.must(err)
	}
	waited := time.Since(began)
	<-revoked
	var fault error
	if all := time.Since(began); waited > all/2 {
		fault = fmt.Errorf("another lease's answer waited for %v of the %v that the revocation took", waited, all)
	}
	knownbug.FailsAtTimes(t, fault)
}

//go:build faults

package scenarios

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
)

// Batches of keep-alives overlap on their way, and a leader that wakes from a pause takes them in any order.
// So a later keep-alive can enter the log before a revocation, and an earlier one after it.
//
// Promises: lease-7.
func TestStreamGivesNoTTLForALeaseThatItHasCalledGone(t *testing.T) {
	s := start(t, 3)
	leader, followers := s.roles()
	for id := int64(1); id <= 40; id++ {
		s.grant(leader, id, 600)
		var revoked atomic.Bool
		clients, ctx := errgroup.WithContext(s.within(patience))
		leader.Pause()
		for _, n := range followers {
			clients.Go(func() error { return expectNoRevival(ctx, n, id, &revoked) })
		}
		time.Sleep(30 * time.Millisecond)
		var revoking sync.WaitGroup
		revoking.Go(func() {
			_, _ = pb.NewLeaseClient(followers[0].Conn()).LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: id}) // a failure only wastes the round
			revoked.Store(true)
		})
		time.Sleep(30 * time.Millisecond)
		leader.Resume()
		revoking.Wait()
		s.must(clients.Wait())
	}
}

// expectNoRevival sends keep-alives without waiting for their answers, until done is set. The stream may fail.
func expectNoRevival(ctx context.Context, at *node, id int64, done *atomic.Bool) error {
	stream, err := pb.NewLeaseClient(at.Conn()).LeaseKeepAlive(ctx)
	if err != nil {
		return err
	}
	go func() {
		for !done.Load() && stream.Send(&pb.LeaseKeepAliveRequest{ID: id}) == nil {
			time.Sleep(time.Millisecond)
		}
		_ = stream.CloseSend() // it returns no error
	}()
	gone := false
	for reply, err := stream.Recv(); err == nil; reply, err = stream.Recv() {
		if gone && reply.TTL > 0 {
			return fmt.Errorf("%s gave lease %d a TTL of %d after one of 0", at.Name, id, reply.TTL)
		}
		gone = reply.TTL == 0
	}
	return nil
}

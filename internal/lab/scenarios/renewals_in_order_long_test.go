//go:build faults

package scenarios

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
)

// startHugeExpiry returns once a follower has begun the expiry of a lease with that many keys, which cannot
// end until it is released. The bystander's lease lives on.
func startHugeExpiry(t *testing.T, keys int64) (s troubled, follower *node, release func()) {
	t.Helper()
	s = startTroubledAlone(t, smallVoters)
	leader, followers := s.roles()
	s.grant(leader, bystanderLease, 600)
	s.grant(leader, crowdLease, 5)
	var abandoned atomic.Bool
	var renewing errgroup.Group
	renewing.Go(func() error { return renewUntil(t.Context(), leader, crowdLease, &abandoned) })
	s.fillCrowd(leader, keys, crowdLease)
	release = s.holdJobs()
	abandoned.Store(true)
	s.must(renewing.Wait())
	s.awaitLongCommand(followers[0])
	return s, followers[0], release
}

// renewByTurns renews the crowd's lease and then the bystander's, again and again on a stream that keeps its order:
// first while the job that ends the crowd's is held, and then until that is over. No pair of answers may wait for it.
func (s *stage) renewByTurns(at *node, release func()) {
	s.t.Helper()
	stream, err := pb.NewLeaseClient(at.Conn()).LeaseKeepAlive(s.within(3 * patience))
	s.must(err)
	var longest time.Duration
	renewBoth := func() (crowdsTTL int64) {
		time.Sleep(50 * time.Millisecond)
		sent := time.Now()
		s.must(stream.Send(&pb.LeaseKeepAliveRequest{ID: crowdLease}))
		s.must(stream.Send(&pb.LeaseKeepAliveRequest{ID: bystanderLease}))
		crowd, err := stream.Recv()
		s.must(err)
		bystander, err := stream.Recv()
		s.must(err)
		if crowd.ID != crowdLease || bystander.ID != bystanderLease || bystander.TTL != 600 {
			s.t.Fatalf("the answers are %v and %v", crowd, bystander)
		}
		longest = max(longest, time.Since(sent))
		return crowd.TTL
	}
	for range 10 {
		renewBoth()
	}
	if s.metric(at, jobRunning) == 0 {
		s.t.Fatal("the job is over, so the test shows nothing")
	}
	for release(); s.metric(at, jobRunning) != 0; {
		renewBoth()
	}
	if ttl := renewBoth(); ttl != 0 {
		s.t.Errorf("a lease that has ended was renewed for %d s", ttl)
	}
	if s.t.Logf("the longest wait was %v", longest); longest > *jobWait {
		s.t.Errorf("another lease's answer waited for %v", longest)
	}
}

// fillHugeLease grants a lease with that many keys, and the bystander's.
func (s *stage) fillHugeLease(leader *node, keys int64) {
	s.t.Helper()
	s.grant(leader, crowdLease, 600)
	s.grant(leader, bystanderLease, 600)
	s.fillCrowd(leader, keys, crowdLease)
}

// beginRevocation returns once the revocation of the crowd's lease is committed.
func (s *stage) beginRevocation(leader *node) {
	s.t.Helper()
	s.begin(func(ctx context.Context) {
		_, _ = pb.NewLeaseClient(leader.Conn()).LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: crowdLease})
	}, leader)
}

// The answers of such a client must keep their order, so this takes an answer for the revoked lease that does not wait either.
//
// Promises: lease-7.
func TestRevokingAHugeLeaseHoldsUpNoOtherOnAStreamThatKeepsItsOrder(t *testing.T) {
	s := startTroubledAlone(t, smallVoters)
	leader, followers := s.roles()
	s.fillHugeLease(leader, *crowdSize)
	release := s.holdJobs()
	s.beginRevocation(leader)
	s.awaitLongCommand(followers[0])
	s.renewByTurns(followers[0], release)
}

// Promises: lease-8.
func TestExpiryOfAHugeLeaseHoldsUpNoOtherOnAStreamThatKeepsItsOrder(t *testing.T) {
	s, follower, release := startHugeExpiry(t, 100_000)
	s.renewByTurns(follower, release)
}

func TestHugeLeaseIsNotRenewedOnceAFollowerHasShownItsRevocation(t *testing.T) {
	s := startTroubledAlone(t, smallVoters)
	leader, followers := s.roles()
	s.fillHugeLease(leader, 100_000)
	s.holdRevision(leader)
	s.beginRevocation(leader)
	s.eventually("a follower shows it", func() error {
		reply, err := pb.NewKVClient(followers[0].Conn()).Range(s.within(requestTimeout), &pb.RangeRequest{Key: crowdKey(0), Serializable: true})
		if err == nil && reply.Count > 0 {
			err = fmt.Errorf("it has %v", reply.Kvs)
		}
		return err
	})
	s.eventually("renew", func() error {
		ttl, err := s.renewOnce(followers[1], crowdLease)
		if ttl != 0 {
			t.Errorf("a lease whose keys were gone was renewed for %d s", ttl)
		}
		return err
	})
}

//go:build faults

package scenarios

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
)

// startHugeExpiry returns once the expiry of a lease with that many keys is committed. The bystander's lease lives on.
func startHugeExpiry(t *testing.T, keys int64) (s *stage, leader, follower *node) {
	t.Helper()
	s, leader, followers := startSmallVoters(t)
	s.grant(leader, bystanderLease, 600)
	s.grant(leader, crowdLease, 5)
	var abandoned atomic.Bool
	var renewing errgroup.Group
	renewing.Go(func() error { return renewUntil(t.Context(), leader, crowdLease, &abandoned) })
	s.fillCrowd(leader, keys, crowdLease)
	abandoned.Store(true)
	s.must(renewing.Wait())
	before := s.metric(leader, currentRevision)
	s.eventually("the lease runs out", func() error {
		reply, err := pb.NewLeaseClient(leader.Conn()).LeaseTimeToLive(s.within(requestTimeout), &pb.LeaseTimeToLiveRequest{ID: crowdLease})
		if err == nil && reply.TTL > 0 {
			err = fmt.Errorf("it has %d s left", reply.TTL)
		}
		return err
	})
	s.eventually("its expiry begins", func() error {
		if s.metric(leader, currentRevision) > before {
			return nil // an expiry shows from its first entry on
		}
		return errors.New("not yet")
	})
	return s, leader, followers[0]
}

// renewByTurns renews the crowd's lease and then the bystander's, again and again on a stream that keeps its order, until
// the crowd's is gone. It returns an error if one pair of answers took over half of that time.
func (s *stage) renewByTurns(at *node) error {
	s.t.Helper()
	stream, err := pb.NewLeaseClient(at.Conn()).LeaseKeepAlive(s.within(3 * patience))
	s.must(err)
	began, longest := time.Now(), time.Duration(0)
	for gone := false; !gone; time.Sleep(50 * time.Millisecond) {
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
		longest, gone = max(longest, time.Since(sent)), crowd.TTL == 0
	}
	all := time.Since(began)
	if s.t.Logf("the longest wait was %v of %v", longest, all); longest > all/2 {
		return fmt.Errorf("another lease's answer waited for %v of the %v that the lease took to end", longest, all)
	}
	return nil
}

// beginHugeRevocation returns once the revocation of a lease with that many keys is committed.
func (s *stage) beginHugeRevocation(leader *node, keys int64) {
	s.t.Helper()
	s.grant(leader, crowdLease, 600)
	s.grant(leader, bystanderLease, 600)
	s.fillCrowd(leader, keys, crowdLease)
	s.begin(func(ctx context.Context) {
		_, _ = pb.NewLeaseClient(leader.Conn()).LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: crowdLease})
	}, leader)
}

// The answers of such a client must keep their order, so this takes an answer for the revoked lease that does not wait either.
//
// Promises: lease-7.
func TestRevokingAHugeLeaseHoldsUpNoOtherOnAStreamThatKeepsItsOrder(t *testing.T) {
	s, leader, followers := startSmallVoters(t)
	s.beginHugeRevocation(leader, *crowdSize)
	s.must(s.renewByTurns(followers[0]))
}

// Promises: lease-8.
func TestExpiryOfAHugeLeaseHoldsUpNoOtherOnAStreamThatKeepsItsOrder(t *testing.T) {
	s, _, follower := startHugeExpiry(t, 100_000)
	s.must(s.renewByTurns(follower))
}

// The leader runs for a third of the time, so it is still applying the revocation when a follower has shown it.
func TestHugeLeaseIsNotRenewedOnceAFollowerHasShownItsRevocation(t *testing.T) {
	s, leader, followers := startSmallVoters(t)
	s.beginHugeRevocation(leader, 100_000)
	var answered atomic.Bool
	var pausing errgroup.Group
	pausing.Go(func() error {
		for ; !answered.Load(); time.Sleep(20 * time.Millisecond) {
			leader.Pause()
			time.Sleep(40 * time.Millisecond)
			leader.Resume()
		}
		return nil
	})
	defer func() { answered.Store(true); s.must(pausing.Wait()) }()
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

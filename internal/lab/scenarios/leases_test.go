//go:build faults || external

package scenarios

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/swapline/swapline/internal/lab/torture"
)

func leaseKey(id int64) string { return fmt.Sprint("lease/", id) }

// grant makes a lease with one key, whose value is "held".
func (s *stage) grant(n *node, id, ttl int64) {
	s.t.Helper()
	s.eventually("grant a lease", func() error {
		_, granted := pb.NewLeaseClient(n.Conn()).LeaseGrant(s.within(requestTimeout), &pb.LeaseGrantRequest{ID: id, TTL: ttl})
		if _, err := s.tryPut(n, &pb.PutRequest{Key: []byte(leaseKey(id)), Value: []byte("held"), Lease: id}); err != nil {
			return errors.Join(granted, err)
		}
		return nil
	})
}

func (s *stage) revoke(n *node, id int64) {
	s.t.Helper()
	_, err := pb.NewLeaseClient(n.Conn()).LeaseRevoke(s.within(patience), &pb.LeaseRevokeRequest{ID: id})
	s.must(err)
}

// keepAlive renews a lease through random nodes, without waiting for a slow one, until the test ends.
func (s *stage) keepAlive(id int64, through ...*node) {
	var renewals sync.WaitGroup
	s.t.Cleanup(renewals.Wait)
	renewals.Go(func() {
		for ; s.t.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
			renewals.Go(func() {
				ctx, cancel := context.WithTimeout(s.t.Context(), requestTimeout)
				defer cancel()
				_, _ = torture.Renew(ctx, pb.NewLeaseClient(through[rand.IntN(len(through))].Conn()), id)
			})
		}
	})
}

// A leader that wakes believes that it leads, and that every lease is overdue.
//
// Promises: read-1.
func TestPausedLeaderGivesNoStaleReadAndEndsNoLiveLease(t *testing.T) {
	s := start(t, 3)
	leader, followers := s.roles()
	const live, revoked, ttl = 1, 2, 3
	s.grant(leader, live, ttl)
	s.keepAlive(live, s.Nodes()...)
	s.grant(leader, revoked, 600)
	s.put(leader, "saved", "old")

	leader.Pause()
	s.put(followers[0], "saved", "new")
	s.revoke(followers[0], revoked)
	// These wait in the paused leader's socket, so it sees them before it hears of its successor.
	var queued sync.WaitGroup
	for range 50 {
		queued.Go(func() {
			reply, err := pb.NewKVClient(leader.Conn()).Range(s.within(patience), &pb.RangeRequest{Key: []byte("saved")}, grpc.WaitForReady(true))
			if err == nil && string(reply.Kvs[0].Value) != "new" {
				t.Errorf("the deposed leader answered %q", reply.Kvs[0].Value)
			}
		})
		queued.Go(func() {
			if reply, _ := torture.Renew(s.within(patience), pb.NewLeaseClient(leader.Conn()), revoked); reply.GetTTL() > 0 {
				t.Error("the deposed leader renewed a revoked lease")
			}
		})
	}
	time.Sleep((ttl + 1) * time.Second)
	leader.Resume()
	queued.Wait()
	s.lead(leader)
	s.throughout(time.Second, func() error { s.expect(leaseKey(live), "held", s.Nodes()...); return nil })
}

//go:build faults && external

package scenarios

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/lab/knownbug"
)

// startHalfUpgraded runs three voters, of which only old has the third release.
func startHalfUpgraded(t *testing.T) (s *stage, upgraded, old *node, finish func()) {
	t.Helper()
	m := startReleased(t, 3)
	m.roll(m.current, m.Node(0), m.Node(1))
	return m.stage, m.Node(0), m.Node(2), func() { m.roll(m.current, m.Node(2)) }
}

func TestHugeDeletionDuringAnUpgradeIsRefusedOrLosesNoLease(t *testing.T) {
	const keys = 200_000
	s, upgraded, old, _ := startHalfUpgraded(t)
	s.fillCrowd(old, keys, 0)
	s.lead(upgraded)
	if err := endings["deletion"](s.within(patience), old); status.Code(err) != codes.FailedPrecondition {
		t.Fatalf("an upgraded leader answered %v", err)
	}
	s.expectCrowd(keys, s.Nodes()...)
	s.lead(old)
	h := s.holderAt(upgraded, "")
	h.hold(5, 2)
	s.readsGoOn(func() error { return endings["deletion"](s.within(patience), upgraded) }, upgraded)
	h.keeps(time.Second)
	s.expectCrowd(0, s.Nodes()...)
}

func TestHugeLeaseExpiresDuringAnUpgrade(t *testing.T) {
	const keys = 200_000
	s, upgraded, _, finish := startHalfUpgraded(t)
	s.lead(upgraded)
	s.grant(upgraded, crowdLease, 3)
	var abandoned atomic.Bool
	var renewing errgroup.Group
	renewing.Go(func() error { return renewUntil(t.Context(), upgraded, crowdLease, &abandoned) })
	s.fillCrowd(upgraded, keys, crowdLease)
	abandoned.Store(true)
	s.must(renewing.Wait())
	s.grant(upgraded, bystanderLease, 5)
	before, err := s.tryPut(upgraded, &pb.PutRequest{Key: []byte("small"), Lease: bystanderLease})
	s.must(err)
	s.awaitMetric(upgraded, currentRevision, float64(before+1)) // a later lease is not held up
	var fault error
	if value, _ := s.tryGet(upgraded, string(crowdKey(0)), false); value != "" {
		fault = errors.New("it is still there")
	}
	finish()
	s.awaitJobsEnd(before+2, s.Nodes()...)
	s.expectCrowd(0, s.Nodes()...)
	knownbug.FailsAtTimes(t, fault)
}

func TestLoginPassesALongWriteUnderALeaderOfTheThirdRelease(t *testing.T) {
	s, upgraded, old, _ := startHalfUpgraded(t)
	s.lead(old)
	s.fillCrowd(old, 50_000, 0)
	long := s.longWrite(old, 3*holderTTL) // the test does not wait for its end
	s.admitHolders(old)
	admin := s.holderAt(old, "root")
	go func() { _, _ = clientv3.RetryKVClient(admin.Client).Txn(t.Context(), long) }()
	time.Sleep(holderTTL / 4)
	_, fault := s.logInHolder(upgraded)
	knownbug.FailsAtTimes(t, fault)
}

//go:build faults && external

package scenarios

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/api/v3/version"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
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
	granted, err := admin.Grant(s.within(patience), 600)
	s.must(err)
	s.awaitMetric(old, "swapline_sessions_reserved", 64)
	go func() { _, _ = clientv3.RetryKVClient(admin.Client).Txn(t.Context(), long) }()
	time.Sleep(holderTTL / 4)
	holder, err := s.logInHolder(upgraded)
	s.must(err)
	for _, n := range s.Nodes() {
		s.must(tryFor(holder, holderTTL, func(ctx context.Context) error { return renewOnce(ctx, n, int64(granted.ID)) }))
	}
	_, err = pb.NewAuthClient(upgraded.Conn()).Authenticate(s.within(patience), &pb.AuthenticateRequest{Name: "holder", Password: "wrong"})
	if !errors.Is(err, rpctypes.ErrGRPCAuthFailed) {
		t.Errorf("a wrong password got %v", err)
	}
}

// Only a member of the third release has sessions to lend.
func TestLoginPassesALongWriteThatAnUpgradedLeaderInherits(t *testing.T) {
	s, upgraded, old, _ := startHalfUpgraded(t)
	s.lead(old)
	s.fillCrowd(old, 50_000, 0)
	long := s.longWrite(old, 3*holderTTL) // the test does not wait for its end
	s.admitHolders(old)
	admin := s.holderAt(old, "root")
	go func() { _, _ = clientv3.RetryKVClient(admin.Client).Txn(t.Context(), long) }()
	time.Sleep(holderTTL / 4)
	old.Kill()
	_, fault := s.logInHolder(upgraded)
	knownbug.FailsAtTimes(t, fault)
}

// startOldExpiry returns once a leader of the third release is applying the expiry of a huge lease.
func startOldExpiry(t *testing.T) (s *stage, upgraded *node) {
	s, upgraded, old, _ := startHalfUpgraded(t)
	s.lead(old)
	s.grant(old, bystanderLease, 600)
	s.grant(old, crowdLease, 3)
	var abandoned atomic.Bool
	var renewing errgroup.Group
	renewing.Go(func() error { return renewUntil(t.Context(), old, crowdLease, &abandoned) })
	s.fillCrowd(old, 400_000, crowdLease)
	abandoned.Store(true)
	s.must(renewing.Wait())
	s.eventually("the expiry begins", func() error {
		if s.metric(old, "etcd_server_proposals_committed_total") > s.metric(old, appliedEntries) {
			applied := s.metric(old, appliedEntries)
			if time.Sleep(100 * time.Millisecond); s.metric(old, appliedEntries) == applied {
				return nil
			}
		}
		return errors.New("not yet")
	})
	return s, upgraded
}

func TestOtherLeaseOnAStreamThatKeepsItsOrderPassesAnExpiryUnderALeaderOfTheThirdRelease(t *testing.T) {
	s, upgraded := startOldExpiry(t)
	stream, err := pb.NewLeaseClient(upgraded.Conn()).LeaseKeepAlive(s.within(3 * patience))
	s.must(err)
	began := time.Now()
	for _, id := range []int64{crowdLease, bystanderLease} {
		s.must(stream.Send(&pb.LeaseKeepAliveRequest{ID: id}))
	}
	for range 2 {
		_, err := stream.Recv()
		s.must(err)
	}
	var fault error
	if took := time.Since(began); took > 500*time.Millisecond {
		fault = fmt.Errorf("the other lease's answer waited for %v", took)
	}
	knownbug.FailsAtTimes(t, fault)
}

func TestGoClientsOtherLeasePassesAnExpiryUnderALeaderOfTheThirdRelease(t *testing.T) {
	s, upgraded := startOldExpiry(t)
	ctx := metadata.AppendToOutgoingContext(s.within(3*patience), rpctypes.MetadataClientAPIVersionKey, version.APIVersion)
	stream, err := pb.NewLeaseClient(upgraded.Conn()).LeaseKeepAlive(ctx)
	s.must(err)
	for _, id := range []int64{crowdLease, bystanderLease, crowdLease, bystanderLease} {
		s.must(stream.Send(&pb.LeaseKeepAliveRequest{ID: id}))
	}
	s.must(stream.CloseSend())
	var got []leaseAnswer
	for reply, err := stream.Recv(); !errors.Is(err, io.EOF); reply, err = stream.Recv() {
		s.must(err)
		got = append(got, leaseAnswer{reply.ID, reply.TTL})
	}
	if want := []leaseAnswer{{bystanderLease, 600}, {bystanderLease, 600}, {crowdLease, 0}, {crowdLease, 0}}; !slices.Equal(got, want) {
		t.Errorf("the answers are %v, want %v", got, want)
	}
}

// The holder has to log in again too, as its endpoint is the leader that stops.
func TestShortLeaseOutlivesALongWriteThatAnUpgradedLeaderInherits(t *testing.T) {
	s, upgraded, old, _ := startHalfUpgraded(t)
	s.lead(old)
	s.fillCrowd(old, 50_000, 0)
	long := s.longWrite(old, 6*holderTTL) // the test does not wait for its end
	s.admitHolders(old)
	admin, h := s.holderAt(old, "root"), s.holderAt(old, "holder")
	h.hold(5, 4)
	h.SetEndpoints(old.ClientURL, upgraded.ClientURL)
	go func() { _, _ = clientv3.RetryKVClient(admin.Client).Txn(t.Context(), long) }()
	time.Sleep(holderTTL / 4)
	before := s.metric(upgraded, appliedEntries)
	old.Kill()
	h.keeps(3 * holderTTL)
	if s.metric(upgraded, appliedEntries) != before {
		t.Log("the write ended before the test did")
	}
}

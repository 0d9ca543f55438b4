//go:build faults

package scenarios

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/api/v3/version"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/metadata"
)

// oldestOfCrowd is work for the leader alone, which builds the reply.
var oldestOfCrowd = &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{
	Key: deleteCrowd.Key, RangeEnd: deleteCrowd.RangeEnd, Limit: 1, SortTarget: pb.RangeRequest_CREATE,
}}}

// longWrite returns a transaction that compares the crowd often enough to take about so long.
func (s *stage) longWrite(n *node, takes time.Duration) *pb.TxnRequest {
	s.t.Helper()
	const comparisons = 10
	trial := compareCrowd()
	trial.Compare = trial.Compare[:comparisons]
	quickest := patience
	for range 3 {
		began := time.Now()
		_, err := pb.NewKVClient(n.Conn()).Txn(s.within(patience), trial)
		s.must(err)
		quickest = min(quickest, time.Since(began))
	}
	txn := &pb.TxnRequest{}
	for range min(1+takes/quickest, 100) {
		txn.Success = append(txn.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: &pb.TxnRequest{Compare: trial.Compare}}})
	}
	return txn
}

// readsGoOn fails if, while work runs, there is a time of longestReadGap in which none of the nodes answers a read.
func (s *stage) readsGoOn(work func() error, nodes ...*node) {
	s.t.Helper()
	var (
		mu      sync.Mutex
		last    = time.Now()
		gap     time.Duration
		readers sync.WaitGroup
	)
	ctx, stop := context.WithCancel(s.t.Context())
	for _, n := range nodes {
		readers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
				_, err := pb.NewKVClient(n.Conn()).Range(ctx, &pb.RangeRequest{Key: []byte("other")})
				mu.Lock()
				if gap = max(gap, time.Since(last)); err == nil {
					last = time.Now()
				}
				mu.Unlock()
			}
		})
	}
	began, err := time.Now(), work()
	stop()
	readers.Wait()
	s.must(err)
	if s.t.Logf("the work took %v, and reads stopped for at most %v", time.Since(began), gap); gap > longestReadGap {
		s.t.Errorf("no replica answered a read for %v", gap)
	}
}

// during sends a transaction to a node, and calls meanwhile once it is committed there. It returns when both have ended.
func (s *stage) during(n *node, txn *pb.TxnRequest, meanwhile func() error) error {
	ended := make(chan error, 1)
	s.begin(func(context.Context) {
		_, err := pb.NewKVClient(n.Conn()).Txn(s.t.Context(), txn)
		ended <- err
	}, n)
	return errors.Join(meanwhile(), <-ended)
}

// Promises: size-5.
func TestReadsGoOnWhateverComesWithALongCommand(t *testing.T) {
	const takes = 3 * longestReadGap
	s, leader, followers := startCrowded(t, 100_000)
	long := s.longWrite(leader, takes)

	queued := s.longWrite(leader, 0)
	queued.Success = append(queued.Success, oldestOfCrowd)
	t.Log("many at once")
	s.readsGoOn(func() error {
		var writes errgroup.Group
		for range len(long.Success) {
			writes.Go(func() error { _, err := pb.NewKVClient(leader.Conn()).Txn(s.within(3*patience), queued); return err })
		}
		return writes.Wait()
	}, s.Nodes()...)

	t.Log("a change of members")
	update := &pb.MemberUpdateRequest{ID: s.whole(followers[0]), PeerURLs: []string{followers[0].PeerURL}}
	s.readsGoOn(func() error {
		return s.during(leader, long, func() error {
			_, err := pb.NewClusterClient(followers[1].Conn()).MemberUpdate(s.within(3*patience), update)
			return err
		})
	}, s.Nodes()...)

	t.Log("a change of leader")
	s.converged(s.Nodes()...) // a member that has a change to apply cannot be elected
	move := &pb.MoveLeaderRequest{TargetID: s.whole(followers[0])}
	s.readsGoOn(func() error {
		return s.during(leader, long, func() error {
			_, err := pb.NewMaintenanceClient(leader.Conn()).MoveLeader(s.within(patience), move)
			return err
		})
	}, followers[1]) // which needs the new leader's word on the read index
	s.converged(s.Nodes()...)
}

// Promises: lease-8.
func TestNoLeaseIsLostToWhatIsSentDuringALongCommand(t *testing.T) {
	const ttl = 3
	s, leader, followers := startCrowded(t, 100_000)
	long := s.longWrite(leader, 2*ttl*time.Second)
	s.admitHolders(leader)
	h, admin := s.holderAt(followers[0], "holder"), s.holderAt(leader, "root")
	h.hold(20, ttl)
	revoked, err := h.Grant(s.within(patience), ttl)
	s.must(err)
	_, err = h.KeepAlive(t.Context(), revoked.ID)
	s.must(err)

	ctx := s.within(3 * patience)
	var calls errgroup.Group
	calls.Go(func() error { _, err := clientv3.RetryKVClient(admin.Client).Txn(ctx, long); return err })
	s.awaitLongCommand(leader)
	calls.Go(func() error { _, err := h.Revoke(ctx, revoked.ID); return err })
	calls.Go(func() error {
		_, err := admin.RoleGrantPermission(ctx, "holder", "more/", "more0", clientv3.PermissionType(clientv3.PermRead))
		return err
	})
	if _, err := pb.NewAuthClient(followers[1].Conn()).AuthDisable(ctx, &pb.AuthDisableRequest{}); err == nil {
		t.Error("a stranger disabled authentication")
	}
	s.must(calls.Wait())
	h.keeps(time.Second)
}

// awaitLongCommand returns once the node has begun a job.
func (s *stage) awaitLongCommand(n *node) {
	s.t.Helper()
	s.awaitMetric(n, jobRunning, 1)
}

// A client may match answers to requests by their place.
//
// Promises: lease-7.
func TestKeepAlivesAreAnsweredInOrderBehindAHugeExpiry(t *testing.T) {
	want := []leaseAnswer{{crowdLease, 0}, {bystanderLease, 600}, {crowdLease, 0}, {bystanderLease, 600}}
	for client, headers := range map[string][]string{"Go": {rpctypes.MetadataClientAPIVersionKey, version.APIVersion}, "other": nil} {
		t.Run(client, func(t *testing.T) {
			if got := renewBehindAHugeExpiry(t, *crowdSize, headers...); !slices.Equal(got, want) {
				t.Errorf("the answers are %v, want %v", got, want)
			}
		})
	}
}

type leaseAnswer struct{ id, ttl int64 }

// renewBehindAHugeExpiry renews the expired lease and another by turns, on a stream with these headers.
func renewBehindAHugeExpiry(t *testing.T, keys int64, headers ...string) (answers []leaseAnswer) {
	t.Helper()
	s, follower, _ := startHugeExpiry(t, keys)
	stream, err := pb.NewLeaseClient(follower.Conn()).LeaseKeepAlive(metadata.AppendToOutgoingContext(s.within(3*patience), headers...))
	s.must(err)
	asked := []int64{crowdLease, bystanderLease, crowdLease, bystanderLease}
	for _, id := range asked {
		s.must(stream.Send(&pb.LeaseKeepAliveRequest{ID: id}))
	}
	s.must(stream.CloseSend())
	for range asked {
		reply, err := stream.Recv()
		s.must(err)
		answers = append(answers, leaseAnswer{reply.ID, reply.TTL})
	}
	return answers
}

func TestKeepAliveForAnEndedLeaseIsNotBelowWhatItsReplicaHasShown(t *testing.T) {
	s, leader, followers := startTroubledCrowd(t, 5_000)
	shown := s.showAheadOfTheLeader(leader, followers[0])
	if reply := s.firstRenewal(followers[0], crowdLease); reply.TTL != 0 || reply.Header.Revision < shown {
		t.Errorf("got %v after a read at revision %d", reply, shown)
	}
}

// Promises: lease-8.
func TestLeaderDiesInsideALongCommandWhileAChangeOfMembersWaits(t *testing.T) {
	const ttl = 3
	s, leader, followers := startCrowded(t, 100_000)
	long, h := s.longWrite(leader, 2*ttl*time.Second), s.holderAt(followers[0], "")
	update := &pb.MemberUpdateRequest{ID: s.whole(followers[0]), PeerURLs: []string{followers[0].PeerURL}}
	h.hold(5, ttl)
	ctx, kv, members := s.within(3*patience), pb.NewKVClient(leader.Conn()), pb.NewClusterClient(leader.Conn())
	go func() { _, _ = kv.Txn(ctx, long) }()
	s.awaitLongCommand(leader)
	go func() { _, _ = members.MemberUpdate(ctx, update) }()
	s.awaitLongCommand(followers[0])
	leader.Kill()
	s.roles()
	s.readsGoOn(func() error { _, err := h.Put(ctx, "after", ""); return err }, followers...)
	h.keeps(time.Second)
	s.converged(followers...)
}

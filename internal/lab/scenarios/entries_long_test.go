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
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// staysWithin requires the nodes' memory, less their mapped files, to stay under a limit while work runs.
func (s *stage) staysWithin(limit uint64, work func() error, nodes ...*node) {
	s.t.Helper()
	done := make(chan error, 1)
	go func() { done <- work() }()
	for peak := uint64(0); ; {
		for _, n := range nodes {
			if peak = max(peak, s.anonymousMemory(n)); peak > limit {
				s.t.Fatalf("%s holds %d MiB", n.Name, peak>>20)
			}
		}
		select {
		case err := <-done:
			s.must(err)
			s.t.Logf("at most %d MiB", peak>>20)
			return
		case <-time.After(5 * time.Millisecond):
		}
	}
}

// allAtOnce makes that many calls side by side, each until it succeeds.
func allAtOnce(ctx context.Context, count int, call func() error) error {
	var calls errgroup.Group
	for range count {
		calls.Go(func() error { return cluster.Poll(ctx, call) })
	}
	return calls.Wait()
}

// The commands add up to 200 KB, and write 1 GiB.
//
// Promises: size-3.
func TestSmallCommandsThatWriteMuchAreAppliedAndReplayedInBoundedMemory(t *testing.T) {
	const keys, size, transactions, limit = 64, 128 << 10, 128, 512 << 20
	s := startAlone(t, 3, "--quota-backend-bytes=268435456")
	leader, followers := s.roles()
	s.fill(leader, "large/", keys, size)
	away := followers[0]
	away.Kill()

	ctx := s.within(3 * patience)
	s.staysWithin(limit, func() error {
		return allAtOnce(ctx, transactions, func() error {
			_, err := pb.NewKVClient(leader.Conn()).Txn(ctx, touchAll("large/", keys))
			return err
		})
	}, leader, followers[1])

	last := s.put(leader, "last", "")
	s.run(away)
	s.staysWithin(limit, func() error { return away.WaitMetric(ctx, "etcd_debugging_mvcc_current_revision", float64(last)) }, away)
	if s.metric(away, installs) != 0 {
		t.Error("it took a file, and replayed nothing")
	}
	s.converged(s.Nodes()...)
}

// Each write asks for 16 MiB back, 4 GiB in all.
//
// Promises: size-3.
func TestRepliesToWritesAreBounded(t *testing.T) {
	const keys, size, transactions, limit = 128, 128 << 10, 256, 1 << 30
	s := newStage(t, cluster.Options{Size: 1, Env: []string{"GOMEMLIMIT=512MiB"}})
	s.must(s.StartAll())
	n := s.Node(0)
	s.fill(n, "large/", keys, size)
	txn := &pb.TxnRequest{Success: []*pb.RequestOp{
		{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("small")}}},
		{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("large/"), RangeEnd: []byte("large0")}}},
	}}
	ctx := s.within(3 * patience)
	var answered atomic.Int64
	call := func() error {
		_, err := pb.NewKVClient(n.Conn()).Txn(ctx, txn, grpc.MaxCallRecvMsgSize(2*keys*size))
		if err == nil {
			answered.Add(1)
		}
		if code := status.Code(err); code == codes.ResourceExhausted || code == codes.Unavailable {
			return nil
		}
		return err
	}
	s.staysWithin(limit, func() error { return allAtOnce(ctx, transactions, call) }, n)
	before := answered.Load()
	if err := errors.Join(call(), n.Crashed()); err != nil || answered.Load() == before {
		t.Errorf("one such write by itself is not answered: %v", err)
	}
}

// startSmall runs one replica as in a container of smallMemory, whose heap gets half of it.
func startSmall(t *testing.T) (*stage, *node) {
	t.Helper()
	s := newStage(t, cluster.Options{Size: 1, Env: []string{fmt.Sprint("GOMEMLIMIT=", smallMemory/2)}})
	s.must(s.StartAll())
	s.whole(s.Node(0))
	return s, s.Node(0)
}

const smallMemory = 256 << 20

// putMany makes that many puts, which must be a multiple of 125, in transactions.
func (s *stage) putMany(n *node, count int64, put func(i int64) *pb.PutRequest) {
	s.t.Helper()
	const perTxn = 125
	var written atomic.Int64
	ctx, kv := s.within(3*patience), pb.NewKVClient(n.Conn())
	s.must(allAtOnce(ctx, 16, func() error {
		for first := written.Add(perTxn) - perTxn; first < count; first = written.Add(perTxn) - perTxn {
			txn := new(pb.TxnRequest)
			for i := first; i < first+perTxn; i++ {
				txn.Success = append(txn.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put(i)}})
			}
			if err := cluster.Poll(ctx, func() error { _, err := kv.Txn(ctx, txn); return err }); err != nil {
				return err
			}
		}
		return nil
	}))
}

// Promises: size-3.
func TestLeasesThatExpireTogetherTakeBoundedMemory(t *testing.T) {
	const leases, keys, ttl = 250, 500_000, 5
	s, n := startSmall(t)
	ctx := s.within(3 * patience)
	for id := range int64(leases) {
		_, err := pb.NewLeaseClient(n.Conn()).LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: id + 1, TTL: ttl})
		s.must(err)
	}
	renewals, err := pb.NewLeaseClient(n.Conn()).LeaseKeepAlive(ctx)
	s.must(err)
	loading, loaded := context.WithCancel(ctx)
	go func() {
		for ; loading.Err() == nil; time.Sleep(200 * time.Millisecond) {
			for id := range int64(leases) {
				_ = renewals.Send(&pb.LeaseKeepAliveRequest{ID: id + 1}) // a lease that is lost fails the puts
			}
			for range leases {
				_, _ = renewals.Recv()
			}
		}
	}()
	s.putMany(n, keys, func(i int64) *pb.PutRequest {
		return &pb.PutRequest{Key: fmt.Appendf(nil, "held/%06d", i), Lease: i%leases + 1}
	})
	loaded()
	before := s.put(n, "mark", "")
	s.staysWithin(smallMemory, func() error {
		return n.WaitMetric(ctx, "etcd_debugging_mvcc_current_revision", float64(before+leases))
	}, n)
	left, err := pb.NewKVClient(n.Conn()).Range(ctx, &pb.RangeRequest{Key: []byte("held/"), RangeEnd: []byte("held0"), CountOnly: true})
	if s.must(err); left.Count != 0 {
		t.Errorf("%d keys are left", left.Count)
	}
}

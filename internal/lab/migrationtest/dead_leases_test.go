//go:build external

package migrationtest

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// Other clients' keep-alives share a batch with them, and would wait for those calls.
//
// Promises: move-2.
func TestManyKeepAlivesOfDeadLeasesTakeFewCallsToEtcd(t *testing.T) {
	const dead, ttl = 2000, 600
	m, between := newInterceptedMove(t, 1)
	ours := m.client(m.ours)
	copied, err := ours.Grant(m.ctx, ttl)
	m.check(err)
	stream, err := pb.NewLeaseClient(ours.ActiveConnection()).LeaseKeepAlive(m.ctx)
	m.check(err)
	<-between.hold(isCall(pb.Lease_LeaseLeases_FullMethodName)).caught
	uncopied, err := m.client(m.etcd).Grant(m.ctx, ttl)
	m.check(err)

	want := map[int64]int64{int64(copied.ID): ttl, int64(uncopied.ID): ttl}
	for id := range int64(dead) {
		want[1+id] = 0
	}
	var replies atomic.Int64
	between.alter.Store(new(func(reply []byte) []byte { replies.Add(1); return reply }))
	m.ours.Node(0).Pause() // so that they arrive together
	for id := range want {
		m.check(stream.Send(&pb.LeaseKeepAliveRequest{ID: id}))
	}
	m.ours.Node(0).Resume()
	for range want {
		answer, err := stream.Recv()
		if m.check(err); answer.TTL != want[answer.ID] {
			t.Fatalf("lease %d got a TTL of %d, not %d", answer.ID, answer.TTL, want[answer.ID])
		}
	}
	if count := replies.Load(); count > dead {
		t.Errorf("%d keep-alives took %d replies of etcd's", len(want), count)
	}
}

// etcd holds the keep-alive of an overdue lease until it has revoked the lease. That takes long after a mass expiry, and here an alarm puts it off.
//
// Promises: lease-8, move-2.
func TestAKeepAliveOfAnOverdueLeaseHoldsUpNoOther(t *testing.T) {
	const short, long = 5, 600
	m := newMove(t, cluster.Options{Size: 1})
	m.follow(1)
	ours := m.client(m.ours)
	live, err := ours.Grant(m.ctx, long)
	m.check(err)
	overdue, err := ours.Grant(m.ctx, short)
	m.check(err)
	m.ok(pb.NewMaintenanceClient(m.etcd.Node(0).Conn()).Alarm(m.ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_CORRUPT, MemberID: 1}))
	time.Sleep((short + 1) * time.Second)
	ctx, cancel := context.WithTimeout(m.ctx, 30*time.Second)
	defer cancel()
	stream, err := pb.NewLeaseClient(ours.ActiveConnection()).LeaseKeepAlive(ctx)
	m.check(err)
	m.ours.Node(0).Pause() // so that they arrive together
	m.check(stream.Send(&pb.LeaseKeepAliveRequest{ID: int64(overdue.ID)}))
	m.check(stream.Send(&pb.LeaseKeepAliveRequest{ID: int64(live.ID)}))
	m.ours.Node(0).Resume()
	if answer, err := stream.Recv(); err != nil || answer.TTL != long {
		t.Errorf("the live lease got %v, %v", answer, err)
	}
}

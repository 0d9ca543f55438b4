//go:build external

package migrationtest

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/knownbug"
)

// Promises: move-2.
func TestARevokedLeaseIsNotRenewedThoughEtcdsLeaderIsSlowToApply(t *testing.T) {
	m := newMove(t, cluster.Options{Size: 3})
	m.fill(m.client(m.etcd), "k/", 30_000, rand.Text)
	leader, err := m.etcd.Leader(m.ctx)
	m.check(err)
	m.follow(1, from(m.etcd.Others(leader)[0].ClientURL))
	ours := m.client(m.ours)
	lease, err := ours.Grant(m.ctx, 1000)
	m.check(err)
	briefly := func() context.Context {
		ctx, cancel := context.WithTimeout(m.ctx, 2*time.Second)
		t.Cleanup(cancel)
		return ctx
	}

	atTheLeader := clustertest.Client(t, clientv3.Config{Endpoints: []string{leader.ClientURL}}) // where Swapline may turn at any time
	// Only the member that has a write's client carries out its reads.
	scans := slices.Repeat([]clientv3.Op{clientv3.OpGet("k/", clientv3.WithPrefix(), clientv3.WithMinModRev(1<<40))}, 127)
	var slow errgroup.Group
	slow.Go(func() error {
		_, err := atTheLeader.Txn(m.ctx).Then(append(scans, clientv3.OpPut("slow", ""))...).Commit()
		return err
	})
	m.eventually(func() error {
		if got, err := ours.Get(m.ctx, "slow"); err != nil || got.Count == 0 {
			return errors.Join(errors.New("the slow write is not committed"), err)
		}
		return nil
	})
	if _, err = ours.Revoke(briefly(), lease.ID); err != nil {
		t.Log("the revocation:", err)
	} else if renewed, err := atTheLeader.KeepAliveOnce(briefly(), lease.ID); err != nil {
		t.Log("the keep-alive:", err)
	} else {
		t.Fatalf("a revoked lease was renewed for %d s", renewed.TTL)
	}
	t.Log("the slow write:", slow.Wait())
	m.check(m.etcd.WaitHealthy(m.ctx))
	lease, err = ours.Grant(m.ctx, 1000)
	m.check(err)
	m.ok(ours.Revoke(m.ctx, lease.ID))
}

// Promises: move-2.
func TestALeaseThatIsRevokedOnEtcdIsNotRenewedThoughItsLeaderIsSlowToApply(t *testing.T) {
	m := newMove(t, cluster.Options{Size: 3})
	m.fill(m.client(m.etcd), "k/", 30_000, rand.Text)
	leader, err := m.etcd.Leader(m.ctx)
	m.check(err)
	m.follow(1, from(leader.ClientURL))
	ours := m.client(m.ours)
	lease, err := ours.Grant(m.ctx, 1000)
	m.check(err)
	m.ok(ours.KeepAliveOnce(m.ctx, lease.ID))

	atTheLeader := clustertest.Client(t, clientv3.Config{Endpoints: []string{leader.ClientURL}})
	atAFollower := clustertest.Client(t, clientv3.Config{Endpoints: []string{m.etcd.Others(leader)[0].ClientURL}})
	// Only the member that has a write's client carries out its reads.
	scan := clientv3.OpGet("k/", clientv3.WithPrefix(), clientv3.WithMinModRev(1<<40))
	var slow sync.WaitGroup
	defer slow.Wait()
	slow.Go(func() {
		ops := append(slices.Repeat([]clientv3.Op{scan}, 60), clientv3.OpPut("slow", ""))
		_, _ = atTheLeader.Txn(m.ctx).Then(ops...).Commit() // it may time out
	})
	<-atAFollower.Watch(m.ctx, "slow", clientv3.WithRev(1))
	m.ok(atAFollower.Revoke(m.ctx, lease.ID))
	m.soon(func(ctx context.Context) error {
		renewed, err := ours.KeepAliveOnce(ctx, lease.ID)
		if err == nil {
			t.Fatalf("a revoked lease was renewed for %d s", renewed.TTL)
		}
		if errors.Is(err, rpctypes.ErrLeaseNotFound) {
			return nil
		}
		return err
	})
}

// The replies are those that etcd gives when its leader has restarted, and answers before it has replayed its log.
//
// Promises: move-2, lease-2.
func TestAFormerLeaderOfEtcdIsNotBelievedThatALeaseHasEnded(t *testing.T) {
	m, between := newInterceptedMove(t, 1)
	ours := m.client(m.ours)
	lease, err := ours.Grant(m.ctx, 1000)
	m.check(err)
	id, header := int64(lease.ID), &pb.ResponseHeader{Revision: 1}

	question := between.answer(func(method string, request []byte) bool {
		var asked pb.LeaseTimeToLiveRequest
		return method == pb.Lease_LeaseTimeToLive_FullMethodName && proto.Unmarshal(request, &asked) == nil && asked.Keys
	}, &pb.LeaseTimeToLiveResponse{Header: header, ID: id, TTL: -1})
	var asking errgroup.Group
	asking.Go(func() error {
		left, err := ours.TimeToLive(m.ctx, lease.ID, clientv3.WithAttachedKeys())
		if err == nil && left.TTL < 0 {
			t.Error("TimeToLive called a live lease gone")
		}
		return err
	})
	m.await(question)
	m.check(m.etcd.Node(0).Restart())
	m.check(m.etcd.WaitHealthy(m.ctx))
	question.release()
	m.check(asking.Wait())

	between.answer(isCall(pb.Lease_LeaseKeepAlive_FullMethodName), &pb.LeaseKeepAliveResponse{Header: header, ID: id}).release()
	m.ok(ours.KeepAliveOnce(m.ctx, lease.ID))
}

// Promises: move-2, lease-2.
func TestALeaseThatEtcdHasYetToRevokeIsNotCalledGone(t *testing.T) {
	m := newMove(t, cluster.Options{Size: 1})
	m.follow(1)
	old := m.client(m.etcd)
	lease, err := old.Grant(m.ctx, 5)
	m.check(err)
	m.ok(pb.NewMaintenanceClient(m.etcd.Node(0).Conn()).Alarm(m.ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, MemberID: 1, Alarm: pb.AlarmType_CORRUPT}))
	m.eventually(func() error {
		if left, err := old.TimeToLive(m.ctx, lease.ID); err != nil || left.TTL >= 0 {
			return errors.Join(errors.New("the lease is not overdue"), err)
		}
		return nil
	})
	left, err := m.client(m.ours).TimeToLive(m.ctx, lease.ID)
	if m.check(err); left.TTL < 0 {
		t.Errorf("the TTL is %d, though etcd's next leader would start the lease afresh", left.TTL)
	}
}

// Promises: move-2.
func TestABackupFromBeforeTheCutHasTheGrantsAndRevocationsThatWereAcknowledged(t *testing.T) {
	m, between := newInterceptedMove(t, 1)
	ours := m.client(m.ours)
	revoked, err := ours.Grant(m.ctx, 2000)
	m.check(err)
	m.check(m.run(true, "leases (1)", "check", "--ignore-clients"))
	m.await(between.hold(isCall(pb.Lease_LeaseLeases_FullMethodName)))
	m.ok(ours.Revoke(m.ctx, revoked.ID))
	granted, err := ours.Grant(m.ctx, 3000)
	m.check(err)
	saved, restored := savedBackup{path: filepath.Join(t.TempDir(), "backup.db")}, clustertest.New(t, cluster.Options{Size: 1})
	m.check(m.ours.Node(0).SaveBackup(m.ctx, saved.path))
	m.check(restored.Node(0).Wipe())
	(&operator{move: m}).restore(saved, restored.Node(0).DataDir, "--etcd-is-gone")
	m.check(restored.StartAll())
	m.check(restored.WaitHealthy(m.ctx))
	for id, want := range map[clientv3.LeaseID]int64{revoked.ID: 0, granted.ID: 3000} {
		got, err := m.client(restored).TimeToLive(m.ctx, id)
		if m.check(err); got.GrantedTTL != want {
			t.Errorf("a lease has a TTL of %d, for %d", got.GrantedTTL, want)
		}
	}
}

// No replica takes part, so this shows whose fault such an end is.
func TestAPausedLeaderOfEtcdEndsNoLeaseThatItsSuccessorHasRenewed(t *testing.T) {
	const ttl = 5
	m := newMove(t, cluster.Options{Size: 3})
	leader, err := m.etcd.Leader(m.ctx)
	m.check(err)
	old := m.client(m.etcd)
	old.SetEndpoints(m.etcd.Others(leader)[0].ClientURL)
	lease, err := old.Grant(m.ctx, ttl)
	m.check(err)
	m.ok(old.Put(m.ctx, "held", "", clientv3.WithLease(lease.ID)))
	leader.Pause()
	var renewed time.Time
	for paused := time.Now(); time.Since(paused) < (ttl+1)*time.Second; time.Sleep(100 * time.Millisecond) {
		sent := time.Now()
		ctx, cancel := context.WithTimeout(m.ctx, 500*time.Millisecond)
		if _, err := old.KeepAliveOnce(ctx, lease.ID); err == nil {
			renewed = sent
		}
		cancel()
	}
	leader.Resume()
	time.Sleep(time.Second)
	got, err := old.Get(m.ctx, "held")
	m.check(err)
	expired, err := leader.Metric(m.ctx, "etcd_debugging_server_lease_expired_total")
	m.check(err)
	var fault error
	if since := time.Since(renewed); got.Count == 0 && since < ttl*time.Second {
		fault = fmt.Errorf("a lease of %d s was gone %v after a renewal, and the paused member has expired %v", ttl, since, expired)
	}
	knownbug.FailsAtTimes(t, fault)
}

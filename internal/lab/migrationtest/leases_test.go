//go:build external

package migrationtest

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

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

//go:build external

package migrationtest

import (
	"errors"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// Promises: move-1.
func TestADeletionAtTheCompactedRevisionOfAnEarlyEtcd35IsCopied(t *testing.T) {
	for _, release := range []string{"etcd-3.5.0", "etcd-3.5.12"} {
		t.Run(release, func(t *testing.T) { copyDeletionAtTheFloor(t, release) })
	}
}

// Promises: move-1.
func TestADeletionAtTheCompactedRevisionOfALaterEtcdIsCopied(t *testing.T) {
	for _, release := range []string{"etcd-3.5", "etcd-3.6.0", "etcd-3.7.0"} {
		t.Run(release, func(t *testing.T) { copyDeletionAtTheFloor(t, release) })
	}
}

func copyDeletionAtTheFloor(t *testing.T, release string) {
	m := newMove(t, cluster.Options{Size: 1, Command: []string{release}})
	old := m.client(m.etcd)
	m.ok(old.Put(m.ctx, "deleted", ""))
	m.follow(1)
	m.ours.KillAll()
	both, err := old.Txn(m.ctx).Then(clientv3.OpPut("put", ""), clientv3.OpDelete("deleted")).Commit()
	m.check(err)
	m.ok(old.Compact(m.ctx, both.Header.Revision, clientv3.WithCompactPhysical()))
	m.check(m.ours.StartAll())
	m.requireWritesSoon()
	if release == "etcd-3.6.0" { // whose metrics miss clients
		m.cut("--ignore-clients")
	} else {
		m.cut()
	}
}

func TestACutDoesNotTrustTheMetricsOfAnEarlyEtcd36(t *testing.T) {
	m := newMove(t, cluster.Options{Size: 1, Command: []string{"etcd-3.6.4"}})
	m.follow(1)
	m.check(m.run(false, "cannot tell whether etcd has other clients", "cut"))
	m.cut("--ignore-clients")
}

// Promises: move-1.
func TestAPermissionWithNoKeyGrantsNothingAsOnEtcd(t *testing.T) {
	m := newMove(t, cluster.Options{Size: 1, Command: []string{"etcd-3.5.0"}})
	old := m.client(m.etcd)
	m.addUsers(old)
	m.ok(m.client(m.etcd, "root", "r").RoleGrantPermission(m.ctx, "keys", "", "d", clientv3.PermissionType(clientv3.PermRead)))
	m.followAsRoot()
	requireDenied := func(c *cluster.Cluster) {
		app := m.client(c, "app", "a")
		if _, err := app.Get(m.ctx, "a"); !errors.Is(err, rpctypes.ErrPermissionDenied) {
			t.Errorf("a read below the permission's end gave %v", err)
		}
		m.ok(app.Get(m.ctx, "k"))
	}
	requireDenied(m.etcd)
	requireDenied(m.ours)
	m.cut("--ignore-clients", "--user=root:r")
	requireDenied(m.ours)
}

// etcd gives a watcher that it has found slow the later revisions from its history, where a compaction has taken the deletions of one.
//
// Promises: move-1.
func TestASlowWatchOfAnEarlyEtcd35MissesNoDeletion(t *testing.T) {
	m := newMove(t, cluster.Options{Size: 1, Command: []string{"etcd-3.5.12"}, Flags: []string{"--unsafe-no-fsync"}})
	old := m.client(m.etcd)
	m.ok(old.Put(m.ctx, "gone", ""))
	m.follow(1)
	ours := m.client(m.ours)
	m.ok(ours.Put(m.ctx, "watched", ""))
	m.ours.Node(0).Pause()
	for slow := 0.0; slow == 0; {
		m.ok(old.Put(m.ctx, "filler", strings.Repeat("x", 100_000)))
		var err error
		slow, err = m.etcd.Node(0).Metric(m.ctx, "etcd_debugging_mvcc_slow_watcher_total")
		m.check(err)
	}
	last, err := old.Txn(m.ctx).Then(clientv3.OpDelete("gone"), clientv3.OpPut("kept", "")).Commit()
	m.check(err)
	m.ok(old.Compact(m.ctx, last.Header.Revision, clientv3.WithCompactPhysical()))
	m.ours.Node(0).Resume()
	m.eventually(func() error {
		read, err := ours.Get(m.ctx, "gone")
		if err == nil && read.Count > 0 {
			t.Fatal("a key that etcd has deleted is still there")
		}
		return err
	})
}

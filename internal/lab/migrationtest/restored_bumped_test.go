//go:build external

package migrationtest

import (
	"context"
	"errors"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// A quietRestore undoes only the creation of a key, and etcd is then compacted. So it looks like a deletion.
type quietRestore struct {
	bump string
	// So many writes come before the backup, and after the restore. Idle entries make no revision.
	before, after, idle int
}

func (q quietRestore) unnoticed(t *testing.T) (fault error) {
	m := newMove(t, cluster.Options{Size: 1})
	m.writeAndCompact("old", 1+q.before)
	m.follow(1)
	backup := filepath.Join(t.TempDir(), "etcd.db")
	m.check(m.etcd.Node(0).SaveBackup(m.ctx, backup))
	m.ok(m.client(m.ours).Put(m.ctx, "new", ""))
	m.ours.KillAll()
	m.restoreEtcd(backup, q.bump)
	if q.after > 0 {
		m.writeAndCompact("later", q.after)
	}
	for i, old := 0, m.client(m.etcd); i < q.idle; i++ {
		m.ok(old.Delete(m.ctx, "absent"))
	}
	m.check(m.ours.StartAll())
	m.soon(func(ctx context.Context) error {
		if read, err := pb.NewKVClient(m.ours.Node(0).Conn()).Range(ctx, &pb.RangeRequest{Key: []byte("new")}); err == nil && read.Count == 0 {
			fault = errors.New("a linearizable read lacks an acknowledged key")
			return nil
		}
		return m.run(true, "etcd has gone back", "status")
	})
	return fault
}

func (m *move) writeAndCompact(key string, times int) {
	old := m.client(m.etcd)
	for i := 1; i <= times; i++ {
		last, err := old.Put(m.ctx, key, "")
		if m.check(err); i == times {
			m.ok(old.Compact(m.ctx, last.Header.Revision, clientv3.WithCompactPhysical()))
		}
	}
}

func (m *move) restoreEtcd(backup, bump string) {
	etcd := m.etcd.Node(0)
	m.check(etcd.Wipe())
	restore := exec.CommandContext(m.ctx, "etcdutl", "snapshot", "restore", backup, "--data-dir", etcd.DataDir, "--name", etcd.Name,
		"--initial-cluster", etcd.Name+"="+etcd.PeerURL, "--initial-advertise-peer-urls", etcd.PeerURL)
	if bump != "" {
		restore.Args = append(restore.Args, "--bump-revision="+bump, "--mark-compacted")
	}
	for _, flag := range etcd.Flags() {
		if strings.HasPrefix(flag, "--initial-cluster-token=") { // so etcd keeps its ID
			restore.Args = append(restore.Args, flag)
		}
	}
	if output, err := restore.CombinedOutput(); err != nil {
		m.t.Fatalf("%v: %s", err, output)
	}
	m.check(m.etcd.StartAll())
	m.check(m.etcd.WaitHealthy(m.ctx))
}

// Promises: move-2.
func TestAMirrorNoticesARestoreThatLooksLikeADeletion(t *testing.T) {
	for name, restore := range map[string]quietRestore{
		"bumped":                              {bump: "1000000000"},
		"bumped a little, and then compacted": {bump: "2", after: 3, idle: 50},
		"not bumped":                          {before: 300, after: 3},
	} {
		t.Run(name, func(t *testing.T) {
			if err := restore.unnoticed(t); err != nil {
				t.Error(err)
			}
		})
	}
}

// Promises: move-2.
func TestAMirrorNoticesARestoreThatHasLeftNoTrace(t *testing.T) {
	if err := (quietRestore{after: 3, idle: 200}).unnoticed(t); err != nil {
		t.Error(err)
	}
}

// Promises: move-2.
func TestARestoreFromBeforeTheMigrationDoesNotEndIt(t *testing.T) {
	m, backup := newMove(t, cluster.Options{Size: 1}), filepath.Join(t.TempDir(), "etcd.db")
	m.writeAndCompact("deleted", 50)
	m.check(m.etcd.Node(0).SaveBackup(m.ctx, backup))
	m.restoreEtcd(backup, "1000000000")
	m.follow(1)
	m.ours.KillAll()
	m.ok(m.client(m.etcd).Delete(m.ctx, "deleted"))
	m.writeAndCompact("later", 3)
	m.check(m.ours.StartAll())
	m.requireWritesSoon()
	m.cut("--ignore-clients")
}

// Promises: move-2.
func TestARestartOfEtcdInAGapEndsNoMigrationIfNoKeyHasVanished(t *testing.T) {
	m := newMove(t, cluster.Options{Size: 1})
	old := m.client(m.etcd)
	m.ok(old.Put(m.ctx, "overwritten", ""))
	m.ok(old.Put(m.ctx, "deleted", ""))
	m.follow(1)
	m.ours.KillAll()
	m.writeAndCompact("overwritten", 3)
	m.ok(old.Delete(m.ctx, "deleted")) // above the floor, where it leaves a trace
	m.check(m.etcd.Node(0).Restart())
	m.check(m.ours.StartAll())
	m.requireWritesSoon()
	m.cut("--ignore-clients")
}

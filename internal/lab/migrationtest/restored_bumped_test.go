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

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/knownbug"
)

// The only write since the backup created a key, so the restore looks like a deletion and a compaction.
func TestAMirrorNoticesAnEtcdRestoredWithABumpedRevision(t *testing.T) {
	m := newMove(t, cluster.Options{Size: 1})
	m.ok(m.client(m.etcd).Put(m.ctx, "old", ""))
	m.follow(1)
	etcd, backup := m.etcd.Node(0), filepath.Join(t.TempDir(), "etcd.db")
	m.check(etcd.SaveBackup(m.ctx, backup))
	ours := m.client(m.ours)
	m.ok(ours.Put(m.ctx, "new", ""))
	m.ok(ours.Get(m.ctx, "new")) // so the mirror has it
	m.ours.KillAll()
	m.check(etcd.Wipe())
	restore := exec.CommandContext(m.ctx, "etcdutl", "snapshot", "restore", backup, "--data-dir", etcd.DataDir, "--name", etcd.Name,
		"--initial-cluster", etcd.Name+"="+etcd.PeerURL, "--initial-advertise-peer-urls", etcd.PeerURL, "--bump-revision=1000000000", "--mark-compacted")
	for _, flag := range etcd.Flags() {
		if strings.HasPrefix(flag, "--initial-cluster-token=") { // so etcd keeps its ID
			restore.Args = append(restore.Args, flag)
		}
	}
	if output, err := restore.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	m.check(m.etcd.StartAll())
	m.check(m.ours.StartAll())
	var unnoticed error
	m.soon(func(ctx context.Context) error {
		if read, err := pb.NewKVClient(m.ours.Node(0).Conn()).Range(ctx, &pb.RangeRequest{Key: []byte("new")}); err == nil && read.Count == 0 {
			unnoticed = errors.New("a linearizable read lacks an acknowledged key")
			return nil
		}
		return m.run(true, "etcd has gone back", "status")
	})
	knownbug.Fails(t, unnoticed)
}

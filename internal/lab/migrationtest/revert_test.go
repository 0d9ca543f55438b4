//go:build external

package migrationtest

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// The revert goes through a partial replica, and an archive then replays it.
//
// Promises: restore-9, restore-10.
func TestARevertAfterTheCutSeesTheDeletionsThatEtcdMade(t *testing.T) {
	m, archive := newMove(t, cluster.Options{Size: 1}), t.TempDir()
	old := m.client(m.etcd)
	m.ok(old.Put(m.ctx, "k/retired", "old"))
	good, err := old.Put(m.ctx, "k/wanted", "old")
	m.check(err)
	m.ok(old.Delete(m.ctx, "k/", clientv3.WithPrefix()))
	m.ok(old.Put(m.ctx, "k/retired", "newer"))
	m.ok(old.Delete(m.ctx, "k/retired"))
	flags := []string{from(m.etcd.Endpoints()...), "--follow-prefix=k/", "--archive=" + archive}
	m.ours = clustertest.Start(t, cluster.Options{Size: 1, NodeFlags: func(i int) []string { return flags[i : i+1] }})
	partial, err := m.ours.AddReadReplica()
	m.check(err)
	m.ok(m.ours.AddReadReplica())
	m.check(m.ours.WaitHealthy(m.ctx))
	swapline := func(want string, arguments ...string) error {
		output, err := exec.CommandContext(m.ctx, clustertest.Binary(t), arguments...).CombinedOutput()
		if !strings.Contains(string(output), want) {
			return fmt.Errorf("%v: want %q in: %s", fmt.Sprint(err), want, output)
		}
		return nil
	}
	to := good.Header.Revision
	revert := strings.Fields(fmt.Sprintf("revert --prefix=k/ --to=%d --seen=%d --yes", to, to+1))
	revert = append(revert, "--endpoints="+partial.ClientURL)
	m.check(swapline("run `swapline migrate cut` first", revert...))

	m.cut("--ignore-clients")
	m.ok(pb.NewKVClient(partial.Conn()).Range(m.ctx, &pb.RangeRequest{Key: []byte("k/")})) // so that it has the cut
	m.eventually(func() error {
		if bases, _ := filepath.Glob(filepath.Join(archive, "*.db")); len(bases) == 0 {
			return fmt.Errorf("%s has no base", archive)
		}
		return nil
	})
	m.check(swapline(": 1. Skipped: 1.", revert...))
	last, err := m.client(m.ours).Get(m.ctx, "k/wanted")
	m.check(err)

	restored := clustertest.New(t, cluster.Options{Size: 1})
	m.eventually(func() error {
		m.check(restored.Node(0).Wipe())
		return swapline("Restored revision", "snapshot", "restore", archive,
			fmt.Sprint("--until=", last.Header.Revision), "--data-dir="+restored.Node(0).DataDir)
	})
	m.ours.KillAll()
	m.check(restored.StartAll())
	m.check(restored.WaitHealthy(m.ctx))
	keys, err := m.client(restored).Get(m.ctx, "k/", clientv3.WithPrefix())
	m.check(err)
	if len(keys.Kvs) != 1 || string(keys.Kvs[0].Key) != "k/wanted" {
		t.Errorf("the archive gave %v", keys.Kvs)
	}
}

//go:build external

package migrationtest

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// Promises: move-1.
func TestTheFileOfAKilledEtcdIsNotConfirmedAsItsLastState(t *testing.T) {
	for _, release := range []string{"etcd-3.5", "etcd-3.6", "etcd"} {
		t.Run(release, func(t *testing.T) {
			m := newMove(t, cluster.Options{Size: 1, Command: []string{release}, Flags: []string{"--backend-batch-interval=1h"}})
			n := m.etcd.Node(0)
			restore := func(succeeds bool, want string) {
				t.Helper()
				output, err := exec.CommandContext(m.ctx, clustertest.Binary(t), "snapshot", "restore", filepath.Join(n.DataDir, "member/snap/db"),
					"--data-dir="+filepath.Join(t.TempDir(), "new"), "--skip-hash-check", "--keep-revision", "--last-state-of="+n.DataDir).CombinedOutput()
				if (err == nil) != succeeds || !strings.Contains(string(output), want) {
					t.Fatalf("%v: want %q in: %s", err, want, output)
				}
			}
			m.ok(m.client(m.etcd).Put(m.ctx, "in the file", ""))
			m.check(n.Terminate(m.ctx))
			m.check(n.Start())
			m.ok(m.client(m.etcd).Put(m.ctx, "only in the log", ""))
			n.Kill()
			restore(false, "only in its log (1)")

			m.check(n.Start())
			m.check(n.WaitHealthy(m.ctx))
			m.ok(pb.NewMaintenanceClient(n.Conn()).Alarm(m.ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_CORRUPT}))
			m.check(n.Terminate(m.ctx))
			restore(true, "Restored revision 3")

			if m.check(n.Start()); !m.etcdIsFenced() { // which leaves a refused write in the log
				t.Fatal("etcd is not frozen")
			}
			n.Kill()
			log, elsewhere := filepath.Join(n.DataDir, "member/wal"), filepath.Join(n.DataDir, "elsewhere")
			m.check(os.Rename(log, elsewhere))
			restore(false, "--wal-dir")
			m.check(os.Symlink(elsewhere, log))
			restore(true, "Restored revision 3")

			files, err := filepath.Glob(filepath.Join(log, "*.wal"))
			m.check(err)
			m.check(os.Truncate(files[0], 250))
			restore(false, "confirms nothing")
		})
	}
}

// confirmsThawedEtcd35 has a cleared space alarm thaw etcd, so that a second freeze does nothing. So many of those four changes leave etcd's log.
func confirmsThawedEtcd35(t *testing.T, purged int) error {
	m := newMove(t, cluster.Options{Size: 1, Command: []string{"etcd-3.5"}, Flags: []string{"--backend-batch-interval=1h"}})
	n, freeze := m.etcd.Node(0), &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_CORRUPT}
	logs := func() []string {
		files, err := filepath.Glob(filepath.Join(n.DataDir, "member/wal/*.wal"))
		m.check(err)
		return files
	}
	for i, change := range []*pb.AlarmRequest{
		{Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_NOSPACE}, freeze, {Action: pb.AlarmRequest_DEACTIVATE, Alarm: pb.AlarmType_NOSPACE}, freeze,
	} {
		m.ok(pb.NewMaintenanceClient(n.Conn()).Alarm(m.ctx, change))
		for i+1 == purged && len(logs()) == 1 {
			_, _ = pb.NewKVClient(n.Conn()).DeleteRange(m.ctx, &pb.DeleteRangeRequest{Key: bytes.Repeat([]byte("k"), 1<<20)}) // it is logged, even if refused
			m.check(m.ctx.Err())
		}
	}
	saved := filepath.Join(t.TempDir(), "etcd.db")
	m.check(n.SaveBackup(m.ctx, saved))
	m.ok(m.client(m.etcd).Put(m.ctx, "only in the log", ""))
	if n.Kill(); purged > 0 {
		m.check(os.Remove(logs()[0]))
	}
	output, err := exec.CommandContext(m.ctx, clustertest.Binary(t), "snapshot", "status", saved, "--last-state-of="+n.DataDir).CombinedOutput()
	if err == nil {
		return errors.New("a file that lacks an acknowledged put was confirmed")
	} else if !strings.Contains(string(output), "only in its log") {
		t.Fatalf("got %s", output)
	}
	return nil
}

func TestAnEtcd35ThatWasFrozenAgainInVainIsNotConfirmed(t *testing.T) {
	for _, purged := range []int{0, 2} {
		if err := confirmsThawedEtcd35(t, purged); err != nil {
			t.Errorf("with %d changes purged, %v", purged, err)
		}
	}
}

func TestAnEtcd35WhoseThawHasLeftItsLogIsNotConfirmed(t *testing.T) {
	if err := confirmsThawedEtcd35(t, 3); err != nil {
		t.Error(err)
	}
}

// Promises: move-1.
func TestAFrozenEtcd35WithAPurgedLogIsConfirmedAfterAQuietRun(t *testing.T) {
	options := cluster.Options{Size: 1, Command: []string{"etcd-3.5"}, Flags: []string{"--snapshot-count=10"}}
	m := newMove(t, options)
	n := m.etcd.Node(0)
	logs := func() []string {
		files, err := filepath.Glob(filepath.Join(n.DataDir, "member/wal/*.wal"))
		m.check(err)
		return files
	}
	old := m.client(m.etcd)
	for len(logs()) == 1 {
		m.ok(old.Delete(m.ctx, strings.Repeat("k", 1<<20)))
	}
	for range 30 { // after which a start needs only the last file
		m.ok(old.Put(m.ctx, "k", ""))
	}
	freeze := &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_CORRUPT}
	m.ok(pb.NewMaintenanceClient(n.Conn()).Alarm(m.ctx, freeze))
	saved := filepath.Join(t.TempDir(), "etcd.db")
	m.check(n.SaveBackup(m.ctx, saved))
	if !m.etcdIsFenced() { // which leaves a refused write in the log
		t.Fatal("etcd is not frozen")
	}
	n.Kill()
	m.check(os.Remove(logs()[0]))
	confirm := func() ([]byte, error) {
		arguments := []string{"snapshot", "status", saved, "--last-state-of=" + n.DataDir}
		return exec.CommandContext(m.ctx, clustertest.Binary(t), arguments...).CombinedOutput()
	}
	if output, err := confirm(); err == nil || !strings.Contains(string(output), "with its clients kept away") {
		t.Fatalf("%v: %s", err, output)
	}

	m.check(n.Start())
	m.ok(old.Get(m.ctx, "k"))
	m.check(n.Terminate(m.ctx))
	if output, err := confirm(); err != nil {
		t.Errorf("after the advised steps: %v: %s", err, output)
	}
}

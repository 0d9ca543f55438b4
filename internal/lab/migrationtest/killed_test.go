//go:build external

package migrationtest

import (
	"errors"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/knownbug"
)

func TestTheFileOfAKilledEtcdIsNotConfirmedAsItsLastState(t *testing.T) {
	m := newMove(t, cluster.Options{Size: 1, Flags: []string{"--backend-batch-interval=1h"}})
	old, n := m.client(m.etcd), m.etcd.Node(0)
	m.ok(old.Put(m.ctx, "in the file", ""))
	m.check(n.Terminate(m.ctx))
	m.check(n.Start())
	m.ok(m.client(m.etcd).Put(m.ctx, "only in the log", ""))
	n.Kill()
	output, err := exec.CommandContext(m.ctx, clustertest.Binary(t), "snapshot", "restore", filepath.Join(n.DataDir, "member/snap/db"),
		"--data-dir="+filepath.Join(t.TempDir(), "new"), "--skip-hash-check", "--keep-revision", "--last-state-of="+n.DataDir).CombinedOutput()
	var fault error
	if t.Logf("%v: %s", err, output); strings.Contains(string(output), "It has the last state") {
		fault = errors.New("a file that lacks an acknowledged write was confirmed")
	}
	knownbug.Fails(t, fault)
}

//go:build external

package migrationtest

import (
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// Promises: restore-9.
func TestNoRevertGoesToATimeAtWhichTheCopyWasBehind(t *testing.T) {
	m := newMove(t, cluster.Options{Size: 1})
	link := m.newLink()
	m.follow(1, from(link.url))
	preview := func(to time.Time) (string, error) {
		output, err := exec.CommandContext(m.ctx, clustertest.Binary(t), "revert", "--endpoints="+m.ours.Endpoints()[0], "--prefix=k", "--to="+to.Format(time.RFC3339)).CombinedOutput()
		return string(output), err
	}
	m.eventually(func() error { _, err := preview(time.Now()); return err })
	link.dark.Store(true)
	m.ok(m.client(m.etcd).Put(m.ctx, "k", "good"))
	time.Sleep(7 * time.Second)
	behind := time.Now()
	link.dark.Store(false)
	m.check(m.etcd.Node(0).Restart()) // which ends the connections that have lost bytes
	m.eventually(func() error { _, err := m.client(m.ours).Put(m.ctx, "k", "bad"); return err })
	if output, err := preview(behind); err == nil || !strings.Contains(output, "no member noted the revision at that time") {
		t.Errorf("%v: %s", err, output)
	}
}

//go:build external

package migrationtest

import (
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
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
	m.eventually(func() error { // it finds the revision, and is then refused
		output, err := preview(time.Now())
		if err == nil || !strings.Contains(output, "run `swapline migrate cut` first") {
			return fmt.Errorf("a revert before the cut: %s: %s", fmt.Sprint(err), output)
		}
		return nil
	})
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

// Promises: restore-10.
func TestAnArchiveRestoresEachRevisionFromBeforeTheCut(t *testing.T) {
	m := newMove(t, cluster.Options{Size: 1})
	archive := t.TempDir()
	m.ours = clustertest.Start(t, cluster.Options{Size: 1, NodeFlags: func(index int) []string {
		return []string{[]string{from(m.etcd.Endpoints()...), "--archive=" + archive}[index]}
	}})
	m.ok(m.ours.AddReadReplica())
	restore := func(revision int64) (string, error) {
		output, err := exec.CommandContext(m.ctx, clustertest.Binary(t), "snapshot", "restore", archive,
			fmt.Sprint("--until=", revision), "--etcd-is-gone", "--data-dir="+filepath.Join(t.TempDir(), "data")).CombinedOutput()
		return string(output), err
	}
	old := m.client(m.etcd)
	put := func() int64 {
		reply, err := old.Put(m.ctx, "k", "")
		m.check(err)
		return reply.Header.Revision
	}
	m.eventually(func() error {
		if bases, _ := filepath.Glob(filepath.Join(archive, "*.db")); len(bases) == 0 {
			return errors.New("the archive has no base")
		}
		return nil
	})
	m.ours.Node(0).Pause() // so that one entry gets many revisions
	first := put()
	for range 30 {
		put()
	}
	m.ours.Node(0).Resume()
	m.eventually(func() error { _, err := restore(first + 30); return err })
	for revision := first + 1; revision < first+30; revision += 4 {
		if output, err := restore(revision); err != nil || !strings.Contains(output, fmt.Sprint("Restored revision ", revision, " ")) {
			t.Errorf("for revision %d: %v: %s", revision, err, output)
		}
	}
}

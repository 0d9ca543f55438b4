//go:build external

package migrationtest

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/history"
	"github.com/swapline/swapline/internal/lab/torture"
	"github.com/swapline/swapline/internal/migrate"
)

// Promises: move-2.
func TestPromisesHoldThroughAMigrationWithCrashes(t *testing.T) {
	load := torture.Load{Seed: 1, Rate: 400, Ballast: 2 << 20, BallastRate: 50}
	m := newMove(t, cluster.Options{Size: 3, Proxy: true})
	m.ours = clustertest.Start(t, cluster.Options{Size: 3, Flags: torture.ShortLog(load), NodeFlags: func(index int) []string {
		if index >= 3 { // a read replica needs no settings
			return nil
		}
		return []string{from(m.etcd.Endpoints()...)}
	}})
	m.ok(m.ours.AddReadReplica())
	m.check(m.ours.WaitHealthy(m.ctx))
	path := filepath.Join(t.TempDir(), torture.HistoryFile)
	clients, err := torture.Begin(m.ctx, torture.Conns(m.ours), load, path, false)
	m.check(err)
	began := time.Now()

	for _, c := range []*cluster.Cluster{m.ours, m.etcd} {
		leader, err := c.Leader(m.ctx)
		m.check(err)
		for _, n := range slices.Insert(c.Others(leader), 0, leader) {
			time.Sleep(500 * time.Millisecond)
			n.Kill()
			time.Sleep(time.Second)
			m.check(n.Start())
			m.check(c.WaitHealthy(m.ctx))
		}
	}
	leader, err := m.etcd.Leader(m.ctx)
	m.check(err)
	for _, n := range m.etcd.Others(leader) { // one of the three has the watch
		n.Pause()
		m.requireEtcdGoesOnWithout(n)
		n.Resume()
	}
	leader.Pause()
	m.requireEtcdGoesOnWithout(leader)
	m.resumeUnheard(leader)
	m.check(m.etcd.WaitHealthy(m.ctx))
	deposed := m.deposeByPause()
	resumed := time.Since(began)
	deposed.Resume()
	m.check(m.etcd.WaitHealthy(m.ctx))
	m.eventually(func() error { return m.run(true, "Both have", "check") })
	expired := m.leasesExpiredBy(deposed.Node) - deposed.expired
	m.cut()
	m.etcd.KillAll()
	time.Sleep(2 * time.Second)

	m.check(clients.Finish(m.ctx))
	report := m.checkBeside(path, m.revokedBy(deposed), expired, resumed)
	if t.Log(report); !report.Passed() || report.Counts[history.Writes] < 100 || report.Counts[history.Renewals] == 0 {
		t.Error("a promise was broken, or little was checked")
	}
}

// resumeUnheard resumes a deposed leader of etcd. It answers its clients at once, but its peers do not
// hear the revocations that it may send by its old timers, which etcd would obey with no replica about.
func (m *move) resumeUnheard(deposed *cluster.Node) {
	m.etcd.SetLinks([]*cluster.Node{deposed}, m.etcd.Others(deposed), cluster.Link{Cut: cluster.Reset})
	deposed.Resume()
	time.Sleep(3 * time.Second)
	deposed.Kill() // which empties its queues
	m.etcd.Heal()
	m.check(deposed.Start())
}

func (m *move) requireEtcdGoesOnWithout(paused *cluster.Node) {
	ours := m.client(m.ours)
	m.eventually(func() error {
		ctx, cancel := context.WithTimeout(m.ctx, time.Second)
		defer cancel()
		_, err := ours.Put(ctx, "without/"+paused.Name, "")
		return err
	})
}

// Promises: move-2.
func TestACopyResumesThoughEtcdHasCompactedMeanwhile(t *testing.T) {
	m := newMove(t, cluster.Options{Size: 1})
	old := m.client(m.etcd)
	m.fill(old, "k/", 20_000, func() string { return strings.Repeat(rand.Text(), 80) })
	round := 0
	changeAndCompact := func() int64 {
		round++
		m.ok(old.Delete(m.ctx, fmt.Sprint("k/0000", round), clientv3.WithPrefix()))
		m.ok(old.Delete(m.ctx, fmt.Sprint("k/001", round), clientv3.WithPrefix()))
		m.fill(old, "k/", 30, rand.Text)
		m.ok(old.Put(m.ctx, fmt.Sprint("k/0000", round, "01"), "again, below the floor"))
		last, err := old.Delete(m.ctx, fmt.Sprint("k/000005", round))
		m.check(err)
		m.ok(old.Put(m.ctx, fmt.Sprint("k/0000", round, "02"), "again, above the floor"))
		m.ok(old.Compact(m.ctx, last.Header.Revision, clientv3.WithCompactPhysical()))
		return last.Header.Revision
	}
	changeAndCompact()

	quota := []string{"--quota-backend-bytes=10000000"} // which stops the copy part of the way through
	m.ours = clustertest.New(t, cluster.Options{Size: 3, Flags: []string{from(m.etcd.Endpoints()...)}, NodeFlags: func(int) []string { return quota }})
	m.check(m.ours.StartAll())
	m.awaitReport(func(r migrate.Report) bool {
		return r.Revision > 20 && strings.Contains(fmt.Sprint(r.Problems), "--quota-backend-bytes")
	})
	if _, err := m.client(m.ours).Put(m.ctx, "early", ""); !errors.Is(err, migrate.ErrCopying) {
		t.Fatalf("a write in the middle of the copy gave %v", err)
	}
	m.check(m.run(false, "still copying", "cut"))
	quota = nil
	for range 2 { // in the first copy, and after it
		m.ours.KillAll()
		floor := changeAndCompact()
		m.check(m.ours.StartAll())
		m.check(m.ours.WaitHealthy(m.ctx))
		m.same(m.survey(old, floor), m.survey(m.client(m.ours), floor))
	}

	// A gap that etcd still has is fetched in slices.
	floor := changeAndCompact()
	m.eventually(func() error {
		if _, err := m.client(m.ours).Get(m.ctx, "k", clientv3.WithRev(floor-1)); !errors.Is(err, rpctypes.ErrCompacted) {
			return errors.Join(errors.New("the compaction has not been copied"), err)
		}
		return nil
	})
	m.ours.KillAll()
	var writers errgroup.Group
	writers.SetLimit(64)
	for i := range 7500 {
		writers.Go(func() error { _, err := old.Put(m.ctx, fmt.Sprint("gap/", i%1000), rand.Text()); return err })
	}
	m.check(writers.Wait())
	m.check(m.ours.StartAll())
	m.check(m.ours.WaitHealthy(m.ctx))
	m.cut()
	m.same(m.survey(old, floor), m.survey(m.client(m.ours), floor))
}

func TestMistakesAreExplainedAndCostNothing(t *testing.T) {
	m := newMove(t, cluster.Options{Size: 1})
	old := m.client(m.etcd)
	m.ok(old.Put(m.ctx, "k/kept", ""))
	stops := func(want string, flags ...string) {
		t.Helper()
		n := m.ours.Node(0)
		n.Kill()
		m.check(n.StartWith(flags, nil))
		m.eventually(func() error {
			if n.Running() || !strings.Contains(n.LogTail(3), want) {
				return fmt.Errorf("the replica has not stopped with %q", want)
			}
			return nil
		})
	}
	reports := func(want string, flags ...string) {
		t.Helper()
		m.ours.KillAll()
		m.check(m.ours.Node(0).StartWith(flags, nil))
		m.eventually(func() error { return m.run(true, want, "status") })
	}
	source := from(m.etcd.Endpoints()...)

	m.ours = m.etcd
	m.check(m.run(false, "give the new cluster's client URLs", "status"))
	m.ours = clustertest.Start(t, cluster.Options{Size: 1})
	m.ok(m.client(m.ours).Put(m.ctx, "own", ""))
	m.check(m.run(false, "follows no etcd", "cut"))
	stops("has data of its own", source)
	m.check(m.ours.StartAll())
	m.requireKey(m.client(m.ours), "own")
	other := m.ours

	m.ours = clustertest.New(t, cluster.Options{Size: 1})
	stops("go together", source, "--migrate-user=root")
	reports("this cluster itself", from(m.ours.Endpoints()...))
	reports("another endpoint", from(m.etcd.Node(0).ClientURL, other.Node(0).ClientURL))
	long := strings.Repeat("k", 40_000)
	m.ok(old.Put(m.ctx, long, ""))
	reports("has 40000 bytes", source)
	m.ok(old.Delete(m.ctx, long))
	last, err := old.Put(m.ctx, "k/last", "")
	m.check(err)
	m.ok(old.Compact(m.ctx, last.Header.Revision, clientv3.WithCompactPhysical()))
	m.check(m.run(true, "Clients can move over", "status", "--wait"))
	m.check(m.run(false, "--max-pause of up to 5s", "cut", "--max-pause=1h"))
	stops("give every member the same --migrate-from")
	reports("and the migration is from", from(other.Endpoints()...))
	m.addUsers(old)
	reports("see --migrate-user", source)

	m.ours.KillAll() // which is all that giving up takes
	app := m.client(m.etcd, "app", "a")
	m.requireKey(app, "k/kept")
	m.ok(app.Put(m.ctx, "k/later", ""))
}

func TestAuthenticationThatCannotBeCopiedLetsNobodyThrough(t *testing.T) {
	m, password := newMove(t, cluster.Options{Size: 1}), filepath.Join(t.TempDir(), "password")
	m.check(os.WriteFile(password, []byte("r"), 0o600))
	m.ours = clustertest.New(t, cluster.Options{Size: 1})
	n := m.ours.Node(0)
	exposed := "--listen-peer-urls=" + strings.Replace(n.PeerURL, "127.0.0.1", "0.0.0.0", 1)
	m.check(n.StartWith([]string{from(m.etcd.Endpoints()...), "--migrate-user=root", "--migrate-password-file=" + password, exposed}, nil))
	m.check(n.WaitHealthy(m.ctx))
	m.addUsers(m.client(m.etcd))
	m.eventually(func() error { return m.run(true, "authentication would protect nothing", "status") })
	if _, err := m.client(m.ours).Put(m.ctx, "stranger", ""); !errors.Is(err, migrate.ErrCopying) {
		t.Errorf("a write with no credential gave %v", err)
	}
}

// Promises: move-3.
func TestACutIsRefusedIfTheStoresDiffer(t *testing.T) {
	m, between := newInterceptedMove(t, 1)
	ours := m.client(m.ours)
	m.ok(ours.Put(m.ctx, "key", "value one"))
	for range 40 {
		m.ok(ours.Put(m.ctx, "same", ""))
	}
	between.alter.Store(new(func(reply []byte) []byte { return bytes.ReplaceAll(reply, []byte("value one"), []byte("value two")) }))
	m.check(m.run(false, `the stores differ at revision 42: etcd has "key"`, "cut", "--ignore-clients"))
	if m.etcdIsFenced() {
		t.Error("etcd is fenced")
	}
}

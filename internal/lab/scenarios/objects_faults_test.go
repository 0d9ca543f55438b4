//go:build external

package scenarios

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/storage/backend"
)

func (m *objects) defragment(n *node) {
	m.t.Helper()
	m.eventually(n.Name+" defragments", func() error {
		_, err := pb.NewMaintenanceClient(n.Conn()).Defragment(m.within(patience), &pb.DefragmentRequest{})
		return err
	})
}

func (m *objects) contents(path string) []byte {
	m.t.Helper()
	file, err := os.ReadFile(path)
	m.must(err)
	return file
}

// purge follows the manual's steps for erasing values.
func (m *objects) purge(nodes ...*node) {
	m.t.Helper()
	for _, n := range nodes {
		m.floor = m.compact(n)
		if !n.ReadReplica {
			m.expectErased(passwordMark, n.Name+"'s backup", m.contents(m.saveBackup(n)))
		}
		m.defragment(n)
		path, err := backend.NewestFile(liveDisk(n).State())
		m.must(err)
		file := m.contents(path)
		m.expectErased(passwordMark, n.Name+"'s file", file)
		m.expectErased(nameMark, n.Name+"'s file", file)
	}
}

// checkRestored starts a store from a backup or an archive, and checks that.
func (m *objects) checkRestored(source string) {
	m.t.Helper()
	c := clustertest.New(m.t, cluster.Options{Size: 1})
	defer c.Close()
	m.restore(c.Node(0), source, "--keep-revision")
	m.run(c.Node(0))
	m.check(c.Node(0))
}

// checkExported starts etcd from an export of a backup, and checks that.
func (m *objects) checkExported(backup string) (exported string) {
	m.t.Helper()
	c := clustertest.New(m.t, cluster.Options{Size: 1, Command: []string{"etcd"}})
	defer c.Close()
	n := c.Node(0)
	exported = filepath.Join(m.t.TempDir(), "exported.db")
	for _, command := range [][]string{
		{clustertest.Binary(m.t), "snapshot", "export", backup, exported},
		{
			"etcdutl", "snapshot", "restore", exported, "--name", n.Name, "--data-dir", n.DataDir,
			"--initial-cluster", n.Name + "=" + n.PeerURL, "--initial-advertise-peer-urls", n.PeerURL,
		},
	} {
		output, err := exec.CommandContext(m.within(patience), command[0], command[1:]...).CombinedOutput()
		if err != nil {
			m.t.Fatalf("%v: %v: %s", command, err, output)
		}
	}
	m.run(n)
	m.check(n)
	return exported
}

// swapAt keeps a node down until the others' logs have let go of it. Writes must be going on.
func (m *objects) swapAt(n *node) {
	m.t.Helper()
	n.Kill()
	leader, followers := m.roles()
	missed := m.metric(leader, appliedEntries)
	for _, peer := range append(followers, leader) {
		m.awaitMetric(peer, firstInLog, missed+keptEntries)
	}
	m.run(n)
	m.awaitMetric(n, installs, 1)
}

// succeed repeats an operator's command until it is no longer refused.
func (m *objects) succeed(n *node, args ...string) {
	m.t.Helper()
	m.eventually(fmt.Sprint(args), func() error {
		output, err := m.callAt(n, args...)
		if err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	})
}

// outlast makes a round of a story, and checks every node. It leaves a sweep running for the next.
func (m *objects) outlast(story func()) {
	m.t.Helper()
	began := m.revision
	m.round(m.Nodes(), story)
	m.must(m.WaitHealthy(m.within(patience)))
	m.endLease(m.Node(0))
	m.check(m.Nodes()...)
	m.compactTo(m.Node(0), (began+m.revision)/2)
}

func TestRewrittenObjectsOutlastSwapsKillsAndCompactions(t *testing.T) {
	m := start(t, 3, slices.Concat(shortLog, []string{auditOften})...).newObjects()
	voters := m.Nodes()
	m.round(voters, func() {})
	reader, err := m.AddReadReplica()
	m.must(err)
	partial, err := m.AddPartialReplica(objectsFrom)
	m.must(err)
	m.outlast(func() {
		reader.Kill()
		partial.Kill()
		m.swapAt(voters[2])
		m.run(reader, partial)
	})
	m.outlast(func() {
		m.defragment(voters[1])
		m.KillAll()
		m.must(m.StartAll())
	})
	backup := m.saveBackup(voters[0])
	m.checkRestored(backup)
	m.checkExported(backup)

	m.purge(m.Nodes()...)
	m.check(m.Nodes()...)
	m.converged(voters...)
	m.expectErased(passwordMark, "an export", m.contents(m.checkExported(m.saveBackup(voters[2]))))
}

func TestRewrittenObjectsOutlastAHeldUpgradeAndAWayBack(t *testing.T) {
	builds := startReleased(t, 3, slices.Concat(shortLog, []string{auditOften})...)
	m := builds.newObjects()
	voters := m.Nodes()
	m.succeed(voters[0], "upgrade", "hold")
	m.outlast(func() { builds.roll(builds.current, voters...) })
	m.outlast(func() {
		builds.roll(builds.released, voters[1])
		builds.builds.Store(0, builds.released)
		m.swapAt(voters[0])
	})
	m.outlast(func() {
		builds.roll(builds.current, voters[:2]...)
		m.succeed(voters[0], "upgrade", "finish")
		builds.awaitVersion(compat.Sixth, voters...)
	})
	m.outlast(func() {})

	m.purge(voters...)
	m.check(voters...)
	m.converged(voters...)
	builds.neverDiffered(voters...)
}

func TestRewrittenObjectsComeBackFromAnArchiveAndByARevert(t *testing.T) {
	a := startArchiving(t, 1, nil)
	m := a.newObjects()
	voter := m.Node(0)
	m.outlast(func() { m.must(a.reader.Restart()) })
	good := m.revision
	m.round(m.Nodes(), func() {})
	m.endLease(voter)
	a.archived(m.revision)
	m.checkRestored(a.dir)

	m.revert(voter, "--to", fmt.Sprint(good), "--yes")
	var got, want []summary
	for _, kv := range m.list(voter, &pb.RangeRequest{Key: []byte(objectsFrom), RangeEnd: []byte(objectsTo)}).Kvs {
		s := summaryOf(kv)
		got = append(got, summary{key: s.key, hash: s.hash})
	}
	for _, s := range m.keysAt(good) {
		want = append(want, summary{key: s.key, hash: s.hash})
	}
	m.must(differ("the reverted keys", got, want))
}

func TestRewrittenObjectsMoveFromEtcdAndBack(t *testing.T) {
	etcd := clustertest.Start(t, cluster.Options{Size: 1, Command: []string{"etcd"}})
	m := layOut(t, cluster.Options{Size: 1, Flags: []string{"--migrate-from=" + etcd.Node(0).ClientURL}}).newObjects()
	m.load(etcd.Nodes(), func() {})
	m.must(m.StartAll())
	m.succeed(m.Node(0), "migrate", "status", "--wait")
	m.outlast(func() { m.succeed(m.Node(0), "migrate", "cut", "--ignore-clients", "--max-pause=5s") })
	m.outlast(func() {})
	m.checkExported(m.saveBackup(m.Node(0)))
	m.purge(m.Node(0))
}

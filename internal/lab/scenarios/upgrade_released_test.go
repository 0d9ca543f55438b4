//go:build external

package scenarios

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/torture"
	"github.com/swapline/swapline/internal/node/datadir"
)

// mixed is a cluster whose nodes each run one release or this build.
type mixed struct {
	*stage
	released, current string
	builds            sync.Map // by node index; the release if absent
}

func layOutReleased(t *testing.T, size int, flags ...string) *mixed {
	t.Helper()
	return layOutBuilds(t, clustertest.FifthRelease(t), size, flags...)
}

func layOutBuilds(t *testing.T, released string, size int, flags ...string) *mixed {
	t.Helper()
	m := &mixed{released: released, current: clustertest.Binary(t)}
	m.stage = layOut(t, cluster.Options{
		Size: size, Flags: flags, WholeFiles: true, Command: []string{"sh", "-c", `exec "$BUILD" serve "$@"`, "sh"},
		NodeEnv: func(index int) []string {
			build, _ := m.builds.LoadOrStore(index, m.released)
			return []string{fmt.Sprint("BUILD=", build)}
		},
	})
	return m
}

// startReleased runs a cluster of the release from which a rolling upgrade starts.
func startReleased(t *testing.T, size int, flags ...string) *mixed {
	t.Helper()
	return startBuild(t, clustertest.FifthRelease(t), size, flags...)
}

// startSecondRelease is for tests of what that release leaves on its disks.
func startSecondRelease(t *testing.T, size int, flags ...string) *mixed {
	t.Helper()
	return startBuild(t, clustertest.SecondRelease(t), size, flags...)
}

func startBuild(t *testing.T, released string, size int, flags ...string) *mixed {
	t.Helper()
	m := layOutBuilds(t, released, size, flags...)
	m.must(m.StartAll())
	m.whole(m.Nodes()...)
	return m
}

// restartAs stops a node cleanly, and starts another build on its disk.
func (m *mixed) restartAs(build string, n *node) {
	m.t.Helper()
	if n.Running() {
		m.must(n.Terminate(m.within(patience)))
	}
	m.builds.Store(n.Index, build)
	m.run(n)
}

// roll is restartAs for one node after another, each healthy before the next stops.
func (m *mixed) roll(build string, nodes ...*node) {
	m.t.Helper()
	for _, n := range nodes {
		m.restartAs(build, n)
		m.must(n.WaitHealthy(m.within(patience)))
	}
}

// upgradeTogether kills the nodes, and starts them all on this build.
func (m *mixed) upgradeTogether(nodes ...*node) {
	m.t.Helper()
	for _, n := range nodes {
		n.Kill()
		m.builds.Store(n.Index, m.current)
	}
	m.run(nodes...)
}

func (m *mixed) awaitVersion(version compat.Version, nodes ...*node) {
	m.t.Helper()
	for _, n := range nodes {
		m.awaitMetric(n, clusterVersion, float64(version))
	}
}

func (m *mixed) addReader() *node {
	m.t.Helper()
	reader, err := m.AddReadReplica()
	m.must(err)
	m.must(reader.WaitHealthy(m.within(patience)))
	return reader
}

// Promises: upgrade-1.
func TestRollingUpgradeUnderLoad(t *testing.T) {
	rollUnderLoad(t, clustertest.FifthRelease(t), compat.Fifth)
}

// Promises: upgrade-1.
func TestRollingUpgradeFromRelease6UnderLoad(t *testing.T) {
	rollUnderLoad(t, clustertest.SixthRelease(t), compat.Sixth)
}

func rollUnderLoad(t *testing.T, released string, version compat.Version) {
	for name, load := range map[string]torture.Load{"open": {Seed: 1, Rate: 400}, "with users": {Seed: 1, Rate: 400, User: "root", Password: rootPassword}} {
		t.Run(name, func(t *testing.T) {
			m := startBuild(t, released, 3, auditOften)
			early, late := m.addReader(), m.addReader()
			first, second, last := m.Node(0), m.Node(1), m.Node(2)
			ids := m.memberIDs()
			asRoot := t.Context()
			if load.User != "" {
				m.enableRootLogin(first)
				asRoot = m.rootToken(first)
			}
			auditUnder := func(n *node) {
				m.eventually(n.Name+" leads", func() error {
					if m.metric(n, "etcd_server_is_leader") == 1 {
						return nil
					}
					failed := errors.New("another leads")
					for _, voter := range m.Voters() {
						_, err := pb.NewMaintenanceClient(voter.Conn()).MoveLeader(asRoot, &pb.MoveLeaderRequest{TargetID: ids[n]})
						failed = errors.Join(failed, err)
					}
					return failed
				})
				m.awaitMetric(first, audits, m.metric(first, audits)+2)
			}
			m.underLoad(load, func() {
				m.roll(m.current, early, first, second)
				auditUnder(first)
				m.awaitLog(first, "the cluster's version stays until")
				m.expectVersion(version, m.Nodes()...)

				// Until the version is raised, a replica can go back on its own disk.
				m.roll(m.released, first, early)
				auditUnder(first)
				m.roll(m.current, early, late, first, last)
				m.awaitVersion(compat.Newest, m.Nodes()...)
				auditUnder(last)
			})
			m.awaitMetric(late, audits, m.metric(late, audits)+2)
			if load.User == "" {
				m.converged(m.Nodes()...)
			}
			m.neverDiffered(m.Nodes()...)
			m.neverDoubted(m.Nodes()...)
			if now := m.memberIDs(); !maps.Equal(now, ids) {
				t.Errorf("the members' IDs changed from %x to %x", slices.Sorted(maps.Values(ids)), slices.Sorted(maps.Values(now)))
			}
		})
	}
}

// memberIDs reads the voters' disks, and so needs no login.
func (s *stage) memberIDs() map[*node]uint64 {
	s.t.Helper()
	ids := map[*node]uint64{}
	for _, n := range s.Voters() {
		s.awaitIdentity(n, func(id datadir.Identity) bool {
			ids[n] = id.Member
			return true
		})
	}
	return ids
}

func (m *mixed) neverDoubted(nodes ...*node) {
	m.t.Helper()
	for _, n := range nodes {
		if strings.Contains(n.Log(), "cannot be trusted") {
			m.t.Errorf("%s set its disk aside", n.Name)
		}
	}
}

func TestFilesPassBetweenBuilds(t *testing.T) {
	for _, receiver := range []string{"old", "new"} {
		t.Run(receiver, func(t *testing.T) {
			m := startReleased(t, 3, append(shortLog, auditOften)...)
			behind, others := m.Node(0), m.Nodes()[1:]
			m.fill(behind, "key/", 300, 1000)
			if receiver == "new" {
				m.roll(m.current, behind)
			} else {
				m.roll(m.current, others...)
			}
			m.lead(others[0])
			m.put(behind, "saved", "1")
			m.lag(behind)
			m.Heal()
			m.awaitMetric(behind, installs, 1)
			m.converged(m.Nodes()...)

			m.must(behind.Wipe())
			m.run(behind)
			m.whole(behind)
			m.expect("saved", "1", m.Nodes()...)
			m.converged(m.Nodes()...)
			m.expectVersion(compat.Fifth, m.Nodes()...)
		})
	}
}

// Promises: upgrade-1.
func TestOldBuildIsRefusedAndToldWhy(t *testing.T) {
	otherVersion := fmt.Sprintf("its cluster is at version %d, and this build knows up to %d", compat.Newest, compat.Fifth)
	m := startReleased(t, 3)
	reader, victim := m.addReader(), m.Node(2)
	m.put(m.Node(0), "saved", "1")

	// A member that is down may have any build.
	m.roll(m.current, m.Node(0), m.Node(1))
	victim.Kill()
	leader, _ := m.roles()
	m.awaitLog(leader, "members="+victim.Name)
	m.expectVersion(compat.Fifth, leader)
	m.roll(m.current, victim)
	m.awaitMetric(victim, clusterVersion, float64(compat.Newest))

	// The read replica was forgotten. It stays up, says why it is not fed, and answers nothing from its own file.
	// A voter may still answer for it, over a connection from before the version rose.
	m.awaitLog(reader, otherVersion)
	m.put(m.Node(0), "saved", "2")
	m.throughout(time.Second, func() error {
		if value, err := m.tryGet(reader, "saved", false); err == nil && value != "2" {
			return fmt.Errorf("the old read replica answered %q", value)
		}
		return nil
	})
	m.must(reader.Crashed())
	m.awaitVersion(compat.Newest, m.Voters()...)
	m.restartAs(m.released, reader)
	m.awaitLatestLog(reader, otherVersion)
	if value, err := m.tryGet(reader, "saved", false); err == nil {
		t.Errorf("with new connections, the old read replica answered %q", value)
	}
	m.roll(m.current, reader)
	m.expect("saved", "2", reader)

	// A member that is taken back exits with the reason, and leaves its disk alone.
	id := m.whole(victim)
	m.restartAs(m.released, victim)
	<-victim.Exited()
	m.awaitLog(victim, fmt.Sprintf("is from a cluster at version %d", compat.Newest))
	m.roll(m.current, victim)
	if now := m.whole(victim); now != id {
		t.Errorf("its ID changed from %x to %x", id, now)
	}

	// So is one on an empty disk told, and not let in.
	m.must(victim.Wipe())
	m.restartAs(m.released, victim)
	m.awaitLog(victim, otherVersion)
	if strings.Contains(victim.Log(), "joining as a learner") {
		t.Error("the old build was admitted")
	}
	m.roll(m.current, victim)
	m.whole(victim)
	m.converged(m.Nodes()...)
}

func TestFoundersOfBothBuildsStartAtTheOlderVersion(t *testing.T) {
	for name, current := range map[string]int{"this build decides": 0, "the release decides": 1} {
		t.Run(name, func(t *testing.T) {
			m := layOutReleased(t, 2)
			m.builds.Store(current, m.current)
			m.must(m.StartAll())
			m.whole(m.Nodes()...)
			m.put(m.Node(0), "saved", "1")
			m.converged(m.Nodes()...)
			m.expectVersion(compat.Fifth, m.Node(current))
		})
	}
}

// Promises: audit-2.
func TestNewBuildsDoNotOutvoteAnOldOne(t *testing.T) {
	m := startReleased(t, 3, auditOften)
	old, upgraded := m.Node(0), m.Nodes()[1:]
	m.put(old, "key", "right")
	m.roll(m.current, upgraded...)
	m.converged(m.Nodes()...)
	for _, n := range upgraded {
		m.tamper(n, "key", "wrong")
	}
	m.run(upgraded...)
	for _, n := range upgraded {
		m.awaitLog(n, "mixedBuilds=true")
		m.awaitMetric(n, differingMembers, 1)
	}
	m.keepTheirDisks(m.Nodes()...)
}

//go:build external

package scenarios

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/torture"
)

// otherVersion is what the first release logs of a cluster that has left it behind.
var otherVersion = fmt.Sprintf("the peer speaks another protocol version: it has version %d and this replica has 1", compat.Newest)

// mixed is a cluster whose nodes each run one release or this build.
type mixed struct {
	*stage
	released, current string
	builds            sync.Map // by node index; the release if absent
}

func layOutReleased(t *testing.T, size int, flags ...string) *mixed {
	t.Helper()
	return layOutBuilds(t, clustertest.Released(t), size, flags...)
}

func layOutBuilds(t *testing.T, released string, size int, flags ...string) *mixed {
	t.Helper()
	m := &mixed{released: released, current: clustertest.Binary(t)}
	m.stage = layOut(t, cluster.Options{
		Size: size, Flags: flags, Command: []string{"sh", "-c", `exec "$BUILD" serve "$@"`, "sh"},
		NodeEnv: func(index int) []string {
			build, _ := m.builds.LoadOrStore(index, m.released)
			return []string{fmt.Sprint("BUILD=", build)}
		},
	})
	return m
}

func startReleased(t *testing.T, size int, flags ...string) *mixed {
	t.Helper()
	m := layOutReleased(t, size, flags...)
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

func (m *mixed) addReader() *node {
	m.t.Helper()
	reader, err := m.AddReadReplica()
	m.must(err)
	m.must(reader.WaitHealthy(m.within(patience)))
	return reader
}

func TestRollingUpgradeUnderLoad(t *testing.T) {
	m := startReleased(t, 3, auditOften)
	reader := m.addReader()
	first, last := m.Node(0), m.Node(2)
	id := m.whole(last)
	m.underLoad(torture.Load{Seed: 1, Rate: 400, StaleReplicas: true}, func() {
		m.roll(m.current, reader, first, m.Node(1))
		m.lead(first)
		m.awaitLog(first, "the cluster's version stays until")
		m.expectVersion(compat.First, first, m.Node(1), reader)

		// Until the version is raised there is a way back: an empty disk, and a file from a replica of the first release.
		m.lead(last)
		m.restartAs(m.released, m.Node(1))
		<-m.Node(1).Exited()
		m.awaitLog(m.Node(1), "has version 2, and this build reads 1")
		m.must(m.Node(1).Wipe())
		m.roll(m.released, m.Node(1))
		m.whole(m.Node(1))
		time.Sleep(2 * time.Second) // an old leader, and audits among both builds
		m.roll(m.current, m.Node(1), last)
		for _, n := range m.Nodes() {
			m.awaitMetric(n, clusterVersion, float64(compat.Newest))
		}
		m.awaitMetric(first, audits, m.metric(first, audits)+2)
	})
	m.converged(m.Nodes()...)
	m.neverDiffered(m.Nodes()...)
	for _, n := range m.Nodes() {
		if strings.Contains(n.Log(), "cannot be trusted") {
			t.Errorf("%s set its disk aside", n.Name)
		}
	}
	if now := m.whole(last); now != id {
		t.Errorf("%s changed its ID from %x to %x", last.Name, id, now)
	}
}

func TestFilesPassBetweenBuildsOneWay(t *testing.T) {
	m := startReleased(t, 3, append(shortLog, auditOften)...)
	upgraded, others := m.Node(0), m.Nodes()[1:]
	m.fill(upgraded, "key/", 300, 1000)
	m.roll(m.current, upgraded)
	m.lead(others[0])
	m.put(upgraded, "saved", "1")
	m.lag(upgraded)
	m.Heal()
	m.awaitMetric(upgraded, installs, 1)
	m.awaitLog(upgraded, "swap: stage")
	m.converged(m.Nodes()...)

	m.roll(m.current, others[0])
	old := others[1]
	m.lead(upgraded)
	m.lag(old)
	m.Heal()
	m.awaitLog(old, "upgrade the receiver")
	m.roll(m.current, old)
	m.awaitMetric(old, installs, 1)
	m.expect("saved", "1", m.Nodes()...)
	m.converged(m.Nodes()...)
}

func TestOldBuildIsRefusedAndToldWhy(t *testing.T) {
	m := startReleased(t, 3)
	reader, victim := m.addReader(), m.Node(2)
	m.put(m.Node(0), "saved", "1")

	// A member that is down may have any build.
	m.roll(m.current, m.Node(0), m.Node(1))
	victim.Kill()
	leader, _ := m.roles()
	m.awaitLog(leader, "members="+victim.Name)
	m.expectVersion(compat.First, leader)
	m.roll(m.current, victim)
	m.awaitMetric(victim, clusterVersion, float64(compat.Newest))

	// The read replica was forgotten. It stays up, says why it is not fed, and answers nothing.
	m.awaitLog(reader, otherVersion)
	m.put(m.Node(0), "saved", "2")
	if value, err := m.tryGet(reader, "saved", false); err == nil {
		t.Errorf("the old read replica answered %q", value)
	}
	m.must(reader.Crashed())
	m.roll(m.current, reader)
	m.expect("saved", "2", reader)

	// A member that is taken back exits with the reason, and leaves its disk alone.
	id := m.whole(victim)
	m.restartAs(m.released, victim)
	<-victim.Exited()
	m.awaitLog(victim, fmt.Sprintf("has version %d, and this build reads 1", compat.Newest))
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

func TestFoundersOfBothBuildsStartAtTheFirstVersion(t *testing.T) {
	for name, current := range map[string]int{"this build decides": 0, "the first release decides": 1} {
		t.Run(name, func(t *testing.T) {
			m := layOutReleased(t, 2)
			m.builds.Store(current, m.current)
			m.must(m.StartAll())
			m.whole(m.Nodes()...)
			m.put(m.Node(0), "saved", "1")
			m.converged(m.Nodes()...)
			m.expectVersion(compat.First, m.Node(current))
		})
	}
}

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

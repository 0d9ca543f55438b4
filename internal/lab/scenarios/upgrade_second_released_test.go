//go:build external

package scenarios

import (
	"fmt"
	"testing"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/torture"
)

// startSecondRelease is startReleased for the second release.
func startSecondRelease(t *testing.T, size int, flags ...string) *mixed {
	t.Helper()
	m := layOutBuilds(t, clustertest.SecondRelease(t), size, flags...)
	m.must(m.StartAll())
	m.whole(m.Nodes()...)
	return m
}

func TestRollingUpgradeFromTheSecondReleaseUnderLoad(t *testing.T) {
	m := startSecondRelease(t, 3, auditOften)
	reader := m.addReader()
	first, second, last := m.Node(0), m.Node(1), m.Node(2)
	ids := map[*node]uint64{first: m.whole(first), second: m.whole(second), last: m.whole(last)}
	m.underLoad(torture.Load{Seed: 1, Rate: 400, StaleReplicas: true}, func() {
		m.roll(m.current, reader, first, second)
		m.lead(first)
		m.awaitLog(first, "the cluster's version stays until")
		m.expectVersion(compat.Second, m.Nodes()...)

		// Until the version is raised, a replica can go back on its own disk.
		m.roll(m.released, second)
		m.lead(last)
		m.awaitMetric(first, audits, m.metric(first, audits)+1)
		m.roll(m.current, second, last)
		for _, n := range m.Nodes() {
			m.awaitMetric(n, clusterVersion, float64(compat.Newest))
		}
		m.awaitMetric(first, audits, m.metric(first, audits)+2)
	})
	m.converged(m.Nodes()...)
	m.neverDiffered(m.Nodes()...)

	m.restartAs(m.released, last)
	<-last.Exited()
	m.awaitLog(last, fmt.Sprintf("is from a cluster at version %d, and this build knows up to %d", compat.Newest, compat.Second))
	m.roll(m.current, last)
	m.keepTheirDisks(m.Nodes()...)
	for n, id := range ids {
		if now := m.whole(n); now != id {
			t.Errorf("%s changed its ID from %x to %x", n.Name, id, now)
		}
	}
}

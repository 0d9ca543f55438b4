//go:build external

package scenarios

import (
	"testing"

	"github.com/swapline/swapline/internal/compat"
)

// The others answer the restored founder, but can neither ask it nor take its file.
//
// Promises: restore-2.
func TestRestoredFounderWaitsForFoundersWhoseBuildIsTooOld(t *testing.T) {
	m := layOutReleased(t, 3)
	restored, blank := m.Node(0), m.Nodes()[1:]
	upgrade := func(nodes ...*node) {
		for _, n := range nodes {
			m.restartAs(m.current, n)
		}
		m.whole(m.Nodes()...)
	}
	upgrade(m.Nodes()...)
	m.awaitMetric(restored, clusterVersion, float64(compat.Newest))
	m.put(restored, "saved", "yes")
	backup := m.saveBackup(restored)

	m.KillAll()
	m.restore(restored, backup)
	for _, n := range blank {
		m.must(n.Wipe())
		m.restartAs(m.released, n)
	}
	m.run(restored)
	m.awaitLogNotService(restored, "knows cluster versions up to 5")
	upgrade(blank...)
	m.expect("saved", "yes", m.Nodes()...)
}

//go:build external

package scenarios

import (
	"fmt"
	"testing"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/torture"
)

// It outgrows what its peers remember in the very run that raises the version again.
//
// Promises: disk-15.
func TestFirstVoterRevertedToBeforeItsUpgradeGivesWay(t *testing.T) {
	m := startSecondRelease(t, 1)
	first := m.Node(0)
	m.put(first, "saved", "alone")
	first.Kill()
	disk, err := torture.SaveDisk(first.DataDir)
	m.must(err)
	upgrade := func() {
		m.builds.Store(first.Index, m.current)
		m.runWith(joinOnly, first)
		m.awaitMetric(first, clusterVersion, float64(compat.Newest))
	}
	upgrade()
	for range 2 {
		added := m.nextNode()
		m.builds.Store(added.Index, m.current)
		m.must(m.tryToGrow(added))
	}
	m.lead(m.Node(1))
	m.put(first, "saved", "together")

	first.Kill()
	m.Partition(cluster.Reset, first)
	m.must(disk.RollBack())
	upgrade()
	for i := range 100 {
		m.put(first, "unseen", fmt.Sprint(i))
		if i == 50 { // the upkeep that sets this gauge notes the run
			m.awaitMetric(first, "etcd_server_proposals_committed_total", 50)
		}
	}
	m.must(first.Terminate(m.within(patience)))
	m.runWith(joinOnly, first)
	m.expect("saved", "alone", first)
	m.Heal()
	m.acceptLoss(m.Node(1))
	m.awaitGivingWay(first)
}

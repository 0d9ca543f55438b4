//go:build external

package scenarios

import (
	"slices"
	"testing"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// No epoch on either side of the fork has an ID or a time. The reader reaches one voter.
//
// Promises: fork-8.
func TestVotersThatAreRevertedToBeforeAnUpgradeAreShownTheirLoss(t *testing.T) {
	m := startBuild(t, clustertest.ThirdRelease(t), 3)
	voters := slices.Clone(m.Nodes())
	m.put(voters[0], "saved", "before the upgrade")
	m.converged(voters...)
	disks := m.stopAndSave(voters...)
	for index := range len(voters) + 1 {
		m.builds.Store(index, m.current)
	}
	upgrade := func() {
		m.run(voters...)
		m.awaitVersion(compat.Newest, voters...)
	}
	upgrade()
	reader := m.startReader()
	m.awaitMetric(reader, currentRevision, float64(m.put(voters[0], "saved", "lost")))
	m.must(reader.Terminate(m.within(patience)))
	m.KillAll()
	for _, disk := range disks {
		m.must(disk.RollBack())
	}
	upgrade()

	m.SetLinks([]*node{reader}, voters[1:], cluster.Link{Cut: cluster.Reset})
	m.run(reader)
	for _, n := range voters {
		m.awaitPage(n, "/readyz", lossShown)
	}
	m.acceptLoss(voters[2])
	m.expect("saved", "before the upgrade", append(voters, reader)...)
	m.kept(reader, "*")
}

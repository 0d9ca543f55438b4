//go:build external

package scenarios

import (
	"fmt"
	"testing"

	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// The two voters that were behind run this build. The reverted ones would elect one of themselves with their help.
//
// Promises: reboot-2.
func TestUpgradedVotersElectNoRevertedVoterOfRelease5(t *testing.T) {
	m := layOutBuilds(t, clustertest.FifthRelease(t), 5)
	m.run(m.Nodes()...)
	holder := m.Node(0)
	others := m.revertTwoOfFive(holder)
	m.run(others[:2]...)
	for _, n := range others[2:] {
		m.restartAs(m.current, n)
	}
	m.serveNothing(others...)
	m.restartAs(m.current, holder)
	m.resumeIfAsked(holder)
	m.expect("saved", "on three disks", m.Nodes()...)
}

// With --counter-dir, release 5 keeps no counter in memory, and reads none.
func TestNobodyWaitsForAnOperatorOverCountersInAnUpgradeOrOnTheWayBack(t *testing.T) {
	old := clustertest.FifthRelease(t)
	m := layOutBuilds(t, old, 3, fmt.Sprint("--counter-dir=", secondDevice(t)))
	m.run(m.Nodes()...)
	m.put(m.Node(0), "saved", "by release 5")
	upgraded := m.Nodes()[:2]
	m.roll(m.current, upgraded...)
	m.awaitCounters(upgraded...)
	m.put(upgraded[0], "saved", "in the upgrade")

	t.Log("the two go back while the third is down, so only their counters let them go on")
	m.KillAll()
	for _, n := range upgraded {
		m.restartAs(old, n)
	}
	m.expect("saved", "in the upgrade", upgraded...)
}

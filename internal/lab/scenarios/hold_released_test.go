//go:build external

package scenarios

import (
	"testing"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/torture"
)

// Whatever this build writes at the held version, on old disks or new ones, the release must be able to take over.
//
// Promises: upgrade-2.
func TestHeldClusterGoesBackWholeAndIsThenFinished(t *testing.T) {
	m := startReleased(t, 3, auditOften)
	reader, holder, leader, wiped := m.addReader(), m.Node(0), m.Node(1), m.Node(2)
	upgradeHolder := func() {
		m.must(holder.Terminate(m.within(patience)))
		m.builds.Store(holder.Index, m.current)
		m.startWith(holder, "--hold-cluster-version=3")
		m.whole(holder)
	}
	m.underLoad(torture.Load{Seed: 1, Rate: 200}, func() {
		upgradeHolder()
		m.expectOperation(holder, false, "do not answer with the new build", "upgrade", "finish")
		m.expectOperation(leader, false, "has an earlier release", "upgrade", "finish")
		m.expectOperation(holder, false, "--hold-cluster-version 3", "upgrade", "hold")

		m.roll(m.current, reader, leader, wiped)
		m.lead(leader)
		m.awaitLog(leader, "is held until")
		m.must(wiped.Wipe())
		m.run(wiped)
		m.whole(wiped)
		m.expectOperation(leader, true, "held at 3 by `--hold-cluster-version`", "status")
		m.expectVersion(compat.Third, m.Nodes()...)

		m.roll(m.released, leader, wiped, holder, reader)
		m.awaitMetric(leader, audits, m.metric(leader, audits)+2)

		upgradeHolder()
		m.roll(m.current, reader, leader, wiped)
		m.expectOperation(reader, true, "The upgrade is finished", "upgrade", "finish")
		m.awaitVersion(compat.Newest, m.Nodes()...)
	})
	m.converged(m.Nodes()...)
	m.neverDiffered(m.Nodes()...)
	m.neverDoubted(m.Nodes()...)
}

// Promises: upgrade-2.
func TestClusterBelowItsHeldVersionDoesNotRisePastIt(t *testing.T) {
	m := startReleased(t, 1)
	voter := m.Node(0)
	m.must(voter.Terminate(m.within(patience)))
	m.builds.Store(voter.Index, m.current)
	m.startWith(voter, "--hold-cluster-version=4")
	m.awaitLog(voter, "is held until")
	m.expectVersion(compat.Third, voter)
}

// Promises: upgrade-2.
func TestHeldClusterGoesBackToTheFourthRelease(t *testing.T) {
	m := startBuild(t, clustertest.FourthRelease(t), 3, auditOften)
	reader, leader, wiped := m.addReader(), m.Node(1), m.Node(2)
	m.expectOperation(leader, true, "stays at version 4", "upgrade", "hold")
	m.underLoad(torture.Load{Seed: 1, Rate: 200}, func() {
		m.roll(m.current, reader, m.Node(0), leader, wiped)
		m.lead(leader)
		m.awaitLog(leader, "is held until")
		m.must(wiped.Wipe())
		m.run(wiped)
		m.whole(wiped)
		m.expectVersion(compat.Fourth, m.Nodes()...)

		m.roll(m.released, leader, wiped, m.Node(0), reader)
		m.awaitMetric(leader, audits, m.metric(leader, audits)+2)
	})
	m.converged(m.Nodes()...)
	m.neverDiffered(m.Nodes()...)
	m.neverDoubted(m.Nodes()...)
}

// Promises: upgrade-2.
func TestHoldOutlastsAnAcceptAndARestore(t *testing.T) {
	m := startBuild(t, clustertest.FourthRelease(t), 1)
	n := m.Node(0)
	m.expectOperation(n, true, "stays at version 4", "upgrade", "hold")
	m.put(n, "saved", "yes")
	backup := m.saveBackup(n)
	for _, refound := range []func(){func() { m.acceptEach(m.Nodes()) }, func() { m.restore(n, backup) }} {
		m.roll(m.current, n)
		refound()
		m.run(n)
		m.whole(n)
		m.expectVersion(compat.Fourth, n)
		m.roll(m.released, n)
		m.expect("saved", "yes", n)
	}
	m.roll(m.current, n)
	m.expectOperation(n, true, "The upgrade is finished", "upgrade", "finish")
}

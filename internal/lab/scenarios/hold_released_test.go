//go:build external

package scenarios

import (
	"fmt"
	"testing"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/lab/torture"
)

// startHeld runs this build in a cluster that is held at the last release's version.
func startHeld(t *testing.T, size int, flags ...string) *mixed {
	t.Helper()
	m := startReleased(t, size, flags...)
	m.expectOperation(m.Node(0), true, "stays at version 5", "upgrade", "hold")
	m.roll(m.current, m.Nodes()...)
	return m
}

// Whatever this build writes at the held version, on old disks or new ones, the release must be able to take over.
//
// Promises: upgrade-2.
func TestHeldClusterGoesBackWholeAndIsThenFinished(t *testing.T) {
	m := startReleased(t, 3, auditOften)
	reader, first, leader, wiped := m.addReader(), m.Node(0), m.Node(1), m.Node(2)
	m.underLoad(torture.Load{Seed: 1, Rate: 200}, func() {
		m.expectOperation(leader, true, "stays at version 5", "upgrade", "hold")
		m.roll(m.current, first)
		m.expectOperation(first, false, "do not answer with the new build", "upgrade", "finish")

		m.roll(m.current, reader, leader, wiped)
		m.lead(leader)
		m.awaitLog(leader, "is held until")
		m.must(wiped.Wipe())
		m.run(wiped)
		m.whole(wiped)
		m.expectOperation(leader, true, "held at 5 by `swapline upgrade hold`", "status")
		m.expectVersion(compat.Fifth, m.Nodes()...)

		m.roll(m.released, leader, wiped, first, reader)
		m.awaitMetric(leader, audits, m.metric(leader, audits)+2)

		m.roll(m.current, reader, first, leader, wiped)
		m.expectOperation(reader, true, "The upgrade is finished", "upgrade", "finish")
		m.awaitVersion(compat.Newest, m.Nodes()...)
	})
	m.converged(m.Nodes()...)
	m.neverDiffered(m.Nodes()...)
	m.neverDoubted(m.Nodes()...)
}

// Promises: upgrade-2.
func TestHoldOutlastsAnAcceptAndARestore(t *testing.T) {
	m := startReleased(t, 1)
	n := m.Node(0)
	m.expectOperation(n, true, "stays at version 5", "upgrade", "hold")
	m.put(n, "saved", "yes")
	backup := m.saveBackup(n)
	for _, refound := range []func(){func() { m.acceptEach(m.Nodes()) }, func() { m.restore(n, backup) }} {
		m.roll(m.current, n)
		refound()
		m.run(n)
		m.whole(n)
		m.expectVersion(compat.Fifth, n)
		m.roll(m.released, n)
		m.expect("saved", "yes", n)
	}
	m.roll(m.current, n)
	m.expectOperation(n, true, "The upgrade is finished", "upgrade", "finish")
}

func TestRevertIsRefusedUntilTheUpgradeIsFinished(t *testing.T) {
	s := startHeld(t, 1)
	n := s.Node(0)
	to := fmt.Sprint("--to=", s.put(n, "/app/key", "old"))
	s.put(n, "/app/key", "bad")
	refusal, _ := s.command(n, "revert", "--prefix=/app/", to, "--yes")
	s.matches(refusal, "needs cluster version 6.*swapline upgrade finish")
	s.expect("/app/key", "bad", n)
	s.succeeds(s.command(n, "upgrade", "finish"))
	s.revert(n, to, "--yes")
	s.expect("/app/key", "old", n)
}

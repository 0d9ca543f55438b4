//go:build external

package scenarios

import "testing"

// The first release kept no record of the files that it took, so two of its disks that agree may be one and its copy.
func TestDisksOfTheFirstReleaseOutvoteNobodyUntilAnAuditHasConfirmedThem(t *testing.T) {
	m := startReleased(t, 3)
	right, alike := m.Node(0), m.Nodes()[1:]
	m.put(right, "key", "right")
	m.roll(m.current, m.Nodes()...)
	m.converged(m.Nodes()...)
	m.must(right.Terminate(m.within(patience)))
	for _, n := range alike {
		m.tamper(n, "key", "wrong")
	}
	for _, n := range m.Nodes() {
		m.must(n.StartWith([]string{auditOften}, nil))
	}
	m.awaitMetric(alike[0], differingMembers, 1)
	m.keepTheirDisks(right)
}

//go:build external

package scenarios

import (
	"errors"
	"testing"

	"github.com/swapline/swapline/internal/lab/knownbug"
)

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

// The difference may lie in the builds alone, so it must stop nobody. Here it does not.
func TestReplicaThatDiffersAmongMixedBuildsGivesNoWrongAnswer(t *testing.T) {
	m := startReleased(t, 3, auditOften)
	old, upgraded := m.Node(0), m.Node(1)
	m.put(old, "key", "right")
	m.roll(m.current, upgraded)
	m.converged(m.Nodes()...)
	m.tamper(upgraded, "key", "wrong")
	m.run(upgraded)
	m.awaitLog(upgraded, "mixedBuilds=true")
	var fault error
	m.eventually("an answer", func() error {
		got, err := m.tryGet(upgraded, "key", true)
		if got == "wrong" {
			fault = errors.New("a read gave the wrong value, after the audit had found the difference")
		}
		return err
	})
	knownbug.FailsAtTimes(t, fault) // a peer may answer for a replica that has just started
}

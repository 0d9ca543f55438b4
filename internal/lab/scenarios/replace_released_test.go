//go:build external

package scenarios

import "testing"

// Promises: replace-3.
func TestNoVoterIsReplacedUntilTheUpgradeIsFinished(t *testing.T) {
	m := startHeld(t, 3, "--zone=one")
	at, lost := m.Node(0), m.Node(2)
	m.builds.Store(3, m.current)
	spare := m.addReader()
	spare.Kill()
	m.must(spare.StartWith([]string{"--spare", "--spare-after=1s"}, nil))
	m.must(m.awaitCommand(at, "is a spare that cannot act: the cluster is below version 6", "status"))
	if m.awaitCommand(at, "finish the upgrade", "replace", lost.Name, spare.Name) == nil {
		t.Error("the command has succeeded")
	}

	spare.Kill()
	m.must(m.awaitCommand(at, "is finished", "upgrade", "finish"))
	lost.Kill()
	m.must(spare.Start())
	m.must(m.awaitCommand(at, "is a voter", "replace", lost.Name, spare.Name))
}

//go:build external

package scenarios

import "testing"

// Of the four voters that it knows, two would be no majority.
func TestVoterThatMissedARemovalResumesWithAnOldBuild(t *testing.T) {
	m := startReleased(t, 4)
	absent, peer, stopped, removed := m.Node(0), m.Node(1), m.Node(2), m.Node(3)
	m.roll(m.current, absent)
	m.lead(peer)
	m.converged(m.Nodes()...)
	absent.Kill()
	m.dropMember(peer, removed)
	m.put(peer, "saved", "yes")
	removed.Kill()
	stopped.Kill()

	m.run(absent)
	m.expect("saved", "yes", absent, peer)
}

//go:build external

package scenarios

import "testing"

// The first release never calls back, so this goes by the URLs in its greeting.
func TestUpgradedVoterThatMissedAMoveFindsAnOldBuild(t *testing.T) {
	m := startReleased(t, 3)
	away, moved, third := m.Node(0), m.Node(1), m.Node(2)
	m.roll(m.current, away)
	m.lead(third)
	away.Kill()
	url := m.spareURL()
	m.relist(moved, url)
	m.restartAt(moved, url)
	m.put(moved, "saved", "yes")
	third.Kill()
	m.run(away)
	m.expect("saved", "yes", away)
	m.allServe(away, moved)
}

func TestOldBuildHealsUnderAnUpgradedLeader(t *testing.T) {
	m := startReleased(t, 3)
	m.roll(m.current, m.Node(0))
	m.lead(m.Node(0))
	wiped := m.Node(1)
	m.must(wiped.Wipe())
	m.run(wiped)
	m.whole(wiped)
	m.allServe(m.Nodes()...)
	m.converged(m.Nodes()...)
}

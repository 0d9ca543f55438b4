//go:build external

package scenarios

import "testing"

func TestUpgradedVoterThatMissedAMoveFindsAnOldBuild(t *testing.T) {
	m := startReleased(t, 3)
	away, moved, third := m.Node(0), m.Node(1), m.Node(2)
	m.roll(m.current, away)
	m.lead(third)
	m.awaitCounters(away)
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

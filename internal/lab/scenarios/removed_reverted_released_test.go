//go:build external

package scenarios

import (
	"testing"

	"github.com/swapline/swapline/internal/lab/knownbug"
)

// An earlier release keeps no list of former members. So the last voter looks like one that was reverted to before they came.
func TestVotersRemovedBeforeAnUpgradeAndRevertedTogetherStayOut(t *testing.T) {
	m := startSecondRelease(t, 1)
	last := m.growFirstVoter(4)
	reverted := m.shrinkAndRevert(last)
	for _, n := range m.Nodes() {
		m.builds.Store(n.Index, m.current)
	}
	m.runWith(joinOnly, last)
	m.expect("saved", "alone", last)
	knownbug.FailsAtTimes(t, m.leaveOrDepose(last, reverted)) // they must elect a leader in time
}

//go:build external

package scenarios

import "testing"

// An earlier release leaves no trace of a removal but its log, and none once that is trimmed.
//
// Promises: fork-7.
func TestVotersRemovedBeforeAnUpgradeAndRevertedTogetherStayOut(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string][]string{"in the log": nil, "trimmed": {"--snapshot-count=8", "--snapshot-catchup-entries=2"}} {
		t.Run(name, func(t *testing.T) {
			m := startSecondRelease(t, 1, flags...)
			last := m.growFirstVoter(4)
			reverted := m.shrinkAndRevert(last)
			for _, n := range m.Nodes() {
				m.builds.Store(n.Index, m.current)
			}
			m.runWith(joinOnly, last)
			m.expect("saved", "alone", last)
			if flags != nil { // only now, since a start forgets what was trimmed
				end := m.status(last).RaftIndex
				m.fill(last, "later/", 50, 1)
				m.awaitMetric(last, firstInLog, float64(end+1))
			}
			m.must(m.leaveOrDepose(last, reverted))
			m.expect("saved", "alone", last)
		})
	}
}

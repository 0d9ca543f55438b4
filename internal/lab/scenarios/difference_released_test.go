//go:build external

package scenarios

import (
	"fmt"
	"testing"
)

// awaitEndOfHold waits until a node's peers have heard that its swap is over.
// If it stopped before that, they would keep their logs for it, and it would need no file.
func (s *stage) awaitEndOfHold(n *node) {
	s.t.Helper()
	index := float64(s.status(n).RaftIndex)
	for _, peer := range s.Others(n) {
		s.eventually(peer.Name+" trims its log", func() error {
			if first := s.metric(peer, firstInLog); first <= index+1 {
				s.fill(peer, "lag/", keptEntries, 10)
				return fmt.Errorf("it begins at %v", first)
			}
			return nil
		})
	}
}

func TestFilesPassBetweenBuildsAndTheThirdReleasesRecordsAreReused(t *testing.T) {
	const values, size = 80, 100 << 10
	m := startReleased(t, 3, shortLog...)
	behind := m.Node(2)
	m.fill(m.Node(0), "filler/", values, size)
	returnAs := func(build string) {
		m.converged(m.Nodes()...)
		m.must(behind.Terminate(m.within(patience))) // which flushes its file
		m.lag(behind)
		m.Heal()
		m.builds.Store(behind.Index, build)
		m.must(behind.StartWith(nil, []string{"SWAPLINE_WHOLE_FILES=false"}))
		m.must(behind.WaitHealthy(m.within(patience)))
		m.converged(m.Nodes()...)
		m.installedOnce(behind)
	}
	returnAs(m.current) // the donor passes over what it holds
	m.roll(m.released, behind)
	m.roll(m.current, m.Others(behind)...)
	returnAs(m.released) // it could not read an outline
	m.awaitEndOfHold(behind)
	returnAs(m.current)
	if got := m.metric(behind, "swapline_snapshot_reused_bytes_total"); got < values*size/2 {
		t.Errorf("%.0f bytes were reused, of %d", got, values*size)
	}
}

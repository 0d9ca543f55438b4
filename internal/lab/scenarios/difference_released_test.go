//go:build external

package scenarios

import (
	"testing"
)

func TestFilesPassBetweenBuildsAndRecordsAreReused(t *testing.T) {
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
		if got := m.metric(behind, "swapline_snapshot_reused_bytes_total"); got < values*size/2 {
			t.Errorf("%.0f bytes were reused, of %d", got, values*size)
		}
	}
	returnAs(m.current)
	m.roll(m.released, behind)
	m.roll(m.current, m.Others(behind)...)
	returnAs(m.released)
}

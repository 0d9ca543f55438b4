//go:build external

package scenarios

import (
	"testing"

	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

func TestDrainCountsOnVotersOfTheFourthRelease(t *testing.T) {
	m := startBuild(t, clustertest.FourthRelease(t), 3)
	m.roll(m.current, m.Node(0))
	if output, err := m.drain(m.Node(0), "--over=0s"); err != nil {
		t.Fatalf("drain ended with %v: %s", err, output)
	}
}

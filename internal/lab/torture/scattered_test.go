//go:build faults

package torture_test

import (
	"slices"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/torture"
)

// Changes wait in a tree's buffers only if it is large, and the cleaner has work
// only in a store that has been busy for some seconds. The other runs have neither.
func TestPromisesHoldWithALargeIndexAndABusyCleaner(t *testing.T) {
	t.Parallel()
	dir := t.ArtifactDir()
	disks := simulatedDisks(t, dir, 3)
	holds(t, torture.Options{
		Load:    torture.Load{Ballast: 8 << 20, BallastValue: 128, BallastRate: 2000},
		Command: []string{clustertest.Binary(t, "-tags=crashpoints"), "serve"}, Dir: dir, Disks: disks,
		Voters: len(disks), Duration: 80 * time.Second, Rest: 8 * time.Second,
		Faults: []string{"kill", "kill", "broken-install", "defragment"},
	})
	for node, disk := range disks {
		if passed, err := disk.Passed(); err != nil || !slices.Contains(passed, "clean.extent") {
			t.Errorf("the cleaner of node %d never ran (%v)", node, err)
		}
	}
}

//go:build external

package scenarios

import (
	"fmt"
	"testing"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/torture"
)

// No counter exposes it, and it takes its peers for removed.
func TestFirstVoterThatOutgrewItsPeersOnAnEarlierReleaseGivesWay(t *testing.T) {
	m := startSecondRelease(t, 1)
	first := m.Node(0)
	m.put(first, "saved", "alone")
	first.Kill()
	disk, err := torture.SaveDisk(first.DataDir)
	m.must(err)
	m.runWith(joinOnly, first)
	for range 2 {
		m.must(m.tryToGrow(m.nextNode()))
	}
	peers := m.Others(first)
	m.lead(peers[0])
	m.put(first, "saved", "together")

	first.Kill()
	m.Partition(cluster.Reset, first)
	m.roll(m.current, peers...)
	m.must(disk.RollBack())
	m.runWith(joinOnly, first)
	for i := range 200 {
		m.put(first, "unseen", fmt.Sprint(i))
	}
	m.must(first.Terminate(m.within(patience)))
	m.builds.Store(first.Index, m.current)
	m.startWith(first, joinOnly, m.everyVoter())
	m.awaitMetric(first, clusterVersion, float64(compat.Newest))
	m.expect("saved", "alone", first)
	m.expect("saved", "together", peers...)

	m.Heal()
	m.awaitGivingWay(first)
	m.whole(m.Nodes()...)
	m.kept(first, "*/state/state-*.db")
}

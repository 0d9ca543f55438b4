//go:build external

package scenarios

import (
	"fmt"
	"testing"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/torture"
)

// outgrowPeers returns a reverted first voter that is still cut off from its old peers. No counter exposes it, and it takes them for removed.
func outgrowPeers(t *testing.T, flags ...string) (*mixed, *node) {
	m := startSecondRelease(t, 1, flags...)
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
	m.upgradeTogether(peers...)
	m.resume(peers[0])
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
	return m, first
}

// Promises: fork-5.
func TestFirstVoterThatOutgrewItsPeersOnAnEarlierReleaseGivesWay(t *testing.T) {
	m, first := outgrowPeers(t)
	m.Heal()
	m.allStop(m.Nodes()...)
	m.resume(m.Node(1))
	m.awaitGivingWay(first)
	m.whole(m.Nodes()...)
	m.kept(first, "*/state/state-*.db")
}

// That release repeats the term, and the log that could show who was removed is gone.
func TestFirstVoterThatOutgrewItsPeersAndTrimmedItsLogStopsTheStore(t *testing.T) {
	m, first := outgrowPeers(t, "--snapshot-count=8", "--snapshot-catchup-entries=2")
	m.fill(first, "later/", 50, 1) // a start forgets what was trimmed
	m.awaitMetric(first, firstInLog, 100)
	m.Heal()
	m.allStop(m.Nodes()...)
}

//go:build external

package scenarios

import (
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/knownbug"
)

// The sound side is upgraded. The other can be told nothing that would make it stand off.
//
// Promises: fork-6.
func TestForkedMajorityThatStillRunsTheThirdReleaseDoesNotGoOn(t *testing.T) {
	m := startReleased(t, 1)
	first, disk := m.growPictured()
	peers := m.Others(first)
	m.roll(m.current, peers...)
	first.Kill()
	side := []*node{first, m.nextNode(), m.nextNode()}
	m.Partition(cluster.Reset, side...)
	m.must(disk.RollBack())
	m.runWith(joinOnly, first)
	m.expect("saved", "alone", first)
	for _, n := range side[1:] {
		m.must(m.tryToGrow(n))
	}
	m.Heal()
	time.Sleep(longEnough) // for the sides to meet
	var fault error
	if cluster.Poll(m.within(patience), func() error { _, err := m.tryGet(side[1], "saved", false); return err }) == nil {
		fault = m.lossOf(side[1], "saved", "together")
	}
	knownbug.Fails(t, fault)
}

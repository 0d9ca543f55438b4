//go:build faults

package scenarios

import (
	"fmt"
	"testing"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// Out of their reach it syncs more often than its peers remember, and then restarts,
// so their counter no longer exposes it.
func TestRevertedFirstVoterThatWroteMuchAloneGivesWay(t *testing.T) { outgrowAndGiveWay(t, 1) }

// It has more runs alone than its log's note has room for.
//
// Promises: disk-15.
func TestRevertedFirstVoterThatRestartedOftenAloneGivesWay(t *testing.T) { outgrowAndGiveWay(t, 13) }

func outgrowAndGiveWay(t *testing.T, restarts int) {
	s, first, disk := grownStore(t)
	first.Kill()
	s.Partition(cluster.Reset, first)
	s.must(disk.RollBack())
	s.runWith(joinOnly, first)
	for i := range 100 {
		s.put(first, "unseen", fmt.Sprint(i))
	}
	for i := range restarts {
		if i > 0 { // the file then passes the index at which the peers joined, so they look removed
			s.must(first.Terminate(s.within(patience)))
		}
		s.runWith(joinOnly, first)
		s.expect("saved", "alone", first)
	}
	s.Heal()
	s.allStop(s.Nodes()...)
	s.resume(s.Node(1))
	s.awaitGivingWay(first)
}

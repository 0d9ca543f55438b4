//go:build faults

package scenarios

import (
	"fmt"
	"testing"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// Out of their reach it syncs more often than its peers remember, and then restarts,
// so their counter no longer exposes it.
func TestRevertedFirstVoterThatWroteMuchAloneGivesWay(t *testing.T) {
	s, first, disk := grownStore(t)
	first.Kill()
	s.Partition(cluster.Reset, first)
	s.must(disk.RollBack())
	s.runWith(joinOnly, first)
	for i := range 100 {
		s.put(first, "unseen", fmt.Sprint(i))
	}
	first.Kill()
	s.runWith(joinOnly, first)
	s.expect("saved", "alone", first)
	s.Heal()
	s.must(cluster.Poll(s.within(patience), func() error {
		got, err := s.tryGet(first, "saved", false)
		if err == nil && got != "together" {
			return fmt.Errorf("with its peers in reach, the reverted voter still answers %q", got)
		}
		return err
	}))
}

//go:build faults || external

package scenarios

import (
	"fmt"
	"testing"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/knownbug"
	"github.com/swapline/swapline/internal/lab/torture"
)

// regrownStore returns a first voter that was reverted out of its peers' reach, and the two voters that it was then given.
func regrownStore(t *testing.T) (s *stage, first *node, added []*node) {
	s, first, disk := grownStore(t)
	return s, first, s.regrow(first, disk)
}

func (s *stage) regrow(first *node, disk *torture.Disk, flags ...string) (added []*node) {
	first.Kill()
	added = []*node{s.nextNode(), s.nextNode()}
	s.Partition(cluster.Reset, append(added, first)...)
	s.must(disk.RollBack())
	s.startWith(first, append(flags, joinOnly, s.everyVoter())...)
	for _, n := range added {
		s.must(s.tryToGrow(n))
	}
	s.expect("saved", "alone", added...)
	s.expect("saved", "together", s.Node(1), s.Node(2))
	return added
}

// awaitGivingWay waits until a reverted voter answers from its peers' history.
func (s *stage) awaitGivingWay(first *node) {
	s.t.Helper()
	s.eventually("the reverted voter gives way", func() error {
		got, err := s.tryGet(first, "saved", false)
		if err == nil && got != "together" {
			return fmt.Errorf("with its peers in reach, it still answers %q", got)
		}
		return err
	})
}

// Promises: fork-5.
func TestVotersThatARevertedOneWasGivenStopWithIt(t *testing.T) {
	s, first, added := regrownStore(t)
	s.Heal()
	for _, n := range added {
		s.awaitLog(n, "a voter was rolled back")
	}
	s.awaitGivingWay(first)
	s.serveNothing(added...)
	s.allServe(first, s.Node(1), s.Node(2))
}

// givenWayUnheard returns a regrown store whose first voter has given way out of the added ones' reach.
func givenWayUnheard(t *testing.T) (s *stage, first *node, added []*node) {
	s, first, added = regrownStore(t)
	s.Partition(cluster.Reset, added...)
	s.SetLinks([]*node{first, s.Node(1), s.Node(2)}, []*node{first, s.Node(1), s.Node(2)}, cluster.Link{})
	s.awaitGivingWay(first)
	return s, first, added
}

// Promises: fork-5.
func TestVotersThatMissedARevertedOnesGivingWayStopOnceInReach(t *testing.T) {
	s, first, added := givenWayUnheard(t)
	first.Kill()
	s.startWith(first, joinOnly, s.everyVoter())
	s.Heal()
	for _, n := range added {
		s.awaitLog(n, "a voter was rolled back")
	}
	s.serveNothing(added...)
	s.allServe(first, s.Node(1), s.Node(2))
}

// One old peer alone can expose the reverted voter, but cannot say who the members are.
//
// Promises: fork-7.
func TestVotersThatARevertedOneWasGivenStopOnceItsPeersHaveALeader(t *testing.T) {
	s, first, added := regrownStore(t)
	s.Node(2).Kill()
	s.SetLinks([]*node{first, s.Node(1)}, []*node{first, s.Node(1)}, cluster.Link{})
	s.awaitLog(first, "setting it aside")
	s.serveNothing(first)
	s.Heal()
	s.run(s.Node(2))
	s.awaitGivingWay(first)
	for _, n := range added {
		s.awaitLog(n, "a voter was rolled back")
	}
}

// Only the reverted voter knows both groups. While they hear nobody, they are like a sound majority.
func TestVotersThatMissARevertedOnesGivingWayDoNotGoOn(t *testing.T) {
	s, _, added := givenWayUnheard(t)
	var fault error
	if cluster.Poll(s.within(patience), func() error { _, err := s.tryGet(added[0], "saved", false); return err }) == nil {
		fault = fmt.Errorf("%s goes on with another history", added[0].Name)
	}
	knownbug.Fails(t, fault)
}

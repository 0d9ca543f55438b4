//go:build faults || external

package scenarios

import (
	"os"
	"testing"

	"github.com/swapline/swapline/internal/lab/torture"
)

// The first voter gets its right volume back while only the members of the false history are in reach.
//
// Promises: fork-5.
func TestUndoneRevertCostsOnlyTheFalseHistoryItsDisks(t *testing.T) {
	s, first, early := grownStore(t)
	sound, id := s.Others(first), s.whole(first)
	first.Kill()
	shelve := func(from, to string) { s.must(os.Rename(first.DataDir+from, first.DataDir+to)) } // a directory has one picture at a time
	shelve(".saved", ".early")
	right, err := torture.SaveDisk(first.DataDir)
	s.must(err)
	shelve(".saved", ".right")
	shelve(".early", ".saved")
	added := s.regrow(first, early)
	s.put(sound[0], "later", "yes")

	first.Kill()
	shelve(".right", ".saved")
	s.must(right.RollBack())
	s.startWith(first, joinOnly, s.everyVoter())
	s.allStop(append(added, first)...)
	s.Heal()
	s.acceptLoss(sound[0])
	s.expect("later", "yes", append(sound, first)...)
	for _, n := range added {
		s.awaitLog(n, "quarantining it")
	}
	s.serveNothing(added...)
	if s.whole(first) != id {
		t.Error("the right volume was set aside")
	}
}

// Neither side lists an address of the other, so only the settings lead there.
//
// Promises: fork-5.
func TestRevertedVoterThatWasRemovedAndGivenMembersGivesWay(t *testing.T) {
	s, first, early := grownStore(t)
	s.dropMember(s.Node(1), first)
	s.awaitRefusal(first, "has been removed")
	added := s.regrow(first, early)
	for _, n := range added { // only the first voter's settings name the others
		n.Kill()
		s.startWith(n, joinOnly, "--initial-cluster="+n.Name+"="+n.PeerURL)
	}
	stopping := append(added, first)
	s.expect("saved", "alone", stopping...)
	s.Heal()
	s.allStop(s.Nodes()...)
	s.resume(s.Node(1))
	for _, n := range stopping {
		s.awaitLog(n, "quarantining it")
	}
	s.serveNothing(stopping...)
	s.allServe(s.Node(1), s.Node(2))
}

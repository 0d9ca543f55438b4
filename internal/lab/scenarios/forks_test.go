//go:build faults || external

package scenarios

import (
	"fmt"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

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

// allStop waits until each node says that it has met another history, and checks that none serves or has given up
// its disk.
func (s *stage) allStop(nodes ...*node) {
	s.t.Helper()
	for _, n := range nodes {
		s.awaitPage(n, "/readyz", lossShown)
	}
	s.serveNothing(nodes...)
	for _, n := range nodes {
		if logged(n, givenUp) == nil {
			s.t.Fatalf("%s gave up its history before an operator chose", n.Name)
		}
	}
}

// givenUp is logged by a replica that sets its disk aside on an operator's word.
const givenUp = "an operator has chosen the history of"

// Both sides have a majority, and an acknowledged write that the other lacks.
//
// Promises: fork-5, fork-6.
func TestTwoHistoriesWithWritesBothStopUntilAnOperatorChooses(t *testing.T) {
	s, first, added := regrownStore(t)
	s.Heal()
	s.allStop(s.Nodes()...)
	s.resume(s.Node(1))
	s.awaitGivingWay(first)
	s.kept(first, "*doubted")
	for _, n := range added {
		s.awaitLog(n, givenUp)
	}
	s.serveNothing(added...)
	s.allServe(first, s.Node(1), s.Node(2))
}

// leadSide is lead on one side of a fork.
func (s *stage) leadSide(n *node, side []*node) {
	s.t.Helper()
	id := s.whole(n)
	move := &pb.MoveLeaderRequest{TargetID: id}
	s.eventually(n.Name+" leads", func() error {
		for _, other := range side { // only the leader takes the call
			_, _ = pb.NewMaintenanceClient(other.Conn()).MoveLeader(s.within(requestTimeout), move)
		}
		if leader := s.status(n).Leader; leader != id {
			return fmt.Errorf("%x leads", leader)
		}
		return nil
	})
}

// givenWayUnheard returns a regrown store whose first voter has given way out of the added ones' reach.
// They go on in the epoch that it has shown, unless it was their leader.
func givenWayUnheard(t *testing.T, firstLeads bool) (s *stage, first *node, added []*node) {
	s, first, added = regrownStore(t)
	leader := added[0]
	if firstLeads {
		leader = first
	}
	s.leadSide(leader, append(added, first))
	s.put(first, "shown", "so that it knows of the epoch")
	s.Partition(cluster.Reset, added...)
	s.SetLinks([]*node{first, s.Node(1), s.Node(2)}, []*node{first, s.Node(1), s.Node(2)}, cluster.Link{})
	s.acceptLoss(s.Node(1))
	s.awaitGivingWay(first)
	return s, first, added
}

// Promises: fork-6.
func TestVotersThatMissedAChoiceGiveWayOnceInReach(t *testing.T) {
	s, first, added := givenWayUnheard(t, false)
	first.Kill()
	s.startWith(first, joinOnly, s.everyVoter())
	s.Heal()
	for _, n := range added {
		s.awaitLog(n, givenUp)
	}
	s.serveNothing(added...)
	s.allServe(first, s.Node(1), s.Node(2))
}

// Promises: fork-7.
func TestAHistoryThatNoOperatorWasShownStopsTheStoreAgain(t *testing.T) {
	s, first, added := givenWayUnheard(t, true)
	s.put(added[0], "unseen", "under a later leader")
	s.Heal()
	s.allStop(append(added, s.Node(1), s.Node(2))...)
	s.resume(s.Node(2))
	for _, n := range added {
		s.awaitLog(n, givenUp)
	}
	s.allServe(first, s.Node(1), s.Node(2))
}

// One old peer alone stops the reverted voter and those that it was given, but cannot commit a choice.
//
// Promises: fork-5, fork-8.
func TestALoneMemberStopsARevertedVoterAndThoseThatItWasGiven(t *testing.T) {
	s, first, added := regrownStore(t)
	s.Node(2).Kill()
	s.SetLinks([]*node{first, s.Node(1)}, []*node{first, s.Node(1)}, cluster.Link{})
	s.allStop(append(added, first, s.Node(1))...)
	if output, err := s.tryResume(s.Node(1), "--timeout=1s"); err == nil || !strings.Contains(output, "swapline accept") {
		t.Errorf("with no majority, swapline resume gave %v: %s", err, output)
	}
	s.Heal()
	s.run(s.Node(2))
	s.acceptLoss(s.Node(2))
	s.awaitGivingWay(first)
	for _, n := range added {
		s.awaitLog(n, givenUp)
	}
}

// Only the reverted voter knows both groups. While they hear nobody, they are like a sound majority.
func TestVotersThatMissARevertedOnesGivingWayDoNotGoOn(t *testing.T) {
	s, _, added := givenWayUnheard(t, false)
	var fault error
	if cluster.Poll(s.within(patience), func() error { _, err := s.tryGet(added[0], "saved", false); return err }) == nil {
		fault = fmt.Errorf("%s goes on with another history", added[0].Name)
	}
	knownbug.Fails(t, fault)
}

//go:build faults || external

package scenarios

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/torture"
)

// grownStore returns three voters, the first of them, and a picture of its disk from when it was alone.
func grownStore(t *testing.T) (*stage, *node, *torture.Disk) {
	s := start(t, 1)
	first, disk := s.growPictured()
	return s, first, disk
}

func (s *stage) growPictured(flags ...string) (*node, *torture.Disk) {
	first := s.Node(0)
	s.put(first, "saved", "alone")
	first.Kill()
	disk, err := torture.SaveDisk(first.DataDir)
	s.must(err)
	s.startWith(first, append(flags, joinOnly)...)
	for range 2 {
		s.must(s.tryToGrow(s.nextNode()))
	}
	s.lead(s.Node(1))
	s.put(first, "saved", "together")
	return first, disk
}

// everyVoter returns a flag that lists them all.
func (s *stage) everyVoter() string {
	flag := "--initial-cluster="
	for _, n := range s.Voters() {
		flag += n.Name + "=" + n.PeerURL + ","
	}
	return flag[:len(flag)-1]
}

// Its settings name nobody, and its peers look for another ID at its address.
//
// Promises: disk-15.
func TestFirstVoterThatWasReplacedAndThenRevertedHeals(t *testing.T) {
	s, first, disk := grownStore(t)
	old := s.whole(first)
	s.must(first.Wipe())
	s.runWith(joinOnly, first)
	s.awaitNewID(first, old)

	first.Kill()
	s.Partition(cluster.Reset, first)
	s.must(disk.RollBack())
	s.runWith(joinOnly, first)
	s.put(first, "unseen", "no peer is in reach")
	s.Heal()
	s.acceptLoss(s.Node(1))
	s.awaitNewID(first, old)
	s.expect("saved", "together", s.Nodes()...)
	s.kept(first, "*doubted")
}

// The links are slow, so that no peer's greeting comes before it could elect itself.
//
// Promises: disk-15.
func TestRevertedFirstVoterAsksBeforeItServes(t *testing.T) {
	s, first, disk := grownStore(t)
	first.Kill()
	s.must(disk.RollBack())
	s.SetLinks(s.Others(first), []*node{first}, cluster.Link{Delay: 50 * time.Millisecond})
	s.must(first.StartWith([]string{joinOnly, s.everyVoter()}, nil))
	s.expect("saved", "together", first)
}

// Nobody dials it any more, so only its settings lead to those who know.
//
// Promises: disk-15.
func TestFirstVoterThatWasRemovedAndThenRevertedStaysOut(t *testing.T) {
	s, first, disk := grownStore(t)
	s.awaitApplied(s.Nodes()...) // so the new leader has heard from both others
	_, err := pb.NewClusterClient(s.Node(1).Conn()).MemberRemove(s.within(patience), &pb.MemberRemoveRequest{ID: s.whole(first)})
	s.must(err)
	s.awaitRefusal(first, "has been removed")
	s.must(disk.RollBack())
	s.must(first.StartWith([]string{joinOnly, s.everyVoter()}, nil))
	s.awaitRefusal(first, "has been removed")
}

// saveOnThree saves a write on three of five disks, and kills every voter. It returns the
// two witnesses that have it, and the trio of others, with a picture of the first from before it had the write.
func (s *stage) saveOnThree() (trio, witnesses []*node, _ *torture.Disk) {
	leader, followers := s.roles()
	trio, witnesses = followers[:3], []*node{leader, followers[3]}
	s.put(leader, "saved", "before")
	trio[1].Kill()
	trio[2].Kill()
	disk := s.picture(trio[0])
	s.put(leader, "saved", "on three disks")
	s.put(leader, "later", "so that each knows of the commit")
	s.converged(trio[0], leader, followers[3])
	s.KillAll()
	return trio, witnesses, disk
}

// unwitnessedRevert has one of three disks forget a write, and an operator tell it
// to go on with the two that never had it. The other two are returned, and are down.
func unwitnessedRevert(t *testing.T, flags ...string) (s *stage, trio, witnesses []*node) {
	s = start(t, 5, flags...)
	trio, witnesses, disk := s.saveOnThree()
	s.must(disk.RollBack())
	s.run(trio...)
	s.resume(trio[0])
	return s, trio, witnesses
}

// runApart starts a witness that cannot reach the reverted voter, which therefore stays in the majority.
func (s *stage) runApart(witness, reverted *node) {
	s.SetLink(witness, reverted, cluster.Link{Cut: cluster.Reset})
	s.SetLink(reverted, witness, cluster.Link{Cut: cluster.Reset})
	s.run(witness)
}

// Promises: fork-1.
func TestWitnessOfALostWriteKeepsItsDiskAndJoinsTheOneHistory(t *testing.T) {
	s, trio, witnesses := unwitnessedRevert(t)
	witness := witnesses[0]
	s.lead(trio[1])
	s.put(trio[1], "saved", "in the other history")
	s.runApart(witness, trio[0])
	s.acceptLoss(trio[1])
	s.lead(trio[1])
	s.expect("saved", "in the other history", witness)
	s.awaitLog(witness, givenUp)
	s.kept(witness, "*doubted")
}

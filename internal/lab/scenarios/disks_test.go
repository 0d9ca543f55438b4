//go:build faults || external

package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/torture"
)

func (s *stage) stopAndSave(nodes ...*node) (disks []*torture.Disk) {
	s.t.Helper()
	for _, n := range nodes {
		n.Kill()
	}
	for _, n := range nodes {
		disk, err := torture.SaveDisk(n.DataDir)
		s.must(err)
		disks = append(disks, disk)
	}
	return disks
}

// picture stops a node, pictures its disk and brings it back.
func (s *stage) picture(n *node) *torture.Disk {
	s.t.Helper()
	disk := s.stopAndSave(n)[0]
	s.run(n)
	s.whole(n)
	return disk
}

// forgetting is a way for a stopped node to lose what it has promised since a picture.
type forgetting func(*node, *torture.Disk) error

func copied(_ *node, disk *torture.Disk) error { return disk.RestoreCopy() }

// forgetfulVoter is the story in which etcd loses acknowledged writes. A write
// is on the leader, A and X only. X forgets it, and can reach only B and C.
func forgetfulVoter(t *testing.T, forget forgetting, restartOthers bool) {
	start(t, 5).forgetAWrite(forget, restartOthers)
}

func (s *stage) forgetAWrite(forget forgetting, restartOthers bool) {
	leader, followers := s.roles()
	x, b, c := followers[0], followers[1], followers[2]
	disk := s.picture(x)
	for i := range 5 {
		s.put(leader, "saved", fmt.Sprint("early ", i))
		time.Sleep(200 * time.Millisecond)
	}
	s.Partition(cluster.Reset, b, c)
	s.put(leader, "saved", "on three disks")

	x.Kill()
	s.must(forget(x, disk))
	s.Partition(cluster.Reset, leader, followers[3])
	s.SetLinks([]*node{x, b, c}, []*node{x, b, c}, cluster.Link{})
	if restartOthers {
		s.must(b.Restart())
		s.must(c.Restart())
	}
	s.run(x)
	s.serveNothing(x, b, c)

	s.Heal()
	s.expect("saved", "on three disks", s.Nodes()...)
	s.whole(s.Nodes()...)
	s.converged(s.Nodes()...)
}

func TestCopiedVoterCannotOutvoteASavedWriteAfterRestarts(t *testing.T) {
	forgetfulVoter(t, copied, true)
}

// Each trio has a member that missed the last write, and none may take that for a bad disk.
//
// Promises: write-4.
func TestAnyThreeOfFiveResumeAlone(t *testing.T) {
	s := start(t, 5)
	last := "first"
	s.put(s.Node(0), "saved", last)
	for _, members := range [][3]int{{0, 1, 2}, {2, 3, 4}, {0, 1, 4}, {1, 2, 3}} {
		s.KillAll()
		trio := []*node{s.Node(members[0]), s.Node(members[1]), s.Node(members[2])}
		s.run(trio...)
		s.expect("saved", last, trio...)
		last = fmt.Sprint(members)
		s.put(trio[0], "saved", last)
	}
	s.must(s.StartAll())
	s.converged(s.Nodes()...)
}

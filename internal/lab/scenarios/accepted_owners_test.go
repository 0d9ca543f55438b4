//go:build faults || external

package scenarios

import (
	"os"
	"testing"
)

// unmount leaves a node an empty data directory, until it is stopped again by mount.
func (s *stage) unmount(n *node) (mount func()) {
	n.Kill()
	s.must(os.Rename(n.DataDir, n.DataDir+".volume"))
	return func() {
		n.Kill()
		s.must(os.RemoveAll(n.DataDir))
		s.must(os.Rename(n.DataDir+".volume", n.DataDir))
	}
}

// Promises: restore-3.
func TestFoundersWaitForAReadReplicaWhoseVolumeIsNotMounted(t *testing.T) {
	s := start(t, 3)
	voters, reader := s.loseMajorityBesideAReadReplica()
	mount := s.unmount(reader)
	s.run(s.Nodes()...)
	s.awaitLogNotService(voters[0], "answers from an empty directory")
	mount()
	s.run(reader)
	s.awaitLogNotService(voters[0], "restore its storage file")
}

// Promises: restore-3.
func TestFoundersWaitForAVoterWhoseVolumeIsNotMounted(t *testing.T) {
	s := start(t, 3)
	voters := s.Voters()
	s.put(voters[0], "early", "yes")
	s.must(voters[0].Terminate(s.within(patience)))
	s.put(voters[1], "saved", "yes")
	s.wipe(voters[2])
	s.acceptEach(voters)
	mount := s.unmount(voters[1])
	s.run(voters...)
	s.awaitLogNotService(voters[0], "answers from an empty directory")
	mount()
	s.run(voters[1])
	s.expect("saved", "yes", voters...)
}

// Promises: restore-3.
func TestRemovedMembersDiskFoundsOnlyOnceTheOtherIsGivenUp(t *testing.T) {
	s := start(t, 2)
	left, removed := s.Node(0), s.Node(1)
	s.put(removed, "early", "yes")
	s.dropMember(left, removed)
	s.put(left, "saved", "yes")
	s.awaitRefusal(removed, "removed")
	left.Kill()
	s.acceptEach([]*node{removed, removed}) // the second must remember whose disk it was
	s.runWith(foundersFlag(removed), removed)
	s.awaitLogNotService(removed, `the members [\"`+left.Name)

	s.acceptEach([]*node{removed}, "--give-up", left.Name)
	s.runWith(foundersFlag(removed), removed)
	s.expect("early", "yes", removed)
}

//go:build faults

package scenarios

import (
	"testing"
)

// Only a founder's disk can tell that its cluster was founded with data.
func TestReadReplicaFollowsARestoreWhoseFoundersWereAllReplaced(t *testing.T) {
	s := start(t, 3)
	voters := s.Nodes()[:3]
	reader := s.addOutpost()
	backup := s.saveBackup(voters[0])
	s.must(reader.Terminate(s.within(patience)))
	for _, n := range voters {
		s.restore(n, backup)
	}
	s.runWith(foundersFlag(voters...), voters...)
	s.whole(voters...)
	for _, n := range voters {
		n.Kill()
		s.must(n.Wipe())
		s.run(n)
		s.whole(n)
	}
	s.run(reader)
	s.expect("saved", "yes", reader)
}

//go:build faults || external

package scenarios

import "testing"

// Each restore lists only its own voter, and each voter's settings list all three.
//
// Promises: restore-6.
func TestVotersThatWereEachRestoredAloneFoundNothing(t *testing.T) {
	s := start(t, 3)
	first := s.Node(0)
	s.put(first, "saved", "yes")
	backup := s.saveBackup(first)
	s.KillAll()
	for _, n := range s.Nodes() {
		s.restore(n, backup, foundersFlag(n))
	}
	s.run(s.Nodes()...)
	for _, n := range s.Nodes() {
		s.awaitRefusal(n, "restore again")
	}

	s.runWith(foundersFlag(first), first)
	s.expect("saved", "yes", first)
}

//go:build faults || external

package scenarios

import (
	"testing"
)

// Two voters are reverted together, and go on while the third is down. Each history has a write that the other lacks.
//
// Promises: restore-3.
func TestAcceptedDisksFromBothSidesOfARollbackFoundNothing(t *testing.T) {
	s := start(t, 3)
	reverted, witness := s.Nodes()[:2], s.Node(2)
	s.put(witness, "saved", "yes")
	s.converged(s.Nodes()...)
	s.KillAll()
	pictures := s.stopAndSave(reverted...)
	s.run(s.Nodes()...)
	for range 10 {
		s.put(witness, "before", "the revert")
	}
	s.converged(s.Nodes()...)
	s.must(witness.Terminate(s.within(patience)))
	s.KillAll()
	for _, picture := range pictures {
		s.must(picture.RollBack())
	}
	s.run(reverted...)
	s.resume(reverted[0])
	s.put(reverted[0], "after", "the revert")
	s.converged(reverted...)
	s.must(reverted[0].Terminate(s.within(patience)))
	s.must(reverted[1].Wipe())

	for _, n := range s.Nodes() {
		s.operate(n, "accept")
		s.operate(n, "accept") // which finds no log, and must remember what it had
	}
	s.run(s.Nodes()...)
	s.awaitLogAndNoAnswer(reverted[0], "may each have writes that the other lacks")

	s.must(witness.Wipe())
	s.operate(witness, "accept")
	s.run(witness)
	s.expect("after", "the revert", s.Nodes()...)
}

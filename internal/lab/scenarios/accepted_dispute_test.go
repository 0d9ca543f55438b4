//go:build faults || external

package scenarios

import (
	"testing"
)

// The wrong voter's log goes further than that of the right one, and the third disk is lost.
//
// Promises: restore-3.
func TestDisksThatWereInDisputeAreNotRanked(t *testing.T) {
	s := start(t, 3, auditOften)
	right, wrong, lost := s.Node(0), s.Node(1), s.Node(2)
	s.put(right, "key", "right")
	s.put(right, "saved", "yes")
	s.converged(s.Nodes()...)
	s.tamper(wrong, "key", "wrong")
	lost.Kill()
	s.run(wrong)
	s.disputed(right, wrong)
	s.must(right.Terminate(s.within(patience)))
	s.must(wrong.Terminate(s.within(patience)))
	s.operate(right, "accept")
	_, reached, err := liveDisk(right).Origin()
	s.must(err)
	s.run(wrong, lost)
	s.awaitMetric(wrong, "etcd_server_proposals_applied_total", float64(reached.Index+1))
	s.must(wrong.Terminate(s.within(patience)))
	s.must(lost.Wipe())

	for _, n := range s.Nodes() {
		s.operate(n, "accept")
	}
	s.run(s.Nodes()...)
	s.awaitLogAndNoAnswer(right, "in dispute, so either may be wrong")

	s.must(wrong.Wipe())
	s.operate(wrong, "accept")
	s.run(wrong)
	s.expect("key", "right", s.Nodes()...)
}

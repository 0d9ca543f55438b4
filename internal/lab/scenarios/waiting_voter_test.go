//go:build faults || external

package scenarios

import "testing"

func TestVoterThatStartsWithoutAMajorityIsNoLearner(t *testing.T) {
	s := start(t, 3)
	n := s.Node(0)
	s.put(n, "saved", "yes")
	s.converged(s.Nodes()...)
	s.must(n.Terminate(s.within(patience)))
	s.KillAll()
	s.run(n)
	s.awaitLatestLog(n, "waiting for a majority")
	if s.status(n).IsLearner {
		t.Error("the voter says that it is a learner")
	}
}

package scenarios

import (
	"errors"
	"testing"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/knownbug"
)

// Neither of the two can know that it is the right one.
func TestReplicaThatDiffersWithoutAVerdictGivesNoWrongAnswer(t *testing.T) {
	s := start(t, 3, auditOften)
	right, wrong, down := s.Node(0), s.Node(1), s.Node(2)
	s.put(right, "key", "right")
	s.expect("key", "right", wrong)
	down.Kill()
	s.tamper(wrong, "key", "wrong")
	s.run(wrong)
	s.awaitMetric(wrong, differingMembers, 1)
	var fault error
	_ = cluster.Poll(s.within(patience), func() error { // a refusal would be right, and so is a peer's answer
		if got, _ := s.tryGet(wrong, "key", false); got != "wrong" {
			return errors.New("no wrong answer yet")
		}
		fault = errors.New("a linearizable read gave the wrong value, after the audit had found the difference")
		return nil
	})
	knownbug.Fails(t, fault)
}

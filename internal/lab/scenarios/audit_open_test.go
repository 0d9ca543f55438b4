package scenarios

import (
	"testing"

	"github.com/swapline/swapline/internal/lab/knownbug"
)

const auditSeldom = "--corrupt-check-time=1h"

func (s *stage) awaitAnswerOrDispute(n *node) {
	s.t.Helper()
	s.eventually(n.Name+" answers or is in dispute", func() error {
		if _, err := s.tryGet(n, "key", false); err != nil && s.metric(n, inDispute) == 0 {
			return err
		}
		return nil
	})
}

// startPairWithAReader returns two voters and a read replica, which all have the right value.
func startPairWithAReader(t *testing.T) (s *stage, right, wrong, reader *node) {
	s = start(t, 2)
	right, wrong = s.Node(0), s.Node(1)
	s.put(right, "key", "right")
	reader, err := s.AddReadReplica(right)
	s.must(err)
	s.awaitLog(reader, "caught up and serving")
	s.expect("key", "right", wrong, reader)
	return s, right, wrong, reader
}

// disputeAndForget settles a dispute of two voters, and restarts the one that is left, which then has no verdict to pass on.
func (s *stage) disputeAndForget(right, wrong *node, meanwhile func()) {
	s.t.Helper()
	id := s.whole(wrong)
	s.tamper(wrong, "key", "wrong")
	s.restartAllWith(auditOften, right, wrong)
	s.disputed(right, wrong)
	meanwhile()
	s.removeID(right, id)
	s.expect("key", "right", right)
	s.restartAllWith(auditSeldom, right)
	s.expect("key", "right", right)
}

func TestReadReplicaThatWasAwayForADisputeGivesNoWrongAnswer(t *testing.T) {
	s, right, wrong, reader := startPairWithAReader(t)
	s.tamper(reader, "key", "wrong")
	s.disputeAndForget(right, wrong, func() {})
	s.run(reader)
	s.awaitAnswerOrDispute(reader)
	knownbug.FailsAtTimes(t, s.wrongAnswer(reader)) // the voter may replay an audit as it starts
}

func TestReadReplicaThatMissedTheAuditAfterADisputeResumes(t *testing.T) {
	s, right, wrong, reader := startPairWithAReader(t)
	s.disputeAndForget(right, wrong, func() {
		s.disputed(reader)
		reader.Kill()
	})
	s.run(reader)
	s.expect("key", "right", reader) // the next audit is an hour away
}

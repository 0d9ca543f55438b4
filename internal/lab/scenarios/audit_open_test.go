//go:build faults || external

package scenarios

import (
	"errors"
	"fmt"
	"testing"

	"github.com/swapline/swapline/internal/lab/cluster"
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

// Promises: audit-4.
func TestReadReplicaThatWasAwayForADisputeGivesNoWrongAnswer(t *testing.T) {
	s, right, wrong, reader := startPairWithAReader(t)
	s.tamper(reader, "key", "wrong")
	s.disputeAndForget(right, wrong, func() {})
	s.run(reader)
	s.awaitAnswerOrDispute(reader)
	s.must(s.wrongAnswer(reader))
	s.expect("key", "right", reader)
}

// Promises: audit-4.
func TestReadReplicaThatMissedTheAuditAfterADisputeResumes(t *testing.T) {
	s, right, wrong, reader := startPairWithAReader(t)
	s.disputeAndForget(right, wrong, func() {
		s.disputed(reader)
		reader.Kill()
	})
	s.run(reader)
	s.expect("key", "right", reader) // the next audit is an hour away

	// Its new file has come through the dispute, and so has that of a read replica below it.
	later, err := s.AddReadReplica(reader)
	s.must(err)
	s.restartAllWith(auditSeldom, reader)
	s.expect("key", "right", reader, later)
	s.throughout(longEnough, func() error {
		for _, n := range []*node{reader, later} {
			if s.metric(n, inDispute) != 0 {
				return fmt.Errorf("%s is in a dispute that is older than its file", n.Name)
			}
		}
		return nil
	})
}

// A read replica may return to a voter that has joined since.
func TestVotersPassOnThatThereWasADispute(t *testing.T) {
	s, right := startDisputeWithACopy(t)
	s.concede(right)
	s.whole(s.Nodes()...)
	s.eventually("the new voter has noted the dispute", func() error {
		if id, err := liveDisk(right).Identity(); err != nil || id.Cleared == 0 {
			return errors.Join(err, errors.New("it has not"))
		}
		return nil
	})
}

// It would otherwise answer from its old file whenever a peer is too slow to answer for it.
//
// Promises: audit-4.
func TestReadReplicaThatWasCutOffForADisputeAnswersNothingWhileItFetchesAFile(t *testing.T) {
	s := start(t, 2, wholeFiles...)
	right, wrong := s.Node(0), s.Node(1)
	s.put(right, "key", "right")
	reader, err := s.AddReadReplica(right)
	s.must(err)
	s.awaitLog(reader, "caught up and serving")
	s.tamper(reader, "key", "wrong")
	s.run(reader)
	s.must(reader.WaitHealthy(s.within(patience)))
	s.Partition(cluster.Reset, reader)
	s.disputeAndForget(right, wrong, func() {})
	s.fill(right, "bulk/", 64, 1<<16)
	s.lag(reader)

	fetching{s, right, reader}.trickle()
	s.must(s.wrongAnswer(reader))
	if s.metric(reader, inDispute) == 0 {
		t.Error("it has not heard of the dispute")
	}
	s.Heal()
	s.expect("key", "right", reader)
}

// The changed value has a valid checksum, as it does if it went wrong in memory.
func TestReplicaThatDiffersGivesNoWrongAnswerBeforeAnAudit(t *testing.T) {
	s := start(t, 3, auditSeldom)
	wrong := s.Node(0)
	s.put(wrong, "key", "right")
	s.expect("key", "right", s.Nodes()...)
	s.tamper(wrong, "key", "wrong")
	s.run(wrong)
	s.whole(wrong)
	knownbug.Fails(t, s.wrongAnswer(wrong))
}

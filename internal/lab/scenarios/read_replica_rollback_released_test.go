//go:build external

package scenarios

import (
	"testing"

	"github.com/swapline/swapline/internal/lab/knownbug"
)

// That release uses the lost writes' term again, and compares nothing.
func TestReadReplicaGivesNoWrongAnswerAfterARollbackOfAVoterOfAnEarlierRelease(t *testing.T) {
	m := startSecondRelease(t, 1)
	m.builds.Store(1, m.current)
	r := m.rollBackUnder(m.addReader(), 0, 0)
	r.overtake()
	r.run(r.reader)
	knownbug.FailsAtTimes(t, r.firstAnswer(""))
}

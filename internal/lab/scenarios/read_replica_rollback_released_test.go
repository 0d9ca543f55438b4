//go:build external

package scenarios

import (
	"testing"
)

func TestReadReplicaGivesNoWrongAnswerAfterARollbackOfAVoterOfAnEarlierRelease(t *testing.T) {
	m := startReleased(t, 1)
	m.builds.Store(1, m.current)
	r := m.rollBackUnder(m.addReader(), 0, 0)
	r.overtake()
	r.run(r.reader)
	m.must(r.firstAnswer(""))
}

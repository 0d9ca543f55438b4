//go:build faults

package scenarios

import (
	"cmp"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/torture"
)

// rollBackTo reverts the voter, and writes until its new history has reached an index.
func (r rolledBackVoter) rollBackTo(disk *torture.Disk, index uint64) {
	r.t.Helper()
	r.voter.Kill()
	r.must(disk.RollBack())
	r.run(r.voter)
	r.put(r.voter, "saved", "after the rollback")
	for r.status(r.voter).RaftAppliedIndex < index {
		r.put(r.voter, "new", "")
	}
}

// answersOnWaking resumes the reader among reads, which it may refuse. Once the voter is past it, it must answer.
func (r rolledBackVoter) answersOnWaking() error {
	faults := make([]error, 8)
	var reading sync.WaitGroup
	for i := range faults {
		reading.Go(func() {
			if got, err := r.tryGet(r.reader, "saved", false); err == nil && got != "after the rollback" {
				faults[i] = fmt.Errorf("a read gave %q after a later write was acknowledged", got)
			}
		})
	}
	time.Sleep(50 * time.Millisecond) // a read that is sent later only tries less
	r.reader.Resume()
	reading.Wait()
	r.acceptLoss(r.voter)
	r.overtake()
	return cmp.Or(append(faults, r.firstAnswer(""))...)
}

// The voter has no room, and the reader cannot reach its sibling. So its requests go
// through the voter while it searches, and the silent sibling makes each search long.
func TestReadReplicaWithNoFeedGivesNoWrongAnswerWhenARollbackReachesItsIndex(t *testing.T) {
	s := start(t, 1, "--fan-out=1")
	voter := s.Node(0)
	disk := s.picture(voter)
	sibling := s.startReader()
	reader, err := s.AddReadReplica(voter, sibling)
	s.must(err)
	r := rolledBackVoter{s, voter, reader}
	s.fill(voter, "lost/", lostWrites, 1)
	s.put(voter, "saved", "before the rollback")
	s.must(reader.WaitHealthy(s.within(patience)))
	s.converged(s.Nodes()...)
	s.SetLink(reader, sibling, cluster.Link{Cut: cluster.BlackHole})
	s.SetLink(sibling, reader, cluster.Link{Cut: cluster.BlackHole})
	s.awaitLog(reader, "left an upstream")
	s.expect("saved", "before the rollback", reader)
	index := s.status(reader).RaftAppliedIndex
	reader.Pause()
	sibling.Pause() // or it would stop the voter before the reader wakes
	r.rollBackTo(disk, index)
	s.must(r.answersOnWaking())
}

// Lost writes wait in the reader's socket, and take its file past the voter's new index.
//
// Promises: fork-2.
func TestReadReplicaGivesNoWrongAnswerFromAFeedThatItReadsAfterARollback(t *testing.T) {
	s := start(t, 1)
	voter := s.Node(0)
	disk := s.picture(voter)
	r := rolledBackVoter{s, voter, s.startReader()}
	s.put(voter, "saved", "before the rollback")
	s.expectApplied("saved", "before the rollback", r.reader)
	r.reader.Pause()
	s.fill(voter, "lost/", 10*lostWrites, 8<<10)
	r.rollBackTo(disk, s.status(voter).RaftAppliedIndex-lostWrites)
	s.must(r.answersOnWaking())
}

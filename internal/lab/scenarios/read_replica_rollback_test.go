//go:build faults

package scenarios

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func rollBackUnderAReader(t *testing.T, restartsBefore, restartsAfter int, flags ...string) rolledBackVoter {
	s := start(t, 1, flags...)
	return s.rollBackUnder(s.startReader(), restartsBefore, restartsAfter)
}

// Promises: fork-2.
func TestReadReplicaWithWritesThatTheVotersLostKeepsItsDiskAndFollowsThem(t *testing.T) {
	t.Parallel()
	t.Run("ahead of a later term", func(t *testing.T) {
		r := rollBackUnderAReader(t, 0, 2)
		r.run(r.reader)
		r.must(r.firstAnswer(""))
		r.kept(r.reader, "*")
	})
	t.Run("overtaken in a later term", func(t *testing.T) {
		r := rollBackUnderAReader(t, 0, 2)
		r.overtake()
		r.run(r.reader)
		r.must(r.firstAnswer(""))
		r.kept(r.reader, "*")
	})
	t.Run("behind the trimmed log", func(t *testing.T) {
		r := rollBackUnderAReader(t, 0, 2, shortLog...)
		r.overtake()
		r.lag(r.reader)
		r.Heal()
		r.run(r.reader)
		r.must(r.firstAnswer(""))
		r.kept(r.reader, "*")
	})
	t.Run("ahead of an earlier term, and then overtaken", func(t *testing.T) {
		r := rollBackUnderAReader(t, 2, 0)
		r.run(r.reader)
		r.must(r.firstAnswer("still looking"))
		r.overtake()
		r.must(r.firstAnswer(""))
		r.kept(r.reader, "*")
	})
}

// Promises: fork-2.
func TestReadReplicaGivesNoWrongAnswerAfterARollbackThatReusesATerm(t *testing.T) {
	r := rollBackUnderAReader(t, 0, 0)
	r.overtake()
	r.run(r.reader)
	r.must(r.firstAnswer(""))
	r.kept(r.reader, "*")
}

// The voters have had as many elections in each history.
func TestReadReplicaGivesNoWrongAnswerAfterThreeVotersAreRolledBackByOneElection(t *testing.T) {
	s := start(t, 3)
	voters := slices.Clone(s.Nodes())
	r := rolledBackVoter{s, voters[0], s.startReader()}
	disks := s.stopAndSave(voters...)
	s.run(voters...)
	s.fill(r.voter, "lost/", lostWrites, 1)
	s.awaitMetric(r.reader, currentRevision, float64(s.put(r.voter, "saved", "before the rollback")))
	s.must(r.reader.Terminate(s.within(patience)))
	s.KillAll()
	for _, disk := range disks {
		s.must(disk.RollBack())
	}
	s.run(voters...)
	s.put(r.voter, "saved", "after the rollback")
	r.overtake()
	s.run(r.reader)
	s.must(r.firstAnswer(""))
	s.kept(r.reader, "*")
}

// The readers keep running, and the voters are back before they have all noticed that those went.
func TestRunningReadReplicasGiveNoWrongAnswerJustAfterAQuickRollback(t *testing.T) {
	s := start(t, 3, "--fan-out=1")
	voters := slices.Clone(s.Nodes())
	var readers []*node
	for range 5 {
		readers = append(readers, s.startReader())
	}
	stop := func() {
		for _, n := range voters {
			n.Kill()
		}
	}
	disks := s.stopAndSave(voters...)
	for range 4 {
		stop()
		s.run(voters...)
		s.put(voters[0], "saved", "before the rollback")
	}
	s.fill(voters[0], "lost/", lostWrites, 1)
	s.converged(s.Nodes()...)
	stop()
	for _, disk := range disks {
		s.must(disk.RollBack())
	}
	s.run(voters...)
	s.eventually("a write after the rollback", func() error {
		s.acceptAnyLoss(voters[0])
		_, err := s.tryPut(voters[0], &pb.PutRequest{Key: []byte("saved"), Value: []byte("after the rollback")})
		return err
	})
	faults, began := make([]error, len(readers)), time.Now()
	var reading sync.WaitGroup
	for i, n := range readers {
		reading.Go(func() {
			for faults[i] == nil && time.Since(began) < longEnough {
				if got, err := s.tryGet(n, "saved", false); err == nil && got != "after the rollback" {
					faults[i] = fmt.Errorf("%s gave %q after a later write was acknowledged", n.Name, got)
				}
			}
		})
	}
	reading.Wait()
	s.must(errors.Join(faults...))
}

// Promises: fork-4.
func TestWatchersOfAReadReplicaMissNothingInSilenceAfterARollback(t *testing.T) {
	start(t, 1).watchThroughARollback()
}

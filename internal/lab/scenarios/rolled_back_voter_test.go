//go:build faults || external

package scenarios

import (
	"fmt"
	"strings"
)

// rolledBackVoter is a sole voter that has lost writes which its read replica has, and has saved another since.
type rolledBackVoter struct {
	*stage
	voter, reader *node
}

const (
	lostWrites      = 50
	currentRevision = "etcd_debugging_mvcc_current_revision"
)

// rollBackUnder leaves the reader stopped. Each restart, before the rollback or after it, gives that history one more term.
func (s *stage) rollBackUnder(reader *node, restartsBefore, restartsAfter int) rolledBackVoter {
	voter := s.Node(0)
	restart := func(times int) {
		for range times {
			voter.Kill()
			s.run(voter)
			s.put(voter, "restarted", "")
		}
	}
	disk := s.picture(voter)
	restart(restartsBefore)
	s.fill(voter, "lost/", lostWrites, 1)
	s.awaitMetric(reader, currentRevision, float64(s.put(voter, "saved", "before the rollback")))
	s.must(reader.Terminate(s.within(patience)))
	voter.Kill()
	s.must(disk.RollBack())
	s.run(voter)
	s.put(voter, "saved", "after the rollback")
	restart(restartsAfter)
	return rolledBackVoter{s, voter, reader}
}

func (r rolledBackVoter) overtake() { r.fill(r.voter, "new/", 2*lostWrites, 1) }

const lossShown = "replicas have different histories"

// acceptLoss waits until a voter refuses clients over lost writes, and has its cluster go on without them.
func (s *stage) acceptLoss(voter *node) {
	s.t.Helper()
	s.awaitPage(voter, "/readyz", lossShown)
	s.resume(voter)
}

// acceptAnyLoss is acceptLoss, if the voter has been shown one by now.
func (s *stage) acceptAnyLoss(voter *node) {
	s.t.Helper()
	if page, _ := voter.Get(s.t.Context(), "/readyz"); strings.Contains(string(page), lossShown) {
		s.resume(voter)
	}
}

// firstAnswer reads at the reader until it answers, or has logged the excuse if there is one. It accepts the loss once the voter asks.
func (r rolledBackVoter) firstAnswer(excuse string) (fault error) {
	r.t.Helper()
	r.eventually("an answer", func() error {
		got, err := r.tryGet(r.reader, "saved", false)
		r.acceptAnyLoss(r.voter)
		switch {
		case err == nil && got != "after the rollback":
			fault = fmt.Errorf("a read gave %q after a later write was acknowledged", got)
		case err != nil && (excuse == "" || !strings.Contains(r.reader.Log(), excuse)):
			return err
		}
		return nil
	})
	return fault
}

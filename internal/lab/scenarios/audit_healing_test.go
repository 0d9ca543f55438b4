//go:build faults || external

package scenarios

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/swapline/swapline/internal/node/datadir"
)

// loseLog damages a replica's disk, so that it sets that aside at its next start.
func (s *stage) loseLog(n *node) {
	s.t.Helper()
	s.must(n.Terminate(s.within(patience)))
	s.must(os.RemoveAll(liveDisk(n).Log()))
}

// concede gives up a voter's side of a dispute, as an operator does, and starts it on an empty disk.
func (s *stage) concede(n *node) {
	s.t.Helper()
	s.must(n.Wipe())
	s.must(os.Mkdir(n.DataDir, 0o700))
	s.must(os.WriteFile(filepath.Join(n.DataDir, datadir.ConcedeName), nil, 0o600))
	s.run(n)
}

// neverSayWrong waits until the healing replica has been turned away, and requires that no node gives the wrong value.
func (s *stage) neverSayWrong(healing *node, nodes ...*node) {
	s.t.Helper()
	check := func() {
		for _, n := range nodes {
			if got, _ := s.tryGet(n, "key", true); got == "wrong" {
				s.t.Fatalf("%s gave the wrong value, which nobody has chosen", n.Name)
			}
		}
	}
	s.eventually(healing.Name+" is turned away", func() error {
		if check(); !strings.Contains(healing.Log(), "voters are in dispute") {
			return errors.New("it has not been")
		}
		return nil
	})
	s.throughout(longEnough, func() error { check(); return nil })
}

// spreadAWrongFile leaves the first of three voters right, the second wrong, and the third with a copy of the second's file.
func (s *stage) spreadAWrongFile() {
	s.t.Helper()
	right, wrong, copied := s.Node(0), s.Node(1), s.Node(2)
	s.put(right, "key", "right")
	s.expect("key", "right", wrong)
	s.tamper(wrong, "key", "wrong")
	s.run(wrong)
	s.whole(wrong)
	s.eventually("the third takes the wrong file", func() error {
		s.lead(right) // a follower is the first choice of donor
		s.must(copied.Wipe())
		s.run(copied)
		s.whole(copied)
		if got, err := s.tryGet(copied, "key", true); got != "wrong" {
			return errors.Join(err, fmt.Errorf("it has %q", got))
		}
		return nil
	})
}

// startDisputeWithACopy has three voters in dispute, of which only the first is right.
func startDisputeWithACopy(t *testing.T) (s *stage, right *node) {
	s = start(t, 3)
	s.spreadAWrongFile()
	s.restartAllWith(auditOften, s.Nodes()...)
	s.disputed(s.Nodes()...)
	return s, s.Node(0)
}

// startDisputeWithOneDown has two voters in dispute, while the third, which is right, is down.
func startDisputeWithOneDown(t *testing.T) (s *stage, right, wrong, down *node, wrongID uint64) {
	s = start(t, 3, auditOften)
	right, wrong, down = s.Node(0), s.Node(1), s.Node(2)
	s.put(right, "key", "right")
	s.expect("key", "right", wrong, down)
	wrongID = s.whole(wrong)
	down.Kill()
	s.tamper(wrong, "key", "wrong")
	s.run(wrong)
	s.disputed(right, wrong)
	return s, right, wrong, down, wrongID
}

// restartAllWith stops all of the nodes before it starts any.
func (s *stage) restartAllWith(flag string, nodes ...*node) {
	s.t.Helper()
	for _, n := range nodes {
		if n.Running() {
			s.must(n.Terminate(s.within(patience)))
		}
	}
	for _, n := range nodes {
		s.startWith(n, flag)
	}
}

// wrongAnswer returns an error if a node gives the wrong value within a while.
func (s *stage) wrongAnswer(n *node) (fault error) {
	s.t.Helper()
	s.throughout(longEnough, func() error {
		if got, _ := s.tryGet(n, "key", true); got == "wrong" {
			fault = fmt.Errorf("%s gave the wrong value", n.Name)
		}
		return nil
	})
	return fault
}

// Promises: audit-4.
func TestDiskThatHealsInADisputeChoosesNoSide(t *testing.T) {
	s, right := startDisputeWithACopy(t)
	s.loseLog(right)
	s.run(right)
	s.neverSayWrong(right, s.Nodes()...)
	if files, _ := filepath.Glob(filepath.Join(right.DataDir, "doubted", "state", "*.db")); len(files) == 0 {
		t.Error("the only right file is gone")
	}

	// An operator can still choose the others.
	s.concede(right)
	s.expect("key", "wrong", s.Nodes()...)
	s.awaitNoConcession(right)
}

func (s *stage) awaitNoConcession(n *node) {
	s.t.Helper()
	s.eventually("the concession is used up", func() error {
		if _, err := os.Stat(filepath.Join(n.DataDir, datadir.ConcedeName)); !errors.Is(err, os.ErrNotExist) {
			return errors.Join(err, errors.New("it is not"))
		}
		return nil
	})
}

// Damage to that disk would otherwise choose a side in the next dispute.
func TestConcessionThatWasNotNeededEndsWithItsDispute(t *testing.T) {
	s, right, _, down, _ := startDisputeWithOneDown(t)
	s.must(os.WriteFile(filepath.Join(right.DataDir, datadir.ConcedeName), nil, 0o600))
	s.run(down)
	s.expect("key", "right", right)
	s.awaitNoConcession(right)
}

// Promises: audit-4.
func TestRightVoterThatLosesItsDirectoryInADisputeChoosesNoSide(t *testing.T) {
	s, right := startDisputeWithACopy(t)
	s.must(right.Wipe())
	s.run(right)
	s.neverSayWrong(right, s.Nodes()...)
}

func TestDiskThatHealsInADisputeGetsALaggardNoFile(t *testing.T) {
	s, right, wrong := startDisputeWithALaggard(t)
	s.loseLog(right)
	s.run(right)
	s.awaitLog(right, "voters are in dispute")
	s.throughout(4*longEnough, func() error { // a leader first waits out an audit that cannot commit
		if s.metric(wrong, inDispute) == 0 {
			return errors.New("the wrong replica takes itself for chosen")
		}
		return nil
	})
}

// The third voter knows nothing of the dispute, and is handed the lead for that reason.
//
// Promises: audit-4.
func TestVoterThatReturnsToADisputeLetsNoHealingDiskEndIt(t *testing.T) {
	s, right, wrong, down, id := startDisputeWithOneDown(t)
	s.loseLog(right)
	s.must(wrong.Terminate(s.within(patience)))
	for _, n := range s.Nodes() {
		s.startWith(n, auditSeldom)
	}

	// Once the third differs too, the wrong one has an opponent left.
	s.eventually("the damaged disk is replaced", func() error {
		if got, _ := s.tryGet(wrong, "key", true); got == "wrong" {
			t.Fatal("the wrong replica serves again")
		}
		if !strings.Contains(right.Log(), "joining as a learner") {
			return errors.New("it has not been")
		}
		return nil
	})
	s.disputed(wrong, down)
	s.removeID(down, id)
	s.expect("key", "right", down, right)
	s.awaitMetric(right, "swapline_kept_directories", 1)
}

//go:build faults || external

package scenarios

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/knownbug"
)

// acceptEach runs `swapline accept` for each of these nodes, once it has stopped.
func (s *stage) acceptEach(nodes []*node, flags ...string) {
	s.t.Helper()
	for _, n := range nodes {
		n.Kill()
		s.operate(n, append([]string{"accept"}, flags...)...)
	}
}

// stopWithWritesOnlyInItsLog leaves a node's disk as a crash between two flushes does.
func (s *stage) stopWithWritesOnlyInItsLog(n, writer *node, keys ...string) (file string) {
	s.t.Helper()
	n.Kill()
	files, err := filepath.Glob(filepath.Join(n.DataDir, "replica", "state", "state-*.db"))
	s.must(err)
	before, err := os.ReadFile(files[0])
	s.must(err)
	s.run(n)
	s.expect("saved", "yes", n)
	for _, key := range keys {
		s.put(writer, key, "yes")
		s.eventually("the write is in the log", func() error { // so each has a frame of its own
			for _, path := range s.segments(n) {
				if content, err := os.ReadFile(path); err != nil || bytes.Contains(content, []byte(key)) {
					return err
				}
			}
			return os.ErrNotExist
		})
	}
	n.Kill()
	s.must(os.WriteFile(files[0], before, 0o600))
	return files[0]
}

// Promises: restore-3.
func TestFoundersHearAReadReplicaThatCrashed(t *testing.T) {
	s := start(t, 3)
	voters, reader := s.Voters(), s.addOutpost()
	s.converged(s.Nodes()...)
	s.must(voters[0].Terminate(s.within(patience)))
	s.stopWithWritesOnlyInItsLog(reader, voters[1], "late")
	s.wipe(voters[1:]...)
	s.acceptEach(voters)
	s.run(s.Nodes()...)
	s.awaitLogNotService(voters[0], "more entries in its log, has entries that")
}

// Promises: restore-3.
func TestFoundersHearOfADiskThatAReadReplicaHasSetAside(t *testing.T) {
	s := start(t, 3)
	voters, reader := s.loseMajorityBesideAReadReplica()
	s.must(os.RemoveAll(filepath.Join(reader.DataDir, "replica", "log")))
	s.run(reader)
	s.awaitLog(reader, "this disk cannot be trusted")
	s.run(voters...)
	s.awaitLogNotService(voters[0], "restore its storage file")

	s.acceptEach([]*node{reader})
	files, err := filepath.Glob(filepath.Join(reader.DataDir, "replica", "state", "state-*.db"))
	s.must(err)
	s.wipe(voters...)
	for _, n := range voters {
		s.restore(n, files[0], "--skip-hash-check", "--allow-missing-writes")
	}
	s.run(s.Nodes()...)
	s.expect("late", "yes", s.Nodes()...)
}

// The surviving voter lists only the first read replica, which lists the second.
//
// Promises: restore-3.
func TestFoundersWaitForAReadReplicaThatOnlyAnotherLists(t *testing.T) {
	s := start(t, 3)
	voters, first := s.Voters(), s.addOutpost()
	s.converged(s.Nodes()...)
	s.must(voters[2].Terminate(s.within(patience)))
	second := s.addOutpost()
	s.converged(voters[0], first, second)
	s.must(first.Terminate(s.within(patience)))
	s.put(voters[0], "late", "yes")
	s.converged(voters[0], second)
	s.must(second.Terminate(s.within(patience)))
	s.wipe(voters[:2]...)
	s.acceptEach(voters)
	s.run(first)
	s.run(voters...)
	s.awaitLogNotService(voters[2], `such as \"`+second.Name)
	if strings.Contains(voters[2].Log(), "restore its storage file") {
		t.Fatal("the voter advised a restore while a read replica was unheard")
	}
	s.run(second)
	s.awaitLogNotService(voters[2], `the read replica \"`+second.Name)
}

// Promises: restore-3.
func TestRunningReadReplicaThatNobodyListsCallsTheFounders(t *testing.T) {
	s := start(t, 3)
	voters := s.Voters()
	s.put(voters[2], "saved", "yes")
	s.must(voters[2].Terminate(s.within(patience)))
	reader := s.addOutpost()
	s.must(reader.Terminate(s.within(patience)))
	s.wipe(voters[:2]...)
	s.acceptEach(voters)
	s.awaitClaim([]*node{voters[2], voters[0], voters[1]}, reader)
	s.awaitLogNotService(voters[2], "restore its storage file")
}

// Promises: restore-3.
func TestAcceptedMemberThatNobodyListsCallsTheFounders(t *testing.T) {
	s := start(t, 3)
	voters := s.Voters()
	s.put(voters[2], "early", "yes")
	grown := s.growWithout(voters[2])
	added, lost := grown[0], grown[1]
	s.KillAll()
	s.wipe(voters[:2]...)
	s.acceptEach(append(voters, added), "--give-up", lost.Name)
	s.SetLinks(voters, voters, cluster.Link{Cut: cluster.Reset}) // so that no race decides
	s.runWith(foundersFlag(append(voters, added)...), added)
	s.runWith(foundersFlag(voters...), voters...)
	s.awaitLogNotService(voters[2], "a replica that is not an initial voter has called")
	s.Heal()
	s.awaitLogNotService(voters[2], "one --initial-cluster that lists them all")

	s.runWith(foundersFlag(append(voters, added)...), voters...)
	s.expect("saved", "yes", voters...)
}

// Promises: restore-3.
func TestFoundersAndAReadReplicaOfWhichOneMissedARestore(t *testing.T) {
	for _, missed := range []string{"the voter", "the read replica"} {
		t.Run(missed, func(t *testing.T) {
			s := start(t, 3)
			voters, reader := s.Voters(), s.addOutpost()
			s.converged(s.Nodes()...)
			backup := s.saveBackup(voters[0])
			s.KillAll()
			for _, n := range voters[:2] {
				s.restore(n, backup)
			}
			s.runWith(foundersFlag(voters[:2]...), voters[:2]...)
			s.put(voters[0], "late", "yes")
			if missed == "the read replica" {
				s.wipe(voters[1:]...)
				s.acceptEach(voters)
				s.run(s.Nodes()...)
				s.expect("late", "yes", s.Nodes()...)
				return
			}
			s.run(reader)
			s.awaitMetric(reader, installs, 1) // until then it passes reads on
			s.converged(voters[0], reader)
			s.wipe(voters[:2]...)
			s.acceptEach(voters)
			s.run(voters...)
			s.awaitLogNotService(voters[2], "as when one has missed a restore")
		})
	}
}

// Promises: restore-5.
func TestAcceptSealsNoFileThatMayLackWritesOfItsLog(t *testing.T) {
	for name, harm := range map[string]func(*stage, *node){
		"whole":   nil,
		"missing": func(s *stage, n *node) { s.must(os.RemoveAll(filepath.Join(n.DataDir, "replica", "log"))) },
		"damaged": func(s *stage, n *node) {
			for _, path := range s.segments(n) {
				s.editInPlace(path, func(content []byte) { copy(content, bytes.ReplaceAll(content, []byte("harmed"), []byte("HARMED"))) })
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := start(t, 1)
			voter := s.Node(0)
			for _, n := range []*node{s.addOutpost(), voter} {
				file := s.stopWithWritesOnlyInItsLog(n, voter, "harmed", "following")
				if harm != nil {
					harm(s, n)
				}
				for range 2 { // the first leaves a voter no log
					said := s.operate(n, "accept")
					output, err := exec.Command(clustertest.Binary(t), "snapshot", "restore", file, "--skip-hash-check", "--data-dir", t.TempDir()).CombinedOutput()
					warned, refused := strings.Contains(said, "may lack later writes"), bytes.Contains(output, []byte("--allow-missing-writes"))
					if want := harm != nil; warned != want || refused != want || (err != nil) != want {
						t.Errorf("for %s, accept said:\n%sand the restore (%v):\n%s", n.Name, said, err, output)
					}
					if n == voter { // a start gives it a fresh one
						s.runWith(foundersFlag(s.Nodes()...), n)
						s.awaitPage(n, "/readyz", "has not answered")
						s.must(n.Terminate(s.within(patience)))
					}
				}
			}
		})
	}
}

// lossOf returns an error if a node's first answer lacks an acknowledged write.
func (s *stage) lossOf(n *node, key, value string) error {
	s.t.Helper()
	var got string
	s.eventually("an answer", func() (err error) {
		got, err = s.tryGet(n, key, false)
		return err
	})
	if got != value {
		return fmt.Errorf("%s has %q for %q, after %q was acknowledged", n.Name, got, key, value)
	}
	return nil
}

// The founders' disks and all that they hear are the same as if nobody had been added.
func TestAcceptKeepsAWriteOfASilentMemberThatNobodyKnowsOf(t *testing.T) {
	s := start(t, 3)
	voters := s.Voters()
	s.put(voters[2], "early", "yes")
	s.growWithout(voters[2])
	s.KillAll()
	s.wipe(voters[:2]...)
	s.acceptEach(voters)
	s.runWith(foundersFlag(voters...), voters...)
	knownbug.Fails(t, s.lossOf(voters[2], "saved", "yes"))
}

// Promises: restore-3.
func TestFoundersDoNotTakeADamagedReadReplicaForOneThatIsBehind(t *testing.T) {
	s := start(t, 3)
	voters, reader := s.Voters(), s.addOutpost()
	s.converged(s.Nodes()...)
	reader.Kill()
	s.put(voters[0], "early", "yes")
	s.must(voters[0].Terminate(s.within(patience)))
	s.stopWithWritesOnlyInItsLog(reader, voters[1], "late", "in a frame after the bad one")
	for _, path := range s.segments(reader) {
		s.editInPlace(path, func(content []byte) { copy(content, bytes.ReplaceAll(content, []byte("early"), []byte("EARLY"))) })
	}
	s.wipe(voters[1:]...)
	s.acceptEach(voters)
	s.run(s.Nodes()...)
	s.awaitLogNotService(voters[0], "cannot be read to its end")

	s.acceptEach(voters, "--give-up", reader.Name)
	s.run(voters...)
	s.expect("early", "yes", s.Nodes()...)
}

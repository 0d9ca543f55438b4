//go:build faults || external

package scenarios

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// startWithAnUnlistedReadReplica returns three voters, of which the first stopped before the read replica came.
func startWithAnUnlistedReadReplica(t *testing.T) (s *stage, voters []*node, reader *node) {
	s = start(t, 3)
	voters = []*node{s.Node(2), s.Node(0), s.Node(1)}
	s.put(voters[0], "saved", "yes")
	s.must(voters[0].Terminate(s.within(patience)))
	return s, voters, s.addOutpost()
}

// Promises: restore-3.
func TestUnlistedReadReplicaTellsTheFoundersOfADiskThatItHasSetAside(t *testing.T) {
	s, voters, reader := startWithAnUnlistedReadReplica(t)
	s.must(reader.Terminate(s.within(patience)))
	s.must(os.RemoveAll(filepath.Join(reader.DataDir, "replica", "log")))
	s.wipe(voters[1:]...)
	s.acceptEach(voters)
	s.awaitClaim(voters, reader)
	s.awaitLogNotService(voters[0], "restore its storage file")
}

// An operator who does not know of a read replica does not restart it either.
//
// Promises: restore-3.
func TestUnlistedReadReplicaThatWasNeverStoppedCallsTheFounders(t *testing.T) {
	s, voters, reader := startWithAnUnlistedReadReplica(t)
	s.wipe(voters[1:]...)
	s.acceptEach(voters)
	s.SetLinks(voters, voters, cluster.Link{Cut: cluster.Reset}) // so that no race decides
	s.run(voters...)
	s.awaitLogNotService(voters[0], "a replica that is not an initial voter has called")
	s.Heal()
	s.awaitLogNotService(voters[0], `the read replica \"`+reader.Name)
}

// Promises: restore-3.
func TestFoundersHearAReadReplicaOfAClusterThatWentOnAfterTheirRestore(t *testing.T) {
	s := start(t, 3)
	voters, reader := s.Voters(), s.addOutpost()
	s.converged(s.Nodes()...)
	backup, trial := s.saveBackup(voters[0]), voters[2]
	s.KillAll()
	s.restore(trial, backup)
	s.runWith(foundersFlag(trial), trial)
	s.put(trial, "trial", "yes")
	s.must(trial.Terminate(s.within(patience)))

	s.run(voters[0], voters[1], reader)
	s.put(voters[0], "late", "yes")
	s.converged(voters[0], reader)
	s.wipe(voters[:2]...)
	s.acceptEach(voters)
	s.runWith(foundersFlag(voters...), voters...)
	s.awaitLogNotService(trial, "was restored or accepted from")

	s.acceptEach(voters, "--give-up", reader.Name)
	s.runWith(foundersFlag(voters...), voters...)
	s.expect("trial", "yes", voters...)
}

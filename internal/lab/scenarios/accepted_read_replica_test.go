//go:build faults || external

package scenarios

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/knownbug"
)

// loseMajorityBesideAReadReplica leaves the write of "late" on the read replica's disk alone, and accepts every disk.
func (s *stage) loseMajorityBesideAReadReplica() (voters []*node, reader *node) {
	s.t.Helper()
	voters = s.Nodes()[:3]
	reader = s.addOutpost()
	s.converged(s.Nodes()...)
	s.must(voters[0].Terminate(s.within(patience)))
	s.put(voters[1], "late", "yes")
	s.converged(voters[1], reader)
	s.must(reader.Terminate(s.within(patience)))
	s.wipe(voters[1:]...)
	for _, n := range s.Nodes() {
		s.operate(n, "accept")
	}
	return voters, reader
}

// awaitClaim starts the voters beside the read replica. They cannot reach each other until it has called, so no race decides.
func (s *stage) awaitClaim(voters []*node, reader *node) {
	s.t.Helper()
	s.SetLinks(voters, voters, cluster.Link{Cut: cluster.Reset})
	s.run(reader)
	s.run(voters...)
	s.awaitLogNotService(voters[0], "a replica that is not an initial voter has called")
	s.Heal()
}

// Promises: restore-3.
func TestFoundersDoNotGoOnWithoutTheWritesOfAnAcceptedReadReplica(t *testing.T) {
	s := start(t, 3)
	voters, reader := s.loseMajorityBesideAReadReplica()
	s.awaitClaim(voters, reader)
	for _, n := range voters {
		s.awaitLogNotService(n, "was accepted too")
	}

	t.Log("the operator gives those writes up")
	s.must(reader.Terminate(s.within(patience)))
	for _, n := range voters {
		n.Kill()
		s.operate(n, "accept", "--give-up", reader.Name)
	}
	s.run(voters...)
	s.expect("saved", "yes", voters...)
}

func TestAcceptedReadReplicaThatIsNotAheadHoldsUpNoFounding(t *testing.T) {
	s := start(t, 3)
	voters, reader := s.Voters(), s.addOutpost()
	s.must(reader.Terminate(s.within(patience)))
	s.put(voters[0], "late", "yes")
	s.wipe(voters[1:]...)
	voters[0].Kill()
	for _, n := range s.Nodes() {
		s.operate(n, "accept")
	}
	s.awaitClaim(voters, reader)
	s.put(voters[0], "founded", "yes")
	s.expect("founded", "yes", reader)
	s.expect("late", "yes", s.Nodes()...)
}

// Promises: restore-3.
func TestAcceptKeepsAWriteThatOnlyASilentReadReplicaStillHas(t *testing.T) {
	s := start(t, 3)
	voters, reader := s.loseMajorityBesideAReadReplica()
	s.run(voters...)
	s.awaitLogNotService(voters[0], "has not heard from 1 of the read replicas")
	s.expectOperation(voters[0], true, "has not heard from 1 of the read replicas", "status")
	s.awaitPage(voters[0], "/readyz", "has not heard from 1 of the read replicas")
	if table, _ := s.callAt(voters[0], "status"); strings.Contains(table, " unreachable ") {
		t.Errorf("the status lists members of the old cluster:\n%s", table)
	}
	s.serveNothing(voters...)
	s.run(reader)
	s.awaitLogNotService(voters[0], "restore its storage file")
}

// acceptAVoterThatMissedAReadReplica runs a voter alone that was down before the read replica first started.
func (s *stage) acceptAVoterThatMissedAReadReplica(named bool) (voter, reader *node) {
	s.t.Helper()
	voter, others := s.Node(0), s.Nodes()[1:]
	s.put(voter, "saved", "yes")
	s.must(voter.Terminate(s.within(patience)))
	reader, err := s.AddReadReplica()
	s.must(err)
	s.put(others[0], "late", "yes")
	s.converged(others[0], reader)
	s.must(reader.Terminate(s.within(patience)))
	s.KillAll()
	args := []string{"accept", "--give-up", others[0].Name + "," + others[1].Name}
	if named {
		args = append(args, "--wait-for", reader.PeerURL)
	}
	s.operate(voter, args...)
	s.runWith(foundersFlag(voter), voter)
	return voter, reader
}

func TestAcceptWaitsForAReadReplicaThatOnlyTheOperatorKnowsOf(t *testing.T) {
	s := start(t, 3)
	voter, reader := s.acceptAVoterThatMissedAReadReplica(true)
	s.awaitLogNotService(voter, "has not heard from")
	s.run(reader) // which was not accepted, and so only answers
	s.awaitLogNotService(voter, "restore its storage file")
}

// The founder's disk and all that it hears are the same as if there were no read replica.
func TestAcceptKeepsAWriteOfAReadReplicaThatNobodyKnowsOf(t *testing.T) {
	s := start(t, 3)
	voter, _ := s.acceptAVoterThatMissedAReadReplica(false)
	var got string
	s.eventually("an answer", func() (err error) {
		got, err = s.tryGet(voter, "late", false)
		return err
	})
	var fault error
	if got != "yes" {
		fault = fmt.Errorf("the new cluster has %q for an acknowledged write that a read replica still has", got)
	}
	knownbug.Fails(t, fault)
}

func TestFileOfAReadReplicaThatIsAheadRestoresItsWrites(t *testing.T) {
	s := start(t, 3)
	voters, reader := s.loseMajorityBesideAReadReplica()
	s.awaitClaim(voters, reader)
	s.must(reader.Terminate(s.within(patience)))
	files, err := filepath.Glob(filepath.Join(reader.DataDir, "replica", "state", "state-*.db"))
	s.must(err)
	s.wipe(voters...)
	for _, n := range voters {
		s.restore(n, files[0], "--skip-hash-check")
	}
	s.run(s.Nodes()...)
	s.expect("late", "yes", s.Nodes()...)
}

// Accepted disks with data still list their members, so to a search they look like voters in an election.
func TestAcceptedReadReplicaCallsFoundersWhoAllHaveData(t *testing.T) {
	s := start(t, 3)
	voters, reader := s.Voters(), s.addOutpost()
	s.converged(s.Nodes()...)
	s.must(reader.Terminate(s.within(patience)))
	s.KillAll()
	for _, n := range s.Nodes() {
		s.operate(n, "accept")
	}
	s.SetLinks(voters, voters, cluster.Link{Cut: cluster.Reset})
	s.run(voters...)
	for _, n := range voters {
		s.awaitLogNotService(n, "not in a cluster yet")
	}
	s.run(reader)
	s.awaitLogNotService(voters[0], "a replica that is not an initial voter has called")
	s.Heal()
	s.put(voters[0], "founded", "yes")
	s.expect("founded", "yes", reader)
}

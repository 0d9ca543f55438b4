//go:build faults

package scenarios

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// Promises: fork-5, fork-6.
func TestAStoppedStoreEndsNoLeaseAndSaysWhatAChoiceGivesUp(t *testing.T) {
	s := start(t, 1)
	r := s.rollBackUnder(s.startReader(), 0, 0)
	bystander := s.startReader()
	s.expect("saved", "after the rollback", bystander)
	s.SetLinks([]*node{bystander}, []*node{r.reader}, cluster.Link{Cut: cluster.Reset})
	s.SetLinks([]*node{r.reader}, []*node{bystander}, cluster.Link{Cut: cluster.Reset})
	leases := pb.NewLeaseClient(r.voter.Conn())
	lease, err := leases.LeaseGrant(s.within(patience), &pb.LeaseGrantRequest{TTL: 4})
	s.must(err)
	_, err = s.tryPut(r.voter, &pb.PutRequest{Key: []byte("leased"), Value: []byte("held"), Lease: lease.ID})
	s.must(err)

	s.run(r.reader)
	s.allStop(r.voter, r.reader, bystander)
	s.expectOperation(r.voter, true, "swapline resume --data-dir", "status")
	revision := s.metric(r.voter, currentRevision)
	for _, n := range []*node{r.reader, bystander} { // alone, the bystander has only its own disk's word
		n.Kill()
	}
	s.Partition(cluster.Reset, bystander)
	s.run(bystander)
	s.allStop(bystander)
	output, err := s.tryResume(r.voter, "--dry-run")
	if err != nil || !strings.Contains(output, r.reader.PeerURL) || strings.Contains(output, r.voter.PeerURL) {
		t.Errorf("a dry run gave %v, and should name only the reader: %s", err, output)
	}
	s.allStop(r.voter)
	s.serveNothing(r.voter) // by now the lease has had no renewal for its TTL
	if now := s.metric(r.voter, currentRevision); now != revision {
		t.Errorf("the revision went from %v to %v while the store was stopped", revision, now)
	}

	s.Heal()
	s.resume(r.voter)
	s.expect("leased", "held", r.voter)
	s.run(r.reader)
	s.expect("saved", "after the rollback", r.reader, bystander)
	s.kept(r.reader, "*")
}

// Promises: fork-7.
func TestChoicesOnBothSidesGiveUpNeither(t *testing.T) {
	s, first, added := regrownStore(t)
	strays, sound := append(added, first), []*node{s.Node(1), s.Node(2)}
	s.Heal()
	for _, n := range s.Nodes() {
		s.awaitPage(n, "/readyz", lossShown)
	}
	s.Partition(cluster.Reset, strays...)
	s.resume(added[0])
	s.resume(sound[0])
	s.expect("saved", "alone", strays...)
	s.expect("saved", "together", sound...)
	s.Heal()
	s.allStop(s.Nodes()...)
	s.resume(sound[1])
	s.awaitGivingWay(first)
}

// revertTwoOfThree returns two reverted voters with a write of their own. The third has a lost one, and is stopped.
func revertTwoOfThree(t *testing.T) (s *stage, reverted []*node, witness *node) {
	s = start(t, 3)
	voters := slices.Clone(s.Nodes())
	reverted, witness = voters[:2], voters[2]
	disks := s.stopAndSave(voters...)[:2]
	s.run(voters...)
	s.put(witness, "saved", "lost")
	s.put(witness, "later", "so that its disk knows of the commit")
	s.converged(voters...)
	s.must(witness.Terminate(s.within(patience)))
	s.KillAll()
	for _, disk := range disks {
		s.must(disk.RollBack())
	}
	s.run(reverted...)
	s.resume(reverted[0])
	s.put(reverted[0], "saved", "after the rollback")
	return s, reverted, witness
}

// The only disk with the lost write is set aside before it has met anybody, since it is a copy.
//
// Promises: fork-8.
func TestADiskThatWasSetAsideShowsAConflict(t *testing.T) {
	s, reverted, witness := revertTwoOfThree(t)
	s.must(os.Rename(witness.DataDir, witness.DataDir+".original"))
	s.must(os.CopyFS(witness.DataDir, os.DirFS(witness.DataDir+".original")))
	s.run(witness)
	s.allStop(reverted...)
	s.resume(reverted[1])
	s.expect("saved", "after the rollback", s.Nodes()...)
	s.kept(witness, "*doubted")
}

// The chosen side's majority has a voter that needs a file first.
//
// Promises: fork-6.
func TestAVoterCatchesUpByAFileWhileTheStoreIsStopped(t *testing.T) {
	s := start(t, 3, shortLog...)
	voters := slices.Clone(s.Nodes())
	reader := s.startReader()
	disks := s.stopAndSave(voters...)
	s.run(voters...)
	s.awaitMetric(reader, currentRevision, float64(s.put(voters[0], "saved", "lost")))
	s.must(reader.Terminate(s.within(patience)))
	s.KillAll()
	for _, disk := range disks {
		s.must(disk.RollBack())
	}
	s.run(voters...)
	s.lead(voters[0])
	s.put(voters[0], "saved", "after the rollback")
	s.lag(voters[2])
	s.SetLinks([]*node{reader}, voters[:2], cluster.Link{})
	s.SetLinks(voters[:2], []*node{reader}, cluster.Link{})
	s.run(reader)
	s.awaitPage(voters[0], "/readyz", lossShown)
	voters[1].Kill()
	s.Heal()
	s.resume(voters[0])
	s.expect("saved", "after the rollback", voters[0], voters[2], reader)
}

// stoppedByALoneMember returns two reverted voters with a write of their own, and the third, which has a lost one.
func stoppedByALoneMember(t *testing.T) (s *stage, reverted []*node, lone *node) {
	s, reverted, lone = revertTwoOfThree(t)
	s.run(lone)
	for _, n := range s.Nodes() {
		s.awaitPage(n, "/readyz", lossShown)
	}
	return s, reverted, lone
}

// The other history's voter counts as absent, so the chosen side must also go on without proof.
//
// Promises: fork-5, fork-6.
func TestOneCommandEndsAStopThatHasOutlastedAReboot(t *testing.T) {
	s, reverted, lone := stoppedByALoneMember(t)
	s.reboot()
	s.run(reverted...)
	s.allStop(reverted...)
	s.run(lone)
	s.resume(reverted[0])
	s.expect("saved", "after the rollback", s.Nodes()...)
	s.kept(lone, "*doubted")
}

// Promises: fork-6.
func TestALoneMembersHistoryIsKeptByAcceptingItsDisk(t *testing.T) {
	s, reverted, _ := stoppedByALoneMember(t)
	s.KillAll()
	s.wipe(reverted...)
	s.acceptEach(s.Nodes())
	s.run(s.Nodes()...)
	s.expect("saved", "lost", s.Nodes()...)
}

// Promises: fork-6.
func TestAReadReplicasHistoryIsKeptByRestoringItsFile(t *testing.T) {
	s := start(t, 1)
	r := s.rollBackUnder(s.startReader(), 0, 0)
	s.run(r.reader)
	s.awaitPage(r.reader, "/readyz", lossShown)
	s.wipe(r.voter)
	s.acceptEach([]*node{r.reader})
	files, err := filepath.Glob(filepath.Join(r.reader.DataDir, "replica", "state", "state-*.db"))
	s.must(err)
	s.restore(r.voter, files[0], "--skip-hash-check")
	s.run(s.Nodes()...)
	s.expect("saved", "before the rollback", s.Nodes()...)
}

// Promises: fork-8.
func TestAPartialReplicaShowsAConflictAndAnotherHearsOfIt(t *testing.T) {
	s := start(t, 1)
	r := s.rollBackUnder(s.startPartial("saved"), 0, 0)
	bystander := s.startPartial("saved")
	s.run(r.reader)
	s.allStop(s.Nodes()...)
	s.resume(r.voter)
	s.expect("saved", "after the rollback", bystander, r.reader)
	s.kept(r.reader, "*")
	if logged(bystander, givenUp) == nil {
		t.Error("a replica of the chosen history set its disk aside")
	}
}

// Promises: fork-6.
func TestAnElectionOnAStoppedSideCallsForNoSecondChoice(t *testing.T) {
	s, first, added := regrownStore(t)
	strays := append(added, first)
	s.leadSide(first, strays)
	s.put(first, "shown", "in this epoch")
	s.Heal()
	for _, n := range s.Nodes() {
		s.awaitPage(n, "/readyz", lossShown)
	}
	s.Partition(cluster.Reset, strays...)
	s.resume(s.Node(1))
	applied := s.metric(added[0], appliedEntries)
	first.Kill()
	s.awaitMetric(added[0], appliedEntries, applied+1)
	s.serveNothing(added...) // and meanwhile their new leader commits whatever it will
	s.Heal()
	for _, n := range added {
		s.awaitLog(n, givenUp)
	}
	s.allServe(s.Node(1), s.Node(2))
}

// Promises: fork-5.
func TestAnEmptyVoterSaysWhyAStoppedStoreDoesNotAdmitIt(t *testing.T) {
	s, reverted, lone := stoppedByALoneMember(t)
	s.wipe(lone)
	s.run(lone)
	s.awaitPage(lone, "/readyz", lossShown)
	s.resume(reverted[0])
	s.expect("saved", "after the rollback", s.Nodes()...)
}

//go:build faults

package scenarios

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/swapline/swapline/internal/node/datadir"
)

// restoreAll has the voters found a new cluster from a backup.
func (s *stage) restoreAll(backup string, voters ...*node) {
	s.t.Helper()
	s.wipe(voters...)
	for _, n := range voters {
		s.restore(n, backup)
	}
	s.run(voters...)
}

// followAndStop waits until a read replica has a new write of the voter's cluster, and then stops it.
func (s *stage) followAndStop(voter, reader *node, value string) {
	s.t.Helper()
	s.put(voter, "saved", value)
	s.expect("saved", value, reader)
	s.converged(voter, reader)
	s.awaitIdentity(reader, func(id datadir.Identity) bool { return !id.Met.At.IsZero() })
	s.must(reader.Terminate(s.within(patience)))
}

// expectStopBy starts a replica of another cluster, which must stop the voters and keep its own disk.
func (s *stage) expectStopBy(rival *node, voters ...*node) {
	s.t.Helper()
	s.run(rival)
	for _, n := range voters {
		s.eventually(n.Name+" stops", func() error {
			if strings.Contains(rival.LatestLog(), "quarantining it") {
				s.t.Fatal("the replica gave up its writes, and the voters serve without them")
			}
			if id, err := datadir.LiveIn(n.DataDir).Identity(); err != nil || len(id.Marks) == 0 {
				return errors.Join(err, errors.New("it has no mark"))
			}
			return nil
		})
	}
	s.serveNothing(voters...)
}

// revertPastARestore restores a sole voter, has a read replica follow it, and takes the voter back to before that.
// It returns the read replica, which has stopped the voter, and where the restored data directory went.
func (s *stage) revertPastARestore(voter *node) (reader *node, restored string) {
	reader = s.addOutpost()
	earlier := s.picture(voter)
	s.restoreAll(s.saveBackup(voter), voter)
	s.followAndStop(voter, reader, "after the restore")
	voter.Kill()
	restored = voter.DataDir + ".restored"
	s.must(os.Rename(voter.DataDir, restored))
	s.must(earlier.RollBack())
	s.run(voter)
	s.expect("saved", "yes", voter)
	s.expectStopBy(reader, voter)
	return reader, restored
}

// Promises: fork-8.
func TestVotersThatAreRevertedToBeforeARestoreRefuseClients(t *testing.T) {
	s := start(t, 1)
	voter := s.Node(0)
	reader, _ := s.revertPastARestore(voter)

	t.Log("only an operator ends the stop")
	reader.Kill()
	s.must(voter.Restart())
	s.serveNothing(voter)
	s.resume(voter)
	s.run(reader)
	s.expect("saved", "yes", voter, reader)
}

// Promises: fork-8, member-8.
func TestVotersThatAreRevertedToAnEarlierRestoreRefuseClients(t *testing.T) {
	s := start(t, 1)
	voter := s.Node(0)
	s.put(voter, "saved", "first")
	s.restoreAll(s.saveBackup(voter), voter)
	s.revertPastARestore(voter)
}

// The restored cluster lists the first, but not what the first has written since an operator chose it again.
//
// Promises: fork-8, member-8.
func TestAClusterThatWasChosenAgainDoesNotGiveWayToItsFormerSuccessor(t *testing.T) {
	s := start(t, 1)
	voter := s.Node(0)
	reader, restored := s.revertPastARestore(voter)
	s.resume(voter)
	s.followAndStop(voter, reader, "after the choice")
	voter.Kill()
	s.must(os.RemoveAll(voter.DataDir))
	s.must(os.Rename(restored, voter.DataDir))
	s.run(voter)
	s.expect("saved", "after the restore", voter)
	s.expectStopBy(reader, voter)
}

// Promises: member-8.
func TestASecondRestoreOfOneBackupReplacesTheReadReplicasThatItHears(t *testing.T) {
	s := start(t, 3)
	voters := s.Voters()
	s.put(voters[0], "saved", "yes")
	backup := s.saveBackup(voters[0]) // which lists no read replica, so they have to call
	s.restoreAll(backup, voters...)
	heard := s.addOutpost()
	away := s.addOutpost()
	s.followAndStop(voters[0], away, "between the restores")

	s.restoreAll(backup, voters...)
	s.expect("saved", "yes", heard)
	s.run(away)
	s.expect("saved", "yes", s.Nodes()...)
}

// Nothing tells this from voters that were reverted to an earlier restore.
//
// Promises: fork-8.
func TestASecondRestoreThatHeardNoReadReplicaStopsUntilAnOperatorChooses(t *testing.T) {
	s := start(t, 3)
	voters, reader := s.Voters(), s.addOutpost()
	backup := s.saveBackup(voters[0])
	s.restoreAll(backup, voters...)
	s.followAndStop(voters[0], reader, "between the restores")
	s.restoreAll(backup, voters...)
	s.expect("saved", "yes", voters...)

	s.expectStopBy(reader, voters...)
	s.resume(voters[1])
	s.expect("saved", "yes", s.Nodes()...)
}

// Promises: fork-8.
func TestAVoterOfARestoredClusterStopsAMajorityThatWasRevertedToBeforeIt(t *testing.T) {
	s := start(t, 3)
	voters := s.Voters()
	s.put(voters[0], "saved", "yes")
	backup := s.saveBackup(voters[0])
	reverted, sound := voters[:2], voters[2]
	disks := s.stopAndSave(reverted...)
	s.restoreAll(backup, voters...)
	s.put(sound, "saved", "after the restore")
	s.converged(voters...)
	for _, n := range voters {
		n.Kill()
	}
	for _, disk := range disks {
		s.must(disk.RollBack())
	}
	s.run(reverted...)
	s.expectStopBy(sound, reverted...)
}

// Promises: fork-8.
func TestAVoterThatIsRevertedToAnEarlierClusterOfItsOwnIsStopped(t *testing.T) {
	s := start(t, 3)
	voters, alone := s.Voters(), s.Node(0)
	s.put(alone, "saved", "yes")
	backup := s.saveBackup(alone)
	s.wipe(voters...)
	s.restore(alone, backup)
	s.runWith(foundersFlag(alone), alone)
	s.expect("saved", "yes", alone)
	backup = s.saveBackup(alone)
	earlier := s.stopAndSave(alone)[0]
	s.restoreAll(backup, voters...)
	s.put(voters[1], "saved", "after the restore")
	s.converged(voters...)

	alone.Kill()
	s.must(earlier.RollBack())
	s.runWith(foundersFlag(alone), alone)
	s.awaitIdentity(alone, func(id datadir.Identity) bool { return len(id.Marks) > 0 })
	s.serveNothing(alone)
	s.expect("saved", "after the restore", voters[1:]...)
}

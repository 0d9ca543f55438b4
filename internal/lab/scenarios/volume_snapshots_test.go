//go:build faults

package scenarios

import (
	"os"
	"testing"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/knownbug"
	"github.com/swapline/swapline/internal/lab/torture"
)

// Another machine has another runtime directory, so the first one's counter stays level with the picture.
//
// Promises: reboot-2.
func TestVolumeThatIsRevertedAfterARunOnAnotherMachineLosesNoWrite(t *testing.T) {
	s := start(t, 3)
	witness, followers := s.roles()
	reverted, behind := followers[0], followers[1]
	s.put(witness, "saved", "before the picture")
	s.converged(s.Nodes()...)
	s.must(reverted.Terminate(s.within(patience)))
	disk, counter := s.stopAndSave(reverted)[0], cluster.RuntimeDir(reverted.DataDir)
	s.must(os.CopyFS(counter+".home", os.DirFS(counter)))
	reverted.LoseCounter()
	s.run(reverted)
	s.awaitLatestLog(reverted, "this disk is proven")
	s.must(behind.Terminate(s.within(patience)))
	s.put(witness, "saved", "on two disks")
	s.KillAll()

	s.must(disk.RollBack())
	s.must(os.Rename(counter+".home", counter))
	s.run(reverted, behind)
	refusal := cluster.Poll(s.within(3*longEnough), func() error { // they wait if its peer has stored what it heard of that run
		_, err := s.tryGet(behind, "saved", false)
		return err
	})
	var fault error
	if refusal == nil {
		fault = s.lossOf(behind, "saved", "on two disks")
	}
	knownbug.FailsAtTimes(t, fault)
}

// Promises: restore-13.
func TestFreshVolumeSnapshotOfAnArchiveNeedsAPoint(t *testing.T) {
	a := startArchiving(t, 1, nil)
	a.archived(a.put(a.Node(0), "saved", "before the picture"))
	a.must(a.reader.Terminate(a.within(patience)))
	volume, err := torture.SaveDisk(a.dir)
	a.must(err)
	a.run(a.reader)
	a.archived(a.put(a.Node(0), "saved", "after the picture"))
	a.KillAll()
	a.must(volume.RollBackVolume())

	a.refused("may be a snapshot")
}

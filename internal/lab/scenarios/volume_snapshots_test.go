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
	t.Parallel()
	t.Run("whose peer stops at once", func(t *testing.T) {
		s := start(t, 3)
		s.requireExposure(s.revertAfterARunElsewhere(func(_, reverted, _ *node) { s.run(reverted) }))
	})
	t.Run("out of its peer's reach", func(t *testing.T) {
		s := start(t, 3)
		s.requireExposure(s.revertAfterARunElsewhere(func(witness, reverted, behind *node) {
			s.runApart(reverted, behind)
			s.expect("saved", "before the picture", reverted)
			s.lead(behind) // a leader that is elected after its start needs no other's word
			s.lead(witness)
		}))
	})
}

// The two that return have the disks and counters of a run in which the volume never moved.
func TestVolumeThatIsRevertedAfterAResumeOnAnotherMachineLosesNoWrite(t *testing.T) {
	s := start(t, 3)
	_, _, behind := s.revertAfterARunElsewhere(func(witness, reverted, behind *node) {
		behind.Kill()
		s.run(reverted)
		s.resume(witness)
	})
	knownbug.Fails(t, s.lossOf(behind, "saved", "on two disks"))
}

func (s *stage) revertAfterARunElsewhere(run func(witness, reverted, behind *node)) (witness, reverted, behind *node) {
	witness, followers := s.roles()
	reverted, behind = followers[0], followers[1]
	s.put(witness, "saved", "before the picture")
	s.converged(s.Nodes()...)
	s.must(reverted.Terminate(s.within(patience)))
	disk, counter := s.stopAndSave(reverted)[0], cluster.RuntimeDir(reverted.DataDir)
	s.must(os.CopyFS(counter+".home", os.DirFS(counter)))
	reverted.LoseCounter()
	run(witness, reverted, behind)
	s.awaitLatestLog(reverted, "this disk is proven")
	behind.Kill()
	s.put(witness, "saved", "on two disks")
	s.KillAll()

	s.must(disk.RollBack())
	s.must(os.Rename(counter+".home", counter))
	s.Heal()
	s.run(reverted, behind)
	return witness, reverted, behind
}

func (s *stage) requireExposure(witness, reverted, behind *node) {
	s.serveNothing(behind)
	s.awaitLatestLog(reverted, "it was rolled back")
	s.run(witness)
	s.expect("saved", "on two disks", s.Nodes()...)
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

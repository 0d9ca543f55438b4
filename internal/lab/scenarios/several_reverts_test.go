//go:build faults || external

package scenarios

import (
	"os"
	"slices"
	"strings"
	"testing"
)

// resumeIfAsked waits until a node answers, and runs `swapline resume` if it names that command. The voters
// ask for it if one has seen a later state of another's disk, which is then set aside and counts as absent.
func (s *stage) resumeIfAsked(n *node) {
	s.t.Helper()
	s.eventually(n.Name+" answers, or names the command that it waits for", func() error {
		page, _ := n.Get(s.t.Context(), "/readyz") // it comes with an error while the node waits
		if strings.Contains(string(page), "waits for the voters") {
			_, _ = s.tryResume(n, "--timeout=1s") // the read shows whether it has worked
		}
		_, err := s.tryGet(n, "saved", false)
		return err
	})
}

// revertTwoOfFive saves a write on three voters, of which two then come back from earlier snapshots.
// It returns the one that still has the write, and the other four. All are down.
func (s *stage) revertTwoOfFive(holder *node) (others []*node) {
	others = slices.DeleteFunc(slices.Clone(s.Nodes()), func(n *node) bool { return n == holder })
	s.put(holder, "saved", "before")
	s.converged(s.Nodes()...)
	disks := s.stopAndSave(others...)[:2]
	s.run(others[:2]...)
	s.put(holder, "saved", "on three disks")
	s.reboot()
	for _, disk := range disks {
		s.must(disk.RollBack())
	}
	return others
}

// Promises: reboot-2.
func TestTwoRevertedVotersOfFiveLoseNoWrite(t *testing.T) {
	s := start(t, 5)
	holder := s.Node(0)
	others := s.revertTwoOfFive(holder)
	s.run(others...)
	s.serveNothing(others...)
	s.run(holder)
	s.resumeIfAsked(holder)
	s.expect("saved", "on three disks", s.Nodes()...)
}

// Promises: reboot-2.
func TestRevertedVoterBesideAnUnmountedVolumeLosesNoWrite(t *testing.T) {
	s := start(t, 3)
	holder, reverted, behind := s.Node(0), s.Node(1), s.Node(2)
	s.put(holder, "saved", "before")
	s.converged(s.Nodes()...)
	disk := s.stopAndSave(reverted, behind)[0]
	s.run(reverted)
	s.put(holder, "saved", "on two disks")
	s.reboot()
	s.must(disk.RollBack())
	volume := holder.DataDir + ".unmounted"
	s.must(os.Rename(holder.DataDir, volume))
	s.run(s.Nodes()...)
	s.serveNothing(behind, reverted)

	s.must(holder.Wipe())
	s.must(os.Rename(volume, holder.DataDir))
	s.run(holder)
	s.resumeIfAsked(holder)
	s.expect("saved", "on two disks", s.Nodes()...)
}

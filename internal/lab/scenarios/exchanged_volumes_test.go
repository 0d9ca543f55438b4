//go:build faults || external

package scenarios

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/swapline/swapline/internal/lab/knownbug"
	"github.com/swapline/swapline/internal/lab/torture"
)

// rotateVolumes restarts each voter on the data directory of the next, with its own settings.
func (s *stage) rotateVolumes(nodes ...*node) {
	s.t.Helper()
	for _, n := range nodes {
		s.must(n.Terminate(s.within(patience)))
	}
	spare := filepath.Join(filepath.Dir(nodes[0].DataDir), "in-transit")
	vacant := spare
	for _, n := range nodes {
		s.must(os.Rename(n.DataDir, vacant))
		vacant = n.DataDir
	}
	s.must(os.Rename(spare, vacant))
	s.run(nodes...)
}

// Promises: member-1.
func TestVotersResumeWithAllTheirVolumesRotated(t *testing.T) {
	s := start(t, 3)
	s.put(s.Node(0), "saved", "yes")
	s.converged(s.Nodes()...)
	s.rotateVolumes(s.Nodes()...)
	s.expect("saved", "yes", s.Nodes()...)
	s.allServe(s.Nodes()...)
}

// Each finds itself at the other's address, and no third voter tells it more.
//
// Promises: member-1.
func TestTwoVotersResumeOnEachOthersVolumes(t *testing.T) {
	for _, voters := range []int{2, 3} {
		t.Run(fmt.Sprint("of ", voters), func(t *testing.T) {
			s := start(t, voters)
			pair := []*node{s.Node(0), s.Node(1)}
			s.put(pair[0], "saved", "yes")
			s.converged(s.Nodes()...)
			for _, n := range s.Nodes()[2:] {
				s.must(n.Terminate(s.within(patience)))
			}
			s.rotateVolumes(pair...)
			if voters > len(pair) { // each volume has left its counter behind
				s.resume(pair[0])
			}
			s.expect("saved", "yes", pair...)
			s.put(pair[1], "later", "yes")
		})
	}
}

// The member that is listed at the empty machine's address runs on the other machine.
func TestMachineHealsAfterItHasExchangedVolumesWithAnother(t *testing.T) {
	s := start(t, 3)
	emptied, other := s.Node(0), s.Node(1)
	s.put(emptied, "saved", "yes")
	s.converged(s.Nodes()...)
	s.rotateVolumes(emptied, other)
	s.allServe(s.Nodes()...)
	s.whole(s.Nodes()...) // until the moved disks are proven, the other two would wait for this one
	s.wipe(emptied)
	s.run(emptied)
	var fault error
	s.eventually("it heals or is refused", func() error {
		if strings.Contains(emptied.Log(), "is still running") {
			fault = fmt.Errorf("%s is refused the place of the disk that it has lost", emptied.Name)
			return nil
		}
		_, err := torture.VotingID(s.within(requestTimeout), emptied.Conn())
		return err
	})
	knownbug.Fails(t, fault)

	s.rotateVolumes(emptied, other)
	s.resumeIfAsked(s.Node(2)) // one volume is empty, and the other has left its counter behind
	s.whole(s.Nodes()...)
	s.expect("saved", "yes", s.Nodes()...)
}

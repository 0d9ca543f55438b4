//go:build faults

package scenarios

import (
	"testing"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// The clock of the founder that decides is two hours ahead at the first restore, and right at the second.
func TestOneFoundersWrongClockRepeatsNoRevision(t *testing.T) {
	s := startTroubled(t, cluster.Options{Size: 3})
	decider := s.Node(0)
	s.put(decider, "saved", "yes")
	backup := s.saveBackup(decider)
	restoreAndWrite := func() (revision int64) {
		s.KillAll()
		for _, n := range s.Nodes() {
			s.restore(n, backup)
		}
		s.run(s.Nodes()...)
		return s.put(decider, "fence", "taken")
	}
	end := s.trouble(decider, "clock")
	seen := restoreAndWrite()
	end()
	if next := restoreAndWrite(); next <= seen {
		t.Errorf("a write got revision %d, after %d was seen", next, seen)
	}
}

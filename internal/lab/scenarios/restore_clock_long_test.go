//go:build faults

package scenarios

import (
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// Promises: restore-8.
func TestMostFoundersClocksAheadStartNoClusterInTheFuture(t *testing.T) {
	s := startTroubled(t, cluster.Options{Size: 3})
	decider := s.Node(0)
	s.put(decider, "saved", "yes")
	backup := s.saveBackup(decider)
	s.KillAll()
	for _, n := range s.Nodes() {
		s.restore(n, backup)
	}
	end := s.trouble(decider, "clock")
	s.trouble(s.Node(1), "clock")
	s.run(s.Nodes()...)
	s.awaitLog(decider, "behind other founders'")
	end()
	if revision, now := s.put(decider, "fence", "taken"), time.Now().UnixMicro(); revision > now {
		t.Errorf("a write got revision %d at %d", revision, now)
	}
}

// The clock of the founder that decides is two hours ahead at the first restore, and right at the second.
//
// Promises: restore-8.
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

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
	endOther := s.trouble(s.Node(1), "clock")
	s.run(s.Nodes()...)
	s.awaitLog(decider, "behind other voters'")
	end()
	s.awaitLogNotService(decider, "ahead of other voters'")
	endOther()
	if revision, now := s.put(decider, "fence", "taken"), time.Now().UnixMicro(); revision > now {
		t.Errorf("a write got revision %d at %d", revision, now)
	}
}

// The clock of the founder that decides is two hours ahead at the first restore, and right at the second.
// To the founders, the other two clocks could as well be behind.
//
// Promises: restore-8.
func TestOneFoundersWrongClockRepeatsNoRevision(t *testing.T) {
	s := startTroubled(t, cluster.Options{Size: 3})
	decider := s.Node(0)
	s.put(decider, "saved", "yes")
	backup := s.saveBackup(decider)
	restore := func() {
		s.KillAll()
		for _, n := range s.Nodes() {
			s.restore(n, backup)
		}
		s.run(s.Nodes()...)
	}
	end := s.trouble(decider, "clock")
	restore()
	s.awaitLogNotService(decider, "ahead of other voters'")
	end()
	seen := s.put(decider, "fence", "taken")
	restore()
	if next := s.put(decider, "fence", "taken"); next <= seen {
		t.Errorf("a write got revision %d, after %d was seen", next, seen)
	}
}

// A clock that is under a minute ahead holds up no founding. It is the decider's at the first restore, and another's at the second.
//
// Promises: restore-8.
func TestClusterThatIsFoundedUnderOneFastClockRepeatsNoRevision(t *testing.T) {
	s := startTroubled(t, cluster.Options{Size: 3})
	decider := s.Node(0)
	seen := s.put(decider, "saved", "yes")
	backup := s.saveBackup(decider)
	restoreAndWrite := func() {
		s.KillAll()
		for _, n := range s.Nodes() {
			s.restore(n, backup)
		}
		s.run(s.Nodes()...)
		next, now := s.put(decider, "fence", "taken"), time.Now().UnixMicro()
		if next <= seen || next > now {
			t.Errorf("a write got revision %d at %d, after %d was seen", next, now, seen)
		}
		seen = next
	}
	for _, fast := range s.Nodes()[:2] {
		end := s.trouble(fast, "fast")
		restoreAndWrite()
		end()
	}
	restoreAndWrite()
}

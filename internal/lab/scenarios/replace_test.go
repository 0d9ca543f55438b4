//go:build faults

package scenarios

import (
	"testing"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/torture"
)

func (s *stage) awaitReadReplica(n *node) {
	s.t.Helper()
	s.awaitMetric(n, "swapline_tree_depth", 1)
}

// Promises: replace-1, replace-2.
func TestReplaceCommandPassesOnTheLeadersPlaceUnderLoad(t *testing.T) {
	s := start(t, 3)
	heir, err := s.AddReadReplica()
	s.must(err)
	s.must(heir.WaitHealthy(s.within(patience)))
	old, others := s.Node(0), []*node{s.Node(1), s.Node(2)}
	s.whole(s.Voters()...)
	s.lead(old)
	s.underLoad(torture.Load{Seed: 1, Rate: 200}, func() {
		s.must(s.awaitCommand(others[0], "is a voter", "replace", old.Name, heir.Name))
		s.awaitReadReplica(old)
		s.must(s.awaitCommand(others[0], "is a voter", "replace", old.Name, heir.Name))
	})
	s.put(heir, "saved", "yes")

	s.KillAll()
	s.run(heir, others[0], old) // the new voter's counter makes these a proven majority
	s.expect("saved", "yes", heir, others[0], old)
	s.run(others[1])
	s.whole(heir, others[0], others[1])
	s.must(heir.Wipe())
	s.run(heir)
	s.whole(heir)
	s.expect("saved", "yes", heir)
}

// Promises: replace-3, replace-4.
func TestASpareTakesALostVotersPlaceWithTLSAndUsers(t *testing.T) {
	s := layOut(t, cluster.Options{Size: 3, TLS: true, NodeFlags: func(index int) []string {
		if index < 3 {
			return nil
		}
		return []string{"--spare", "--spare-after=1s"}
	}})
	s.must(s.StartAll())
	s.whole(s.Voters()...)
	at, lost, withTLS := s.Node(0), s.Node(2), "--cacert="+s.CAFile()
	s.rootAndApp(at)
	lost.Kill()
	spare, err := s.AddReadReplica()
	s.must(err)
	s.awaitMetric(spare, "swapline_disk_proven", 1)
	s.must(s.awaitCommand(at, "is a voter", "replace", lost.Name, spare.Name, withTLS, asRoot))
	if s.awaitCommand(at, "permission denied", "replace", at.Name, lost.Name, withTLS, "--user=app:SECRET") == nil {
		t.Error("a user without the root role has replaced a voter")
	}

	s.run(lost)
	s.awaitReadReplica(lost)
	s.awaitMetric(lost, "swapline_kept_directories", 1)
}

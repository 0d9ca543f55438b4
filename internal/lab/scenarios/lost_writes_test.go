//go:build faults

package scenarios

import (
	"slices"
	"strings"
	"testing"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// The reader reaches one voter, and the lost history has more leaders than a request for a feed names.
//
// Promises: fork-8.
func TestVotersThatAreShownLostWritesRefuseClientsUntilOneIsResumed(t *testing.T) {
	s := start(t, 3)
	voters := slices.Clone(s.Nodes())
	reader, late := s.startReader(), s.startReader()
	disks := s.stopAndSave(voters...)
	s.run(voters...)
	s.awaitMetric(late, currentRevision, float64(s.put(voters[0], "saved", "lost first")))
	s.must(late.Terminate(s.within(patience)))
	for i := range 6 {
		s.lead(voters[i%2])
	}
	s.awaitMetric(reader, currentRevision, float64(s.put(voters[0], "saved", "lost last")))
	s.must(reader.Terminate(s.within(patience)))
	s.KillAll()
	for _, disk := range disks {
		s.must(disk.RollBack())
	}
	s.run(voters...)
	s.put(voters[0], "saved", "after the rollback")

	s.SetLinks([]*node{reader}, voters[1:], cluster.Link{Cut: cluster.Reset})
	s.run(reader)
	for _, n := range voters {
		s.awaitPage(n, "/readyz", lossShown)
		s.awaitMetric(n, forkSeen, 1)
	}
	voters[1].Kill()
	s.run(voters[1])
	s.serveNothing(voters...)
	if strings.Contains(reader.Log(), "setting it aside") {
		t.Error("the reader gave up its history before an operator chose")
	}

	s.acceptLoss(voters[2])
	s.expect("saved", "after the rollback", append(voters, reader)...)
	s.kept(reader, "*")
	s.run(late)
	s.expect("saved", "after the rollback", late)
	s.allServe(voters...)
}

//go:build faults

package scenarios

import (
	"testing"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// Promises: fork-1.
func TestWitnessThatReturnsBehindTheTrimmedLogKeepsItsDisk(t *testing.T) {
	s, trio, witnesses := unwitnessedRevert(t, shortLog...)
	witness := witnesses[0]
	s.lead(trio[1])
	s.lag(witnesses...)
	s.Heal()
	s.runApart(witness, trio[0])
	s.acceptLoss(trio[1])
	s.lead(trio[1])
	s.whole(witness)
	s.awaitLog(witness, givenUp)
	s.kept(witness, "*doubted")
}

// The leader that tells the witness has itself only taken a file, and has restarted since.
func TestLeaderThatNeverHadTheTrimmedEntriesLetsAWitnessKeepItsDisk(t *testing.T) {
	s, trio, witnesses := unwitnessedRevert(t, shortLog...)
	witness, fresh := witnesses[0], witnesses[1]
	s.lead(trio[1])
	s.lag(witnesses...)
	s.Heal()
	s.runApart(fresh, trio[0])
	s.acceptLoss(trio[1])
	s.lead(trio[1])
	s.whole(fresh)
	s.must(fresh.Terminate(s.within(patience)))
	s.run(fresh)
	s.whole(fresh)
	s.lead(fresh)
	s.runApart(witness, trio[0])
	s.awaitLog(witness, givenUp)
}

func TestReplicaThatLagsThroughChangesOfLeaderKeepsNothing(t *testing.T) {
	s := start(t, 3, shortLog...)
	leader, followers := s.roles()
	laggard := followers[0]
	s.put(leader, "key", "before")
	s.converged(s.Nodes()...)
	id := s.whole(laggard)
	s.Partition(cluster.Reset, laggard)
	s.lead(followers[1])
	s.lead(leader)
	s.lag(laggard)
	s.Heal()
	s.awaitLog(laggard, "caught up after the swap")
	if s.whole(laggard) != id || s.metric(laggard, "swapline_kept_directories") != 0 {
		t.Error("a replica that only lagged has set its disk aside")
	}
}

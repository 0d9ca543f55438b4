//go:build faults

package scenarios

import (
	"testing"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// The rebooted voter hears only the leader, which is enough to read by, and too little to prove its disk.
// A rolling reboot that went on now would leave the cluster with no leader.
func TestARebootedVoterIsNotHealthyUntilItsDiskIsProven(t *testing.T) {
	s := start(t, 3)
	leader, followers := s.roles()
	rebooted, other := followers[0], followers[1]
	s.put(leader, "saved", "yes")
	s.converged(s.Nodes()...)
	rebooted.Kill()
	rebooted.LoseCounter()
	s.SetLink(rebooted, other, cluster.Link{Cut: cluster.Reset})
	s.SetLink(other, rebooted, cluster.Link{Cut: cluster.Reset})
	s.run(rebooted)

	s.awaitPage(rebooted, "/readyz", "disk is not proven")
	_, err := rebooted.Get(t.Context(), "/health")
	if err == nil {
		t.Error("/health passes")
	}
	if !s.saysUnproven(rebooted) {
		t.Error("its metrics say that it is proven")
	}

	s.Heal()
	s.must(rebooted.WaitHealthy(s.within(patience)))
	leader.Kill()
	s.put(rebooted, "saved", "again")
}

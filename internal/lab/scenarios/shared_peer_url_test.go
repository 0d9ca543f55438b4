//go:build faults || external

package scenarios

import (
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// Read replicas on different machines share a URL if they are left with the default.
//
// Promises: restore-3.
func TestAReadReplicaHidesNoOtherThatAdvertisesItsURL(t *testing.T) {
	s := start(t, 3)
	behind := s.addOutpost()
	s.must(behind.Terminate(s.within(patience)))
	voters, ahead := s.Voters(), s.addOutpost()
	s.converged(voters...)
	s.must(voters[0].Terminate(s.within(patience)))
	s.put(voters[1], "late", "yes")
	s.converged(voters[1], ahead)
	s.must(ahead.Terminate(s.within(patience)))
	s.wipe(voters[1:]...)
	for _, n := range voters {
		s.operate(n, "accept", "--give-up", behind.PeerURL)
	}
	s.SetLinks(voters, voters, cluster.Link{Cut: cluster.Reset})
	s.run(ahead)
	s.run(voters...)
	s.awaitLogNotService(voters[0], "a replica that is no founder has called")
	ahead.Kill() // so that the other's calls are the last
	s.runWith("--initial-advertise-peer-urls="+ahead.PeerURL, behind)
	time.Sleep(5 * time.Second) // for those calls
	s.Heal()
	s.awaitLogNotService(voters[0], "restore its storage file")
}

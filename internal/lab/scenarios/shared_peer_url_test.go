//go:build faults || external

package scenarios

import (
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// The second to enrol once took the first one's place on the list, and the recovery then waited for only one.
//
// Promises: restore-3.
func TestAcceptWaitsForEachReadReplicaThatAdvertisesOneURL(t *testing.T) {
	s := start(t, 3)
	voters, behind, ahead := s.Voters(), s.addOutpost(), s.addOutpost()
	s.must(ahead.Terminate(s.within(patience)))
	sharedURL := "--initial-advertise-peer-urls=" + behind.PeerURL
	s.runWith(sharedURL, ahead)
	s.awaitLatestLog(ahead, "enrolled")
	s.converged(s.Nodes()...)
	s.must(behind.Terminate(s.within(patience)))
	s.must(voters[0].Terminate(s.within(patience)))
	s.put(voters[1], "late", "yes")
	s.converged(voters[1], ahead)
	s.must(ahead.Terminate(s.within(patience)))
	s.wipe(voters[1:]...)
	for _, n := range voters {
		s.operate(n, "accept", "--give-up", ahead.PeerURL) // where it first enrolled
	}
	s.run(behind)
	s.run(voters...)
	s.awaitLogNotService(voters[0], "has another replica's disk in its place")
	s.runWith(sharedURL, ahead)
	s.awaitLogNotService(voters[0], "restore its storage file")
}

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
	s.awaitLogNotService(voters[0], "a replica that is not an initial voter has called")
	ahead.Kill() // so that the other's calls are the last
	s.runWith("--initial-advertise-peer-urls="+ahead.PeerURL, behind)
	time.Sleep(5 * time.Second) // for those calls
	s.Heal()
	s.awaitLogNotService(voters[0], "restore its storage file")
}

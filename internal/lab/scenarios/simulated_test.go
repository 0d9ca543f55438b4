package scenarios

// These keep what the simulator has found, against real processes.

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// The links are slow, so that news of a commit takes a while to reach the other voter.
func TestRemovalOfTheLeaderCountsAsSoonAsItIsReported(t *testing.T) {
	s := start(t, 2)
	leader, followers := s.roles()
	s.put(leader, "saved", "yes")
	id := s.whole(leader)
	s.SetLinks(s.Nodes(), s.Nodes(), cluster.Link{Delay: 50 * time.Millisecond})
	_, err := pb.NewClusterClient(leader.Conn()).MemberRemove(s.within(patience), &pb.MemberRemoveRequest{ID: id})
	s.must(err)
	s.KillAll()
	s.run(followers...)
	s.expect("saved", "yes", followers...)
}

func TestReadReplicaWhoseSeedsAreRetiredFollowsARestore(t *testing.T) {
	s := start(t, 1)
	voter := s.Node(0)
	reader, err := s.AddReadReplica()
	s.must(err)
	s.put(voter, "saved", "yes")
	url := s.spareURL()
	s.relist(voter, url)
	s.put(voter, "moved", "yes")
	s.converged(voter, reader) // or its upstream could answer for it, and it would never learn of the move
	s.expect("moved", "yes", reader)
	s.restartAt(voter, url)

	backup := s.saveBackup(voter)
	s.restore(voter, backup)
	s.run(voter)
	s.put(voter, "restored", "yes")
	s.expect("restored", "yes", reader)
}

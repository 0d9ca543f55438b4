//go:build faults || external

package scenarios

import (
	"errors"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// The links are slow, so that news of a commit takes a while to reach the other voters.
//
// Promises: disk-17.
func TestRemovalOfTheLeaderCountsAsSoonAsItIsReported(t *testing.T) {
	s := start(t, 4)
	leader, followers := s.roles()
	s.put(leader, "saved", "yes")
	request := &pb.MemberRemoveRequest{ID: s.whole(leader)}
	s.SetLinks(s.Nodes(), s.Nodes(), cluster.Link{Delay: 50 * time.Millisecond})
	_, err := pb.NewClusterClient(leader.Conn()).MemberRemove(s.within(patience), request)
	s.must(err)
	s.KillAll()
	s.run(followers[:2]...)
	s.expect("saved", "yes", followers[:2]...)
}

func TestLeaderOfTwoAnswersTheCallThatRemovesItAndExits(t *testing.T) {
	s := start(t, 2)
	leader, followers := s.roles()
	_, err := pb.NewClusterClient(leader.Conn()).MemberRemove(s.within(patience), &pb.MemberRemoveRequest{ID: s.whole(leader)})
	s.must(err)
	s.awaitRefusal(leader, "has been removed")
	s.allServe(followers...)
}

// A replica that has started with no leader in reach cannot check a caller's rights.
func TestStrangersChangeOfMembersNeverReachesTheLeader(t *testing.T) {
	s := start(t, 3)
	leader, followers := s.roles()
	asked := followers[0]
	added, err := pb.NewClusterClient(leader.Conn()).MemberAdd(s.within(patience), &pb.MemberAddRequest{PeerURLs: []string{s.spareURL()}, IsLearner: true})
	s.must(err)
	s.enableRootLogin(leader)
	s.Partition(cluster.Reset, asked)
	s.must(asked.Restart())
	s.status(asked)
	defer time.AfterFunc(time.Second, s.Heal).Stop()
	_, err = pb.NewClusterClient(asked.Conn()).MemberPromote(s.within(patience), &pb.MemberPromoteRequest{ID: added.Member.ID})
	if status.Code(err) != codes.Unavailable && !errors.Is(err, rpctypes.ErrGRPCUserEmpty) {
		t.Errorf("a caller with no credential was told %v", err)
	}
}

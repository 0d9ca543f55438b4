//go:build faults

package scenarios

import (
	"errors"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// One other voter stays within reach to the end, so that only its lack of a leader can end the stream.
func TestKeepAliveStreamHasALeaderOnlyWhileItsDetourLeadsToOne(t *testing.T) {
	s := start(t, 5)
	leader, followers := s.roles()
	parted := followers[0]
	s.grant(parted, bystanderLease, 600)
	needsLeader := clientv3.WithRequireLeader(s.within(2 * patience))
	open := func() pb.Lease_LeaseKeepAliveClient {
		stream, err := pb.NewLeaseClient(parted.Conn()).LeaseKeepAlive(needsLeader)
		s.must(err)
		return stream
	}
	keepAlives := open()
	watch, err := pb.NewWatchClient(parted.Conn()).Watch(needsLeader)
	s.must(err)

	s.SetLink(parted, leader, cluster.Link{Cut: cluster.BlackHole})
	s.SetLink(leader, parted, cluster.Link{Cut: cluster.BlackHole})
	if _, err := watch.Recv(); !errors.Is(err, rpctypes.ErrGRPCNoLeader) {
		t.Fatalf("the watch, which has no detour, ended with %v", err)
	}
	s.must(keepAlives.Send(&pb.LeaseKeepAliveRequest{ID: bystanderLease}))
	if reply, err := keepAlives.Recv(); reply.GetTTL() <= 0 {
		t.Fatalf("the keep-alive got %v, %v", reply, err)
	}

	s.Partition(cluster.BlackHole, parted, followers[1])
	if _, err := keepAlives.Recv(); !errors.Is(err, rpctypes.ErrGRPCNoLeader) {
		t.Errorf("the open stream ended with %v", err)
	}
	if _, err := open().Recv(); !errors.Is(err, rpctypes.ErrGRPCNoLeader) {
		t.Errorf("a new stream ended with %v", err)
	}
}

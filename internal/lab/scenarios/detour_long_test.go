//go:build faults

package scenarios

import (
	"context"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// renewOnce sends one keep-alive on a stream of its own, as Python's client does.
func (s *stage) renewOnce(at *node, id int64) (ttl int64, err error) {
	ctx, cancel := context.WithCancel(s.within(patience))
	defer cancel()
	stream, err := pb.NewLeaseClient(at.Conn()).LeaseKeepAlive(ctx)
	if err != nil {
		return 0, err
	}
	_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: id}) // Recv reports the error
	reply, err := stream.Recv()
	return reply.GetTTL(), err
}

// The cluster is otherwise idle, and the cut outlasts the three election timeouts that end a stream which asks for a leader.
//
// Promises: lease-6.
func TestLeaseOutlivesTheLossOfItsOnlyEndpointsLinkToTheLeader(t *testing.T) {
	for name, bothWays := range map[string]bool{"both ways": true, "towards the leader": false} {
		t.Run(name, func(t *testing.T) {
			s := start(t, 3)
			leader, followers := s.roles()
			h := &holder{Client: clustertest.Client(t, clientv3.Config{Endpoints: []string{followers[0].ClientURL}}), stage: s, lost: make(chan clientv3.LeaseID, 1)}
			h.hold(1, 4)
			s.SetLink(followers[0], leader, cluster.Link{Cut: cluster.BlackHole})
			if bothWays {
				s.SetLink(leader, followers[0], cluster.Link{Cut: cluster.BlackHole})
			}
			select {
			case <-h.lost:
				t.Error("the holder gave its lease up, though its endpoint reached a voter that reached the leader")
			case <-time.After(9 * time.Second):
				s.expect(leaseKey(int64(h.leases[0])), "held", leader)
			}
		})
	}
}

// Such a client passes the error on to its program, which a short cut must not trouble.
func TestCutOffReplicaTriesForASecondBeforeItEndsAStreamOfAnotherClientThanGos(t *testing.T) {
	s := start(t, 1)
	cut := s.addReadReplicas(1)[0]
	s.grant(cut, bystanderLease, 600)
	s.Partition(cluster.BlackHole, cut)
	for range 3 {
		began := time.Now()
		_, err := s.renewOnce(cut, bystanderLease)
		if took := time.Since(began); status.Code(err) != codes.Unavailable || took < time.Second {
			t.Fatalf("the stream ended after %v with %v", took, err)
		}
	}
}

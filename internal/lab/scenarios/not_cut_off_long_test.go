//go:build faults

package scenarios

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/api/v3/version"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

func TestReplicaThatIsOnlyWaitingKeepsItsKeepAliveStreams(t *testing.T) {
	t.Run("for an election", func(t *testing.T) {
		s := start(t, 3, "--election-timeout=5000")
		s.expectPatientRenewal(func() (at *node, mend func()) {
			leader, followers := s.roles()
			leader.Pause()
			return followers[0], leader.Resume
		})
	})
	t.Run("for a large write on a slow link", func(t *testing.T) {
		s := start(t, 3, "--election-timeout=5000")
		_, followers := s.roles()
		followers[1].Kill()
		value := make([]byte, 1400<<10)
		rand.Read(value)
		s.expectPatientRenewal(func() (at *node, mend func()) {
			leader, followers := s.roles()
			s.SetLink(leader, followers[0], cluster.Link{BytesPerSecond: 800 << 10, PacketBytes: 4096})
			ctx, done := s.within(patience), make(chan struct{})
			go func() {
				defer close(done)
				_, _ = pb.NewKVClient(leader.Conn()).Put(ctx, &pb.PutRequest{Key: []byte("large"), Value: value}) // it only fills the link
			}()
			return followers[0], func() { s.Heal(); <-done }
		})
	})
}

// expectPatientRenewal requires that a keep-alive sent during a fault is not refused within a second.
// A busy machine can really silence a peer, so the fault is tried three times.
func (s *stage) expectPatientRenewal(fault func() (at *node, mend func())) {
	var err error
	for range 3 {
		s.must(s.WaitHealthy(s.within(patience)))
		at, mend := fault()
		time.Sleep(500 * time.Millisecond)
		began := time.Now()
		// Any other client than Go's is given a second anyway.
		asGo := metadata.AppendToOutgoingContext(s.within(patience), rpctypes.MetadataClientAPIVersionKey, version.APIVersion)
		stream, opened := pb.NewLeaseClient(at.Conn()).LeaseKeepAlive(asGo)
		s.must(opened)
		s.must(stream.Send(&pb.LeaseKeepAliveRequest{ID: 1}))
		_, err = stream.Recv()
		took := time.Since(began)
		if mend(); err == nil || took >= time.Second {
			return
		}
		err = fmt.Errorf("the stream ended after %v: %w", took, err)
	}
	s.t.Error(err)
}

// partFromLeader cuts only the link between a follower and the leader, once clients of both hold leases.
// Writes keep the other follower's reports coming. It returns an error if a holder gives up.
func (s *stage) partFromLeader(config clientv3.Config, ttl int64) error {
	const holders = 8
	leader, followers := s.roles()
	if config.Username != "" {
		s.admitHolders(leader)
	}
	config.Endpoints = []string{leader.ClientURL}
	writer := clustertest.Client(s.t, config)
	config.Endpoints = []string{followers[0].ClientURL, leader.ClientURL}
	lost := make(chan clientv3.LeaseID, holders)
	for range holders {
		(&holder{Client: clustertest.Client(s.t, config), stage: s, lost: lost}).hold(1, ttl)
	}
	s.SetLink(leader, followers[0], cluster.Link{Cut: cluster.BlackHole})
	s.SetLink(followers[0], leader, cluster.Link{Cut: cluster.BlackHole})
	for end := time.Now().Add(time.Duration(ttl+2) * time.Second); time.Now().Before(end); {
		_, _ = writer.Put(s.within(requestTimeout), "busy", "") // only the traffic matters
		select {
		case id := <-lost:
			return fmt.Errorf("the holder of lease %d gave it up, though its other endpoint was well", id)
		case <-time.After(50 * time.Millisecond):
		}
	}
	return nil
}

func TestClientWithAPasswordLeavesAVoterThatHasLostOnlyItsLeader(t *testing.T) {
	s := start(t, 3)
	s.must(s.partFromLeader(clientv3.Config{Username: "root", Password: "root"}, 12))
}

func TestShortLeaseOutlivesTheLossOfItsEndpointsLinkToTheLeader(t *testing.T) {
	s := start(t, 3)
	s.must(s.partFromLeader(clientv3.Config{}, 3))
}

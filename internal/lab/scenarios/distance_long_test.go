//go:build faults

package scenarios

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/wait"
)

func (s *stage) setRoundTrip(far, near []*node, roundTrip time.Duration) {
	s.SetLinks(far, near, cluster.Link{Delay: roundTrip / 2})
	s.SetLinks(near, far, cluster.Link{Delay: roundTrip / 2})
}

// steadilyServes requires a node to take writes and answer reads without one refusal, once it has begun to.
func (s *stage) steadilyServes(n *node) {
	s.t.Helper()
	s.allServe(n)
	kv := pb.NewKVClient(n.Conn())
	for i := range 3 {
		_, err := kv.Put(s.within(patience), &pb.PutRequest{Key: []byte("far"), Value: fmt.Append(nil, i)})
		s.must(err)
		if value, err := s.tryGet(n, "far", false); err != nil || value != fmt.Sprint(i) {
			s.t.Fatalf("%s answered %q, %v; want %d", n.Name, value, err, i)
		}
	}
}

func (s *stage) keepWriting(n *node) (stop func()) {
	ctx, cancel := context.WithCancel(s.t.Context())
	var writer sync.WaitGroup
	writer.Go(func() {
		for wait.Sleep(ctx, 10*time.Millisecond) {
			_, _ = s.tryPut(n, &pb.PutRequest{Key: []byte("busy")})
		}
	})
	return func() {
		cancel()
		writer.Wait()
	}
}

// Promises: member-9.
func TestDistantMemberFoundsServesAndHeals(t *testing.T) {
	s := layOut(t, cluster.Options{Size: 3, TLS: true, Flags: []string{"--election-timeout=5000"}})
	far := s.Node(2)
	s.setRoundTrip([]*node{far}, s.Nodes(), 500*time.Millisecond)
	s.must(s.StartAll())
	s.lead(s.Node(0))
	s.whole(far)
	s.steadilyServes(far)

	defer s.keepWriting(s.Node(0))() // so that what it reports is always a round trip old
	s.must(errors.Join(far.Wipe(), far.Start()))
	s.whole(far)
	s.steadilyServes(far)
}

// Promises: member-9.
func TestVotersThatAreAllDistantElectAndServe(t *testing.T) {
	s := layOut(t, cluster.Options{Size: 3, TLS: true, Flags: []string{"--election-timeout=5000"}})
	s.setRoundTrip(s.Nodes(), s.Nodes(), 500*time.Millisecond)
	s.must(s.StartAll())
	leader, followers := s.roles()
	s.steadilyServes(leader)
	leader.Kill()
	for _, n := range followers {
		s.steadilyServes(n)
	}
}

// Promises: member-9.
func TestDistantReadReplicaServes(t *testing.T) {
	s := layOut(t, cluster.Options{Size: 3, TLS: true})
	s.must(s.StartAll())
	s.whole(s.Nodes()...)
	reader, err := s.AddReadReplica()
	s.must(err)
	s.must(reader.Wipe())
	s.setRoundTrip([]*node{reader}, s.Voters(), 500*time.Millisecond)
	s.run(reader)
	s.must(reader.WaitHealthy(s.within(patience)))
	s.awaitMetric(reader, installs, 1)
	s.steadilyServes(reader)
}

// An answer would take over 500 ms, and the link may be back to normal in a moment.
func TestReplicaThatStartsOnASlowLinkKeepsTheReadLimit(t *testing.T) {
	s := start(t, 3)
	reader, err := s.AddReadReplica()
	s.must(err)
	s.must(reader.WaitHealthy(s.within(patience)))
	reader.Kill()
	s.setRoundTrip([]*node{reader}, s.Voters(), 550*time.Millisecond)
	s.run(reader)
	s.throughout(8*time.Second, func() error {
		if _, err := s.tryGet(reader, "saved", false); err == nil {
			s.t.Fatal("a read waited for the link")
		}
		return nil
	})
	s.setRoundTrip([]*node{reader}, s.Voters(), 0)
	s.expect("saved", "", reader)
}

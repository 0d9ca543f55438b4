//go:build faults

package scenarios

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// The queues grow slowly, so raft's links never fall silent. In the end they are too
// long for a handshake, and the followers can open no connection for their keep-alives.
func TestLeasesStopAgingWhileNoKeepAliveGetsThrough(t *testing.T) {
	s := start(t, 3, "--election-timeout=1000")
	leader, followers := s.roles()
	term := s.status(leader).RaftTerm
	for delay := time.Duration(0); delay < 1300*time.Millisecond; delay += 25 * time.Millisecond {
		s.SetLinks(s.Nodes(), s.Nodes(), cluster.Link{Delay: delay})
		time.Sleep(100 * time.Millisecond)
	}
	const id, ttl = 1, 2
	s.keepAlive(id, followers...)
	s.awaitMetric(leader, slowdown, 10)
	_, err := pb.NewLeaseClient(leader.Conn()).LeaseGrant(s.within(patience), &pb.LeaseGrantRequest{ID: id, TTL: ttl})
	s.must(err)
	_, err = pb.NewKVClient(leader.Conn()).Put(s.within(patience), &pb.PutRequest{Key: []byte(leaseKey(id)), Value: []byte("held"), Lease: id})
	s.must(err)
	time.Sleep(15 * ttl * time.Second)
	if s.metric(leader, "swapline_lease_renewals_total") > 0 || s.status(leader).RaftTerm != term {
		t.Fatal("a keep-alive got through, or the leader fell, so the test shows nothing")
	}
	s.Heal()
	s.throughout(time.Second, func() error { s.expect(leaseKey(id), "held", s.Nodes()...); return nil })
}

//go:build faults

package scenarios

import (
	"context"
	"fmt"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// The follower forgets what it has shown.
func TestKeepAliveAfterARestartInALongWriteIsNotBelowWhatItsReplicaHadShown(t *testing.T) {
	s, leader, followers := startCrowded(t, 100_000)
	restarted := followers[0]
	granted, err := pb.NewLeaseClient(leader.Conn()).LeaseGrant(s.within(patience), &pb.LeaseGrantRequest{TTL: 600})
	s.must(err)
	shown := s.put(leader, "mark", "") + 1
	txn := compareCrowd()
	txn.Success = append(txn.Success, slices.Repeat([]*pb.RequestOp{oldestOfCrowd}, 127)...)
	s.begin(func(ctx context.Context) { _, _ = pb.NewKVClient(leader.Conn()).Txn(ctx, txn) }, leader) // the test does not wait for its end
	s.awaitMetric(restarted, currentRevision, float64(shown))
	s.expect("compared", "yes", restarted)
	s.must(restarted.Restart())

	var fault error
	if reply := s.firstRenewal(restarted, granted.ID); reply.Header.Revision < shown {
		fault = fmt.Errorf("%s renewed a lease at revision %d, after it had answered a read at %d", restarted.Name, reply.Header.Revision, shown)
	}
	s.must(fault)
}

//go:build external

package scenarios

import (
	"fmt"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// The keys are long, so that this build spills several times.
func TestLongCommandsHashAlikeInBothBuilds(t *testing.T) {
	const transactions, each, lease = 100, 100, 1
	m := startReleased(t, 3)
	m.roll(m.current, m.Node(0), m.Node(1))
	ctx, kv, leases := m.within(patience), pb.NewKVClient(m.Node(2).Conn()), pb.NewLeaseClient(m.Node(2).Conn())
	m.put(m.Node(2), "ready", "")
	_, err := leases.LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: lease, TTL: 600})
	m.must(err)
	for i := range int64(transactions) {
		txn := new(pb.TxnRequest)
		for j := range int64(each) {
			put := &pb.PutRequest{Key: fmt.Appendf(nil, "k%03d%03d%s", j, i, strings.Repeat("-", 4000)), Lease: lease * (i % 2)}
			txn.Success = append(txn.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}})
		}
		_, err := kv.Txn(ctx, txn)
		m.must(err)
	}
	_, err = leases.LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: lease})
	m.must(err)
	m.converged(m.Nodes()...)
	reply, err := kv.DeleteRange(ctx, &pb.DeleteRangeRequest{Key: []byte("k"), RangeEnd: []byte("l")})
	if m.must(err); reply.Deleted != transactions*each/2 {
		t.Errorf("it deleted %d keys", reply.Deleted)
	}
	m.converged(m.Nodes()...)
}

//go:build external

package scenarios

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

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

// At version 3 the write is one entry, which each replica applies whole.
func TestLeasesOutliveALongWriteDuringAnUpgrade(t *testing.T) {
	const ttl, width = 2, 40
	for i, name := range []string{"old leader", "upgraded leader"} {
		t.Run(name, func(t *testing.T) {
			m := startReleased(t, 2)
			old, upgraded, leader := m.Node(0), m.Node(1), m.Node(i)
			m.fill(old, "crowd/", 20_000, 1)
			wide := &pb.TxnRequest{Compare: slices.Repeat([]*pb.Compare{{Key: []byte("crowd/"), RangeEnd: []byte("crowd0"), Result: pb.Compare_GREATER}}, width)}
			write := func(times int) (time.Duration, error) {
				txn, began := touchAll("crowd/", 1), time.Now()
				txn.Success = append(txn.Success, slices.Repeat([]*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: wide}}}, times)...)
				_, err := pb.NewKVClient(leader.Conn()).Txn(m.within(patience), txn)
				return time.Since(began), err
			}
			once, err := write(1)
			m.must(err)
			m.roll(m.current, upgraded)
			m.lead(leader)
			holders := []*holder{m.holderAt(old, ""), m.holderAt(upgraded, "")}
			for _, h := range holders {
				h.hold(1, ttl)
			}
			took, err := write(min(int(1+3*ttl*time.Second/once), 80))
			t.Logf("the write took %v: %v", took, err) // it may be refused, or outlast the leader's own patience
			for _, h := range holders {
				h.keeps(0)
			}
		})
	}
}

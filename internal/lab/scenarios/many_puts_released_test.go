//go:build external

package scenarios

import (
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// That leader packs the number of puts into too few bits.
func TestAFollowerMendsTheFourthReleasesReplyToManyPuts(t *testing.T) {
	m := startBuild(t, clustertest.FourthRelease(t), 3, "--max-txn-ops=2048")
	leader, followers := m.roles()
	n := followers[0]
	m.roll(m.current, n)
	m.lead(leader)
	m.fill(n, "before/", 20, 1)
	never := []*pb.Compare{{Key: []byte("missing"), Result: pb.Compare_NOT_EQUAL}}
	send := func(compare []*pb.Compare, success, failure int) (*pb.TxnResponse, error) {
		var puts []*pb.RequestOp
		for i := range max(success, failure) {
			puts = append(puts, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: fmt.Append(nil, "k/", i)}}})
		}
		return pb.NewKVClient(n.Conn()).Txn(m.within(patience), &pb.TxnRequest{Compare: compare, Success: puts[:success], Failure: puts[:failure]})
	}
	for _, puts := range []int{255, 256, 300, 600, 1100} {
		if reply, err := send(nil, puts, 0); !reply.GetSucceeded() || len(reply.Responses) != puts {
			t.Errorf("%d puts got %d responses and %v", puts, len(reply.GetResponses()), err)
		}
		if reply, err := send(never, 0, puts); reply.GetSucceeded() || len(reply.GetResponses()) != puts {
			t.Errorf("%d puts after a failed comparison got %d responses, %v and %v", puts, len(reply.GetResponses()), reply.GetSucceeded(), err)
		}
	}
	if reply, _ := send(never, 76, 1100); reply.GetSucceeded() {
		t.Error("a failed comparison succeeded, where both branches are packed alike")
	}
	m.must(n.Crashed())
}

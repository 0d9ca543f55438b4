//go:build faults || external

package scenarios

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/state"
)

// touchAll returns a transaction that writes the first keys of a fill anew, with the values that they have.
func touchAll(prefix string, count int) *pb.TxnRequest {
	txn := new(pb.TxnRequest)
	for i := range count {
		put := &pb.PutRequest{Key: fmt.Appendf(nil, "%s%06d", prefix, i), IgnoreValue: true}
		txn.Success = append(txn.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}})
	}
	return txn
}

// Promises: size-2.
func TestForwardedCommandThatNoReplicaCouldApplyIsRefused(t *testing.T) {
	s := start(t, 3)
	leader, _ := s.roles()
	header := s.status(leader).Header
	network := peer.New(peer.Options{
		Identity: func() peer.Identity { return peer.Identity{Cluster: header.ClusterId, Member: 1} },
		Logger:   slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	})
	defer network.Close()
	for name, command := range map[string]state.Command{
		"junk":                   state.Command("junk"),
		"nothing":                {},
		"a later release's kind": {byte(compat.Newest + 1), 200, 0, 0, 0, 0},
		"a version it lacks":     state.RaiseVersion(compat.Newest + 1),
		"an unvetted new roster": state.ChangeMembers(state.Server, state.MemberChange{Kind: state.MemberRemove, ID: header.MemberId}),
	} {
		var reply []byte
		s.eventually("forward "+name, func() (err error) {
			reply, err = network.Call(s.within(requestTimeout), peer.Address{URL: leader.PeerURL}, peer.CallWrite, protowire.AppendBytes([]byte{0}, command))
			return err
		})
		var result state.Result
		encoded, _ := protowire.ConsumeBytes(reply)
		if s.must(result.UnmarshalBinary(encoded)); status.Code(result.Err) != codes.InvalidArgument || result.Index != 0 {
			t.Errorf("%s: got %v at index %d, want a refusal outside the log", name, result.Err, result.Index)
		}
	}
	s.put(leader, "after", "1")
	s.expect("after", "1", s.Nodes()...)
}

// Promises: size-3.
func TestTransactionMayCopyOnlySoMuch(t *testing.T) {
	s := start(t, 1)
	n := s.Node(0)
	s.fill(n, "large/", 33, 1<<20)
	before := s.put(n, "mark", "")
	kv := pb.NewKVClient(n.Conn())
	nested := &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: touchAll("large/", 33)}}}}
	for _, txn := range []*pb.TxnRequest{touchAll("large/", 33), nested} {
		if _, err := kv.Txn(s.within(patience), txn); status.Code(err) != codes.InvalidArgument {
			t.Fatalf("copying 33 MiB gave %v", err)
		}
	}
	reply, err := kv.Txn(s.within(patience), touchAll("large/", 32))
	if s.must(err); reply.Header.Revision != before+1 {
		t.Errorf("the revision went from %d to %d", before, reply.Header.Revision)
	}
}

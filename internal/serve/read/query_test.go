package read

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func TestATransactionOfSingleKeysIsHeldToTheReadLimit(t *testing.T) {
	get := func(end string) []*pb.RequestOp {
		return []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte(end)}}}}
	}
	for name, c := range map[string]struct {
		txn  *pb.TxnRequest
		held bool
	}{
		"single keys":      {&pb.TxnRequest{Compare: []*pb.Compare{{Key: []byte("a")}}, Success: get(""), Failure: get("")}, true},
		"a scan":           {&pb.TxnRequest{Success: get(""), Failure: get("z")}, false},
		"a range compared": {&pb.TxnRequest{Compare: []*pb.Compare{{Key: []byte("a"), RangeEnd: []byte("z")}}}, false},
	} {
		if got := IsOneKey(c.txn); got != c.held {
			t.Errorf("%s: held is %v, want %v", name, got, c.held)
		}
	}
}

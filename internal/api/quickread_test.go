package api

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

func TestOnlyReadsOfOneKeyAreUrgent(t *testing.T) {
	key := []byte("k")
	past := &pb.RangeRequest{Key: key, Revision: 7}
	get := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: past}}
	put := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key}}}
	for request, want := range map[proto.Message]bool{
		past: true,
		&pb.TxnRequest{Success: []*pb.RequestOp{get}}:      true,
		&pb.TxnRequest{Success: []*pb.RequestOp{get, put}}: false,
		&pb.RangeRequest{Key: key, RangeEnd: []byte("l")}:  false,
	} {
		encoded, err := proto.Marshal(request)
		if got := readsOneKey(encoded, request.ProtoReflect().New().Interface()); err != nil || got != want {
			t.Errorf("%v: urgent is %t, error %v", request, got, err)
		}
	}
}

package state

import (
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

func TestAPartialFileAnswersOnlyWhatLiesWhollyWithinIt(t *testing.T) {
	prefixes := NewPrefixes("b", "a/x", "a/", "c", "\xff")
	if !slices.Equal(prefixes, Prefixes{"a/", "b", "c", "\xff"}) {
		t.Fatalf("the prefixes are %q", prefixes)
	}
	keys := func(key, end string) *pb.RangeRequest {
		return &pb.RangeRequest{Key: []byte(key), RangeEnd: []byte(end)}
	}
	reads := func(key string) []*pb.RequestOp {
		return []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: keys(key, "")}}}
	}
	compares := func(key string) []*pb.Compare { return []*pb.Compare{{Key: []byte(key)}} }
	nested := []*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: &pb.TxnRequest{Success: reads("z")}}}}
	for want, requests := range map[bool][]proto.Message{
		true: {
			keys("a/", ""), keys("a/", "a0"), keys("b1", "d"), keys("\xff", "\x00"), &pb.AuthRoleListRequest{},
			&pb.TxnRequest{Compare: compares("b"), Success: reads("c"), Failure: reads("a/1")},
			&pb.TxnRequest{Failure: reads("z")}, // which is only authorised
		},
		false: {
			keys("a", ""), keys("a0", ""), keys("a/", "a1"), keys("a/", "c"), keys("c", "\x00"),
			&pb.TxnRequest{Compare: compares("z")}, &pb.TxnRequest{Compare: compares("b"), Failure: reads("z")}, &pb.TxnRequest{Success: nested},
			&pb.LeaseLeasesRequest{}, &pb.LeaseKeepAliveRequest{}, &pb.LeaseTimeToLiveRequest{}, &pb.HashKVRequest{},
		},
	} {
		for _, request := range requests {
			if Within(prefixes.Spans(), request) != want {
				t.Errorf("%T %v should be within: %v", request, request, want)
			}
		}
	}
}

package api

// Go's concurrency.Election takes over a key that has its lease and value without writing it, and never looks at it again.
// Its Mutex does the same, but fails if the key is gone when its turn comes.
// Where the state lists no calls, only a write keeps a call that has failed from withdrawing that key.

import (
	"bytes"
	"context"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/state"
)

func (s *server) listsCalls() bool {
	return s.replica.Version() >= state.WithdrawalsSince && !s.replica.Migration().Active()
}

// isLibraryCampaign reports whether a transaction is exactly the one with which that Election or Mutex contends.
func isLibraryCampaign(t *pb.TxnRequest) bool {
	key := state.ContendedKey(t)
	if key == nil {
		return false
	}
	put := t.Success[0].GetRequestPut()
	campaign := ifCreatedAt(key, 0, putOp(&pb.PutRequest{Key: key, Value: put.Value, Lease: put.Lease}))
	campaign.Failure = []*pb.RequestOp{rangeOp(&pb.RangeRequest{Key: key})}
	if len(t.Failure) > 1 { // a Mutex also asks who holds
		holder := rangeOp(contenders(key[:bytes.LastIndexByte(key, '/')], pb.RangeRequest_ASCEND))
		campaign.Success, campaign.Failure = append(campaign.Success, holder), append(campaign.Failure, holder)
	}
	return proto.Equal(t, campaign)
}

func isEncodedLibraryCampaign(encoded []byte) bool {
	var t pb.TxnRequest
	return proto.Unmarshal(encoded, &t) == nil && isLibraryCampaign(&t)
}

// takeOver carries out such a transaction, and writes a key that it takes over again as it is.
func (s *server) takeOver(ctx context.Context, campaign *pb.TxnRequest) (*pb.TxnResponse, error) {
	put := campaign.Success[0].GetRequestPut()
	rewrite := &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: put.Key, Target: pb.Compare_LEASE, TargetUnion: &pb.Compare_Lease{Lease: put.Lease}}},
		Success: []*pb.RequestOp{putOp(&pb.PutRequest{Key: put.Key, IgnoreValue: true, IgnoreLease: true})},
	}}}
	reply, err := write[*pb.TxnResponse](ctx, s, &pb.TxnRequest{
		Compare: campaign.Compare, Success: campaign.Success, Failure: slices.Concat([]*pb.RequestOp{rewrite}, campaign.Failure),
	})
	if err == nil && !reply.Succeeded {
		reply.Responses = reply.Responses[1:]
	}
	return reply, err
}

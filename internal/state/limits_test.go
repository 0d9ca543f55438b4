package state_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/statetest"
)

func TestOnlyTheNewKindOfTransactionMayHaveManyOperations(t *testing.T) {
	var inner pb.TxnRequest
	for i := range state.MaxTxnOps {
		inner.Success = append(inner.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: fmt.Append(nil, i)}}})
	}
	usual, _ := state.Internal(&inner)
	many, _ := state.Internal(&pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: &inner}}}})
	if usual.Check(compat.Third) != nil || !errors.Is(many.Check(compat.Third), state.ErrNotUpgraded) {
		t.Error("a cluster with the third release must take the first, and not the second")
	}
	s := statetest.New(t)
	if err := s.Apply(slices.Concat(usual[:2], many[2:])).Err; !errors.Is(err, rpctypes.ErrGRPCTooManyOps) {
		t.Errorf("the old kind gave %v", err)
	}
	if err := s.Apply(many).Err; err != nil {
		t.Error(err)
	}
}

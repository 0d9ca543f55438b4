package state

import (
	"errors"
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/compat"
)

func TestOnlyTheNewKindOfTransactionMayBeWide(t *testing.T) {
	inner := new(pb.TxnRequest)
	for i := range DefaultTxnOps {
		inner.Success = append(inner.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: fmt.Append(nil, i)}}})
	}
	wide := &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: inner}}}}
	for version, want := range map[compat.Version]error{compat.First: rpctypes.ErrGRPCTooManyOps, 2: nil} {
		command, err := Request(Server, wide)
		wantError(t, err, nil)
		command.Bound(version)
		wantError(t, command.Check(version), nil)
		e, err := command.open()
		wantError(t, err, nil)
		_, err = e.borrowedRequest()
		if !errors.Is(err, want) {
			t.Errorf("at version %d: got %v, want %v", version, err, want)
		}
	}
}

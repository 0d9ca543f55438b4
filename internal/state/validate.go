package state

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/state/schema"
)

// Validate makes the checks that need no state, so that a bad request is
// refused before it is proposed.
func (l Limits) Validate(req proto.Message) error {
	if err := validateWithin(req, l.TxnOps); err != nil {
		return err
	}
	if t, ok := req.(*pb.TxnRequest); ok {
		return checkDuplicates(t)
	}
	return nil
}

// validateShape is the part of Validate that Apply and Query depend on, and so
// repeat. It takes time linear in the request.
func validateShape(req proto.Message) error { return validateWithin(req, mostTxnOps) }

func validateWithin(req proto.Message, ops int) error {
	switch req := req.(type) {
	case *pb.RangeRequest:
		return validateRange(req)
	case *pb.PutRequest:
		return validatePut(req)
	case *pb.DeleteRangeRequest:
		return requireKey(req.GetKey())
	case *pb.TxnRequest:
		return validateTxn(req, ops)
	}
	return nil
}

func requireKey(key []byte) error {
	if len(key) == 0 {
		return rpctypes.ErrGRPCEmptyKey
	}
	return nil
}

func validateRange(req *pb.RangeRequest) error {
	switch {
	case len(req.GetKey()) == 0:
		return rpctypes.ErrGRPCEmptyKey
	case req.SortOrder < pb.RangeRequest_NONE || req.SortOrder > pb.RangeRequest_DESCEND,
		req.SortTarget < pb.RangeRequest_KEY || req.SortTarget > pb.RangeRequest_VALUE:
		return rpctypes.ErrGRPCInvalidSortOption
	}
	return nil
}

func validatePut(req *pb.PutRequest) error {
	switch {
	case len(req.GetKey()) == 0:
		return rpctypes.ErrGRPCEmptyKey
	case req.IgnoreValue && len(req.Value) > 0:
		return rpctypes.ErrGRPCValueProvided
	case req.IgnoreLease && req.Lease != 0:
		return rpctypes.ErrGRPCLeaseProvided
	case len(req.Key) > schema.MaxKeyBytes:
		return schema.ErrKeyTooLong
	}
	return nil
}

func validateTxn(t *pb.TxnRequest, allowed int) error {
	used := max(len(t.GetCompare()), len(t.GetSuccess()), len(t.GetFailure()))
	if used > allowed {
		return rpctypes.ErrGRPCTooManyOps
	}
	for _, c := range t.GetCompare() {
		if err := requireKey(c.GetKey()); err != nil {
			return err
		}
	}
	return checkOps(t, func(op *pb.RequestOp) error {
		switch req := requestOf(op).(type) {
		case nil:
			return rpctypes.ErrGRPCKeyNotFound
		case *pb.TxnRequest:
			return validateTxn(req, allowed-used)
		default:
			return validateShape(req)
		}
	})
}

// requestOf unwraps an operation. It returns nil for an empty one.
func requestOf(op *pb.RequestOp) proto.Message {
	switch op := op.GetRequest().(type) {
	case *pb.RequestOp_RequestRange:
		return op.RequestRange
	case *pb.RequestOp_RequestPut:
		return op.RequestPut
	case *pb.RequestOp_RequestDeleteRange:
		return op.RequestDeleteRange
	case *pb.RequestOp_RequestTxn:
		return op.RequestTxn
	}
	return nil
}

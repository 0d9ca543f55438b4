package api

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/state"
)

var (
	errExtendedTxnBeforeCut = status.Error(codes.FailedPrecondition,
		"swapline: etcd still takes this store's writes, and cannot tell whether a key was deleted meanwhile: "+
			"run `swapline migrate cut` first")
	errExtendedTxnTooEarly = status.Error(codes.FailedPrecondition,
		"swapline: this needs cluster version 6: upgrade every member, and run `swapline upgrade finish`")
)

// extendedTxn serves [admin.ExtendedTxn], on which `swapline revert` is built.
func (s adminService) extendedTxn(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	commit := func(ctx context.Context, c state.Credential, _ proto.Message) (proto.Message, error) {
		if s.stillMigrating(ctx) {
			return nil, errExtendedTxnBeforeCut
		}
		if s.replica.Version() < state.ExtendedTxnsSince {
			return nil, errExtendedTxnTooEarly
		}
		command, err := state.ExtendedTxn(c, request)
		if err != nil {
			return nil, err
		}
		request.Reset() // it can be thirty times the command, which is all that is charged while it waits
		result := s.replica.Writes().Commit(ctx, command)
		return result.Message(), result.Err
	}
	return writeWith[*pb.TxnResponse](ctx, s.server, request, commit)
}

package admin

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
)

const extendedTxnName = "ExtendedTxn"

// ExtendedTxnPath is the full name of the call that [ExtendedTxn] makes.
const ExtendedTxnPath = "/" + service + "/" + extendedTxnName

// ExtendedTxn is etcd's Txn, with the same messages and rights, and with the comparison of state.UnchangedSince.
// It always goes through the log.
func ExtendedTxn(
	ctx context.Context, conn grpc.ClientConnInterface, request *pb.TxnRequest, options ...grpc.CallOption,
) (*pb.TxnResponse, error) {
	reply := new(pb.TxnResponse)
	if err := conn.Invoke(ctx, ExtendedTxnPath, request, reply, options...); err != nil {
		return nil, err
	}
	return reply, nil
}

// HandleExtendedTxn returns the server's side of [ExtendedTxn], for [Service].
func HandleExtendedTxn(serve func(context.Context, *pb.TxnRequest) (*pb.TxnResponse, error)) grpc.MethodDesc {
	//nolint:revive // gRPC's order of parameters
	handler := func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		request := new(pb.TxnRequest)
		if err := decode(request); err != nil {
			return nil, err
		}
		return serve(ctx, request)
	}
	return grpc.MethodDesc{MethodName: extendedTxnName, Handler: handler}
}

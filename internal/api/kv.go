package api

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/rpc"
	"github.com/swapline/swapline/internal/serve/guard"
	"github.com/swapline/swapline/internal/serve/read"
	"github.com/swapline/swapline/internal/state"
)

type kvService struct {
	pb.UnimplementedKVServer
	*server
}

// answerHealthReadHere refuses a health check unless this replica is healthy, and otherwise keeps it from peers.
func (s *server) answerHealthReadHere(_ context.Context, request *pb.RangeRequest) error {
	if !isHealthCheck(request) {
		return nil
	}
	if err := s.replica.Self().Healthy(read.Linearizable); err != nil {
		return err
	}
	request.Serializable = true // the file has just been found current
	return nil
}

func (s kvService) Range(ctx context.Context, request *pb.RangeRequest) (*pb.RangeResponse, error) {
	if len(request.RangeEnd) > 0 && state.InKeyOrder(request) {
		if err := s.limits.Validate(request); err != nil {
			return nil, err
		}
		return nil, s.list(ctx, request, nil)
	}
	return queryKeys[*pb.RangeResponse](ctx, s.server, request, consistencyOf(request.Serializable))
}

func (s kvService) Put(ctx context.Context, request *pb.PutRequest) (*pb.PutResponse, error) {
	return write[*pb.PutResponse](ctx, s.server, request)
}

func (s kvService) DeleteRange(ctx context.Context, request *pb.DeleteRangeRequest) (*pb.DeleteRangeResponse, error) {
	return write[*pb.DeleteRangeResponse](ctx, s.server, request)
}

// precheckTxn treats a transaction that only reads like a Range: it does not wait for a doubtful token.
func (s *server) precheckTxn(ctx context.Context, request *pb.TxnRequest) error {
	call := rpc.StreamOf(ctx)
	if atCutOffFallback(s.replica.Verdict(), call) && (!state.ReadOnly(request) || !state.Serializable(request)) {
		return call.GiveBackLater()
	}
	if !state.ReadOnly(request) {
		return nil
	}
	if s.tokens.Unsure(tokenOf(call)) {
		return repeatable(call, read.ErrBehind)
	}
	return s.limits.Validate(request)
}

func (s kvService) Txn(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	if state.ReadOnly(request) {
		reply, err := queryKeys[*pb.TxnResponse](ctx, s.server, request, consistencyOf(state.Serializable(request)))
		return reply, repeatable(rpc.StreamOf(ctx), err)
	}
	return write[*pb.TxnResponse](ctx, s.server, request)
}

func (s kvService) Compact(ctx context.Context, request *pb.CompactionRequest) (*pb.CompactionResponse, error) {
	return write[*pb.CompactionResponse](ctx, s.server, request)
}

// queryKeys has a query with ranges in it wait behind its user's flood.
func queryKeys[R response](ctx context.Context, s *server, request proto.Message, consistency read.Consistency) (none R, _ error) {
	if !read.IsOneKey(request) {
		var ticket guard.Ticket
		if err := s.guard.AdmitList(ctx, &ticket, s.credential(ctx), request, rpc.StreamOf(ctx).Claim().Pool()); err != nil {
			return none, err
		}
		defer s.guard.EndList(&ticket)
	}
	reply, err := query[R](ctx, s, request, consistency)
	if s.wouldShun(rpc.StreamOf(ctx), err) {
		err = s.readAgain(ctx, request, func(ctx context.Context) (err error) {
			reply, err = query[R](ctx, s, request, consistency)
			return err
		})
	}
	return reply, err
}

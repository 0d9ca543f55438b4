package api

import (
	"context"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/replica"
	"github.com/swapline/swapline/internal/state"
)

type kvService struct {
	pb.UnimplementedKVServer
	*server
}

func (s kvService) Range(ctx context.Context, request *pb.RangeRequest) (*pb.RangeResponse, error) {
	return read[*pb.RangeResponse](ctx, s.server, request, consistencyOf(request.Serializable))
}

func (s kvService) Put(ctx context.Context, request *pb.PutRequest) (*pb.PutResponse, error) {
	return write[*pb.PutResponse](ctx, s.server, request)
}

func (s kvService) DeleteRange(ctx context.Context, request *pb.DeleteRangeRequest) (*pb.DeleteRangeResponse, error) {
	return write[*pb.DeleteRangeResponse](ctx, s.server, request)
}

func (s kvService) Txn(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	if state.ReadOnly(request) {
		return read[*pb.TxnResponse](ctx, s.server, request, consistencyOf(state.Serializable(request)))
	}
	return write[*pb.TxnResponse](ctx, s.server, request)
}

func (s kvService) Compact(ctx context.Context, request *pb.CompactionRequest) (*pb.CompactionResponse, error) {
	return write[*pb.CompactionResponse](ctx, s.server, request)
}

// RangeStream reads every chunk from one view, so neither compaction nor a swap can cut it short.
func (s kvService) RangeStream(request *pb.RangeRequest, stream pb.KV_RangeStreamServer) error {
	ctx := stream.Context()
	send := func(chunk *pb.RangeResponse) error {
		if chunk.Header != nil {
			s.sign(chunk.Header)
		}
		return stream.Send(&pb.RangeStreamResponse{RangeResponse: chunk})
	}
	view, err := s.replica.Pin(consistencyOf(request.Serializable))
	if errors.Is(err, replica.ErrBehind) {
		whole, err := s.Range(ctx, request)
		if err != nil {
			return err
		}
		return send(whole)
	}
	if err != nil {
		return err
	}
	defer view.Release()
	return s.streams.servePinned(ctx, view.Expired(), func() error {
		return state.RangeStream(ctx, view, s.credential(ctx), request, send)
	})
}

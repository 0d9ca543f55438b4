package api

import (
	"context"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/serve/read"
	"github.com/swapline/swapline/internal/state"
)

type kvService struct {
	pb.UnimplementedKVServer
	*server
}

func (s kvService) Range(ctx context.Context, request *pb.RangeRequest) (*pb.RangeResponse, error) {
	if isHealthCheck(request) {
		if err := s.replica.Healthy(read.Linearizable); err != nil {
			return nil, err
		}
		request.Serializable = true // the file has just been found current
	}
	return query[*pb.RangeResponse](ctx, s.server, request, consistencyOf(request.Serializable))
}

func (s kvService) Put(ctx context.Context, request *pb.PutRequest) (*pb.PutResponse, error) {
	return write[*pb.PutResponse](ctx, s.server, request)
}

func (s kvService) DeleteRange(ctx context.Context, request *pb.DeleteRangeRequest) (*pb.DeleteRangeResponse, error) {
	return write[*pb.DeleteRangeResponse](ctx, s.server, request)
}

func (s kvService) Txn(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	if state.ReadOnly(request) {
		return query[*pb.TxnResponse](ctx, s.server, request, consistencyOf(state.Serializable(request)))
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
	view, err := s.reads.Pin(consistencyOf(request.Serializable))
	behind := errors.Is(err, read.ErrBehind)
	if err == nil {
		defer view.Release()
		err = s.streams.servePinned(ctx, view.Expired(), func() error {
			return state.RangeStream(ctx, view, s.credential(ctx), request, send)
		})
	}
	if !behind && (!request.Serializable || !read.Provisional(err)) {
		return err
	}
	whole, err := s.Range(ctx, request) // nothing has been sent yet
	if err != nil {
		return err
	}
	return send(whole)
}

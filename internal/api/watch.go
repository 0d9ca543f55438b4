package api

import (
	"errors"
	"io"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

type watchService struct {
	pb.UnimplementedWatchServer
	*server
}

func (s watchService) Watch(stream pb.Watch_WatchServer) error {
	ctx := stream.Context()
	return s.streams.serve(ctx, func(open *openStream) error {
		watches := s.replica.Watches().Open(s.credential(ctx), watchSink{open, s.server, stream})
		defer watches.Close()
		for {
			request, err := stream.Recv()
			switch {
			case err == nil:
				watches.Handle(request)
			case errors.Is(err, io.EOF): // the client has no more requests, but is still listening
				<-ctx.Done()
				return rpctypes.ErrGRPCWatchCanceled
			case status.Code(err) == codes.Canceled:
				return rpctypes.ErrGRPCWatchCanceled
			default:
				return err
			}
		}
	})
}

type watchSink struct {
	*openStream
	server *server
	stream pb.Watch_WatchServer
}

func (s watchSink) Send(response *pb.WatchResponse) error {
	s.server.sign(response.Header)
	return s.stream.Send(response)
}

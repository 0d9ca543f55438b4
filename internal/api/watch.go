package api

import (
	"errors"
	"io"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/rpc"
)

type watchService struct {
	pb.UnimplementedWatchServer
	*server
}

func (s watchService) Watch(stream pb.Watch_WatchServer) error {
	call := rpc.StreamOf(stream.Context())
	watches := s.replica.Watches().Open(s.credentialOf(call), watchSink{call, s.server})
	return s.streams.park(call, func() error {
		request, err := stream.Recv()
		if err == nil {
			watches.Handle(request)
		}
		if errors.Is(err, io.EOF) {
			return nil // the client has no more requests, but is still listening
		}
		return err
	}, watches.Close)
}

type watchSink struct {
	call   *rpc.Stream
	server *server
}

func (s watchSink) Send(response *pb.WatchResponse) error {
	s.server.sign(response.Header)
	return s.call.SendMsg(response)
}

func (s watchSink) End(err error) { s.call.End(asStatus(err)) }

package api

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
)

// busyLogins refuses the second login, which is the one that opens a watch stream.
type busyLogins struct {
	pb.UnimplementedAuthServer
	pb.UnimplementedWatchServer
	refusal error
	logins  atomic.Int32
}

func (b *busyLogins) Authenticate(context.Context, *pb.AuthenticateRequest) (*pb.AuthenticateResponse, error) {
	if b.logins.Add(1) == 2 {
		return nil, b.refusal
	}
	return &pb.AuthenticateResponse{Token: "token"}, nil
}

func (*busyLogins) Watch(stream pb.Watch_WatchServer) error {
	_, _ = stream.Recv()
	_ = stream.Send(&pb.WatchResponse{Header: &pb.ResponseHeader{}, Created: true})
	_ = stream.Send(&pb.WatchResponse{Header: &pb.ResponseHeader{}, Events: []*mvccpb.Event{{Kv: &mvccpb.KeyValue{}}}})
	<-stream.Context().Done()
	return nil
}

func TestTheGoClientKeepsItsWatchOnlyIfALoginIsPostponed(t *testing.T) {
	overload := rpctypes.ErrGRPCRequestTooManyRequests
	for refusal, keeps := range map[error]bool{overload: false, postponeLogin(overload): true} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		stub, server := &busyLogins{refusal: refusal}, grpc.NewServer()
		pb.RegisterAuthServer(server, stub)
		pb.RegisterWatchServer(server, stub)
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)

		client, err := clientv3.New(clientv3.Config{
			Endpoints: []string{listener.Addr().String()}, Username: "user", Password: "password", Logger: zap.NewNop(),
		})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = client.Close() })
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		if heard := <-client.Watch(ctx, "key"); (len(heard.Events) == 1) != keeps {
			t.Errorf("after %q the watch got %d events and the error %v", refusal, len(heard.Events), heard.Err())
		}
		cancel()
	}
}

package client_test

import (
	"fmt"
	"net"
	"runtime"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/certs/certstest"
	"github.com/swapline/swapline/internal/lab/client"
	"github.com/swapline/swapline/internal/lab/dataset"
)

// A backlog answers a watch with the same large response, so many times.
type backlog struct {
	pb.UnimplementedWatchServer
	response  *pb.WatchResponse
	responses int
}

func (b backlog) Watch(stream pb.Watch_WatchServer) error {
	var encoded grpc.PreparedMsg
	_, err := stream.Recv()
	if err == nil {
		err = stream.Send(&pb.WatchResponse{Header: b.response.Header, Created: true})
	}
	if err == nil {
		err = encoded.Encode(stream, b.response)
	}
	for i := 0; i < b.responses && err == nil; i++ {
		err = stream.SendMsg(&encoded)
	}
	<-stream.Context().Done()
	return err
}

func serveBacklog(b *testing.B) client.Target {
	const events, valueBytes = 280, 870 // as in an excerpt of the Kubernetes fleet's
	response := &pb.WatchResponse{Header: &pb.ResponseHeader{Revision: events}}
	for i := range int64(events) {
		key := fmt.Appendf(nil, "/bench/config/%015d", i)
		kv := &mvccpb.KeyValue{Key: key, ModRevision: i + 1, Value: dataset.Text(1, valueBytes)}
		response.Events = append(response.Events, &mvccpb.Event{Kv: kv, PrevKv: kv})
	}
	b.SetBytes(int64(proto.Size(response)))
	authority := certstest.Authority(b, "authority")
	certificate := authority.Issue(b, "server").Certificate
	secure := credentials.NewServerTLSFromCert(&certificate)
	server := grpc.NewServer(grpc.Creds(secure), grpc.WriteBufferSize(256<<10))
	pb.RegisterWatchServer(server, backlog{response: response, responses: b.N})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		b.Fatal(err)
	}
	go func() { _ = server.Serve(listener) }()
	b.Cleanup(server.Stop)
	endpoint := "https://" + listener.Addr().String()
	return client.Target{Endpoints: []string{endpoint}, CAFile: certstest.Bundle(b, authority)}
}

// BenchmarkBacklog is how fast each client takes one watch's events under TLS, without checking them.
// The load generator, which does check them, should be no faster than clientv3.
func BenchmarkBacklog(b *testing.B) {
	defer runtime.KeepAlive(make([]byte, 256<<20)) // an API server's heap is large, so its collections are rare
	b.Run("clientv3", func(b *testing.B) {
		stock, err := serveBacklog(b).Client()
		if err != nil {
			b.Fatal(err)
		}
		defer stock.Close()
		responses := stock.Watch(b.Context(), "/", clientv3.WithPrefix())
		b.ResetTimer()
		for range b.N {
			<-responses
		}
	})
	for _, apart := range []bool{false, true} {
		b.Run(fmt.Sprint("lean/apart=", apart), func(b *testing.B) {
			c, left, done := dial(b, serveBacklog(b), false), 1+b.N, make(chan struct{})
			b.ResetTimer()
			c.loop.Post(func() {
				if apart {
					client.ReadApart(c.conn)
				}
				c.conn.Open(pb.Watch_Watch_FullMethodName, &pb.WatchResponse{}, func(proto.Message, error) {
					left--
					if left == 0 {
						close(done)
					}
				}).Send(&pb.WatchRequest{})
			})
			<-done
		})
	}
}

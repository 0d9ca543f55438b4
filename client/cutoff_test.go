package client_test

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"

	"github.com/swapline/swapline/client"
)

// A cutOffReplica confirms a watch and has no events for it. It ends the first stream, and keeps those that return.
type cutOffReplica struct {
	pb.UnimplementedWatchServer
	streams, open atomic.Int32
}

func (r *cutOffReplica) Watch(stream pb.Watch_WatchServer) error {
	r.open.Add(1)
	defer r.open.Add(-1)
	request, err := stream.Recv()
	if err != nil {
		return err
	}
	header := &pb.ResponseHeader{ClusterId: 1, Revision: 2}
	err = stream.Send(&pb.WatchResponse{Header: header, WatchId: request.GetCreateRequest().WatchId, Created: true})
	if err != nil {
		return err
	}
	if r.streams.Add(1) > 1 {
		<-stream.Context().Done()
		return nil
	}
	time.Sleep(3 * time.Second)
	return status.Error(codes.Unavailable, "this replica cannot keep the watch up to date")
}

func TestAWatchLeavesACutOffReplicaThoughTheNextDialIsSlow(t *testing.T) {
	onStage(t, func(t *testing.T, s *stage, _ *client.Client) {
		replica, listener, server := new(cutOffReplica), bufconn.Listen(1<<20), grpc.NewServer()
		pb.RegisterWatchServer(server, replica)
		go func() { _ = server.Serve(listener) }()
		defer server.Stop()

		config := s.Config
		config.Endpoints = []string{"cut-off:1", "a:1"}
		config.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			if address == "cut-off:1" {
				return listener.DialContext(ctx)
			}
			if replica.streams.Load() == 0 {
				return nil, errors.New("the watch is to begin at the other")
			}
			time.Sleep(200 * time.Millisecond)
			return s.dial(ctx, network, address)
		}
		conn, err := client.NewConn(config)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		openWatch(t, conn)
		time.Sleep(4 * time.Second)
		if replica.open.Load() > 0 {
			t.Error("a second after it was sent away, the watch is still at that replica")
		}
	})
}

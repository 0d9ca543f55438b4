package proxy_test

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/test/bufconn"

	"github.com/swapline/swapline/client"
	"github.com/swapline/swapline/internal/lab/knownbug"
	"github.com/swapline/swapline/internal/proxy"
	"github.com/swapline/swapline/internal/wait/waittest"
)

// A lessor answers keep-alives, and no put.
type lessor struct {
	pb.UnimplementedLeaseServer
	pb.UnimplementedKVServer
}

func (lessor) LeaseKeepAlive(stream pb.Lease_LeaseKeepAliveServer) error {
	for {
		request, err := stream.Recv()
		if err == nil {
			err = stream.Send(&pb.LeaseKeepAliveResponse{Header: &pb.ResponseHeader{ClusterId: 1}, ID: request.ID, TTL: 3})
		}
		if err != nil {
			return err
		}
	}
}

// A slowConn sends 10 MB a second.
type slowConn struct{ net.Conn }

func (c slowConn) Write(b []byte) (int, error) {
	time.Sleep(time.Duration(len(b)) * 100 * time.Nanosecond)
	return c.Conn.Write(b)
}

// The caller's gRPC gives each of its calls a frame of 16 KiB in turn, before the proxy can refuse any.
func TestACallersFloodDelaysNoKeepAliveOfItsOwn(t *testing.T) {
	waittest.Bubble(t, func(t *testing.T) {
		var running sync.WaitGroup
		defer running.Wait()
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		front, back, replica := bufconn.Listen(1<<20), bufconn.Listen(1<<20), grpc.NewServer()
		pb.RegisterLeaseServer(replica, lessor{})
		pb.RegisterKVServer(replica, lessor{})
		grpc_health_v1.RegisterHealthServer(replica, health.NewServer())
		running.Go(func() { _ = replica.Serve(back) })
		defer replica.Stop()
		config := client.Config{
			Endpoints: []string{"a:1"}, NoDiscovery: true, Logger: slog.New(slog.DiscardHandler),
			Dial: func(ctx context.Context, _, _ string) (net.Conn, error) { return back.DialContext(ctx) },
		}
		running.Go(func() { _ = proxy.Serve(ctx, config, false, front) }) // its callers would see a failure
		f := fixture{t: t}
		conn, err := grpc.NewClient("passthrough:///proxy", grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
				conn, err := front.DialContext(ctx)
				return slowConn{conn}, err
			}))
		f.check(err)
		defer conn.Close()
		stream, err := pb.NewLeaseClient(conn).LeaseKeepAlive(ctx)
		f.check(err)
		renew := func() time.Duration {
			began := time.Now()
			f.check(stream.Send(&pb.LeaseKeepAliveRequest{ID: 1}))
			f.check(errorOf(stream.Recv()))
			return time.Since(began)
		}
		renew()

		large := &pb.PutRequest{Key: []byte("k"), Value: make([]byte, 32<<10)}
		for range 2000 {
			running.Go(func() { _, _ = pb.NewKVClient(conn).Put(ctx, large) })
		}
		time.Sleep(100 * time.Millisecond)
		var fault error
		if took := renew(); took > time.Second {
			fault = fmt.Errorf("a keep-alive took %v", took)
		}
		knownbug.Fails(t, fault)
	})
}

package proxy_test

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/test/bufconn"

	"github.com/swapline/swapline/client"
	"github.com/swapline/swapline/internal/proxy"
	"github.com/swapline/swapline/internal/wait/waittest"
)

func TestOnlySoManyBytesWaitForAStoreThatIsDown(t *testing.T) {
	waittest.Bubble(t, func(t *testing.T) {
		var running sync.WaitGroup
		defer running.Wait()
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		listener := bufconn.Listen(1 << 20)
		down := func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("the store is down") }
		config := client.Config{Endpoints: []string{"a:1"}, Dial: down, Logger: slog.New(slog.DiscardHandler)}
		running.Go(func() { _ = proxy.Serve(ctx, config, false, listener) }) // its callers would see a failure
		conn, err := grpc.NewClient("passthrough:///proxy", grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }))
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()

		const puts = 80
		large := &pb.PutRequest{Key: []byte("k"), Value: make([]byte, 1<<20)}
		for range 2 { // the room comes back
			brief, cancel := context.WithTimeout(ctx, 10*time.Second)
			var waiting atomic.Int32
			for range puts {
				running.Go(func() {
					waiting.Add(1)
					if _, err := pb.NewKVClient(conn).Put(brief, large); errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) {
						waiting.Add(-1)
					}
				})
			}
			time.Sleep(time.Second)
			if waiting.Load() != 63 {
				t.Errorf("%d of %d puts of over 1 MiB wait", waiting.Load(), puts)
			}
			stream, _ := pb.NewWatchClient(conn).Watch(brief) // a failure shows in Recv
			create := &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: large.Value}}
			running.Go(func() {
				_ = stream.Send(&pb.WatchRequest{RequestUnion: create})
				if _, err := stream.Recv(); brief.Err() == nil && errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) {
					t.Error("a watch stream has ended for the others' bytes")
				}
			})
			login := &pb.AuthenticateRequest{Password: strings.Repeat("x", 100<<10)}
			if _, err := pb.NewAuthClient(conn).Authenticate(brief, login); !errors.Is(err, rpctypes.ErrGRPCRequestTooLarge) {
				t.Errorf("a large login got %v", err)
			}
			_, err := pb.NewKVClient(conn).Range(brief, new(pb.RangeRequest))
			if errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) {
				t.Error("a read was refused for the others' bytes")
			}
			cancel()
			time.Sleep(time.Second)
		}
	})
}

func TestACompressedRequestCountsAtItsFullSize(t *testing.T) {
	f := start(t, false)
	conn := f.overTCP(clientv3.Config{}).ActiveConnection()
	kv, compress := pb.NewKVClient(conn), grpc.UseCompressor("gzip")
	put := &pb.PutRequest{Key: []byte("k"), Value: make([]byte, 5000)}
	f.check(errorOf(kv.Put(f.ctx, put, compress)))
	got, err := kv.Range(f.ctx, &pb.RangeRequest{Key: put.Key}, compress)
	if err != nil || len(got.Kvs[0].Value) != len(put.Value) {
		t.Errorf("the read got %v and %v", got, err)
	}
	login := &pb.AuthenticateRequest{Name: strings.Repeat("x", 1<<20)}
	_, err = pb.NewAuthClient(conn).Authenticate(f.ctx, login, compress)
	if !errors.Is(err, rpctypes.ErrGRPCRequestTooLarge) {
		t.Errorf("a large login got %v", err)
	}
}

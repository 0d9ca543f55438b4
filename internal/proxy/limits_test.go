package proxy_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/swapline/swapline/client"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/knownbug"
	"github.com/swapline/swapline/internal/wait"
)

// A countedConn adds up what it reads.
type countedConn struct {
	net.Conn
	read *atomic.Int64
}

func (c countedConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.read.Add(int64(n))
	return n, err
}

// The caller reads nothing, so all that the proxy takes from the replica stays in it, but for one window.
func TestTheProxyHoldsLittleOfALargeReplyForASlowCaller(t *testing.T) {
	const window, promised, keys = 64 << 10, 2500 << 10, 8
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Size: 1})
	var taken atomic.Int64
	f := serve(t, client.Config{
		Endpoints: c.Endpoints(), Logger: slog.New(slog.DiscardHandler),
		Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, address)
			return countedConn{conn, &taken}, err
		},
	}, false)
	direct, value := clustertest.Client(t, clientv3.Config{Endpoints: c.Endpoints()}), make([]byte, 1<<20)
	for i := range keys {
		f.check(errorOf(rand.Read(value)))
		f.check(errorOf(direct.Put(f.ctx, fmt.Sprint("k", i), string(value))))
	}
	conn, err := grpc.NewClient(f.tcpAddress,
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(window))
	f.check(err)
	defer conn.Close()
	call, err := conn.NewStream(f.ctx, new(grpc.StreamDesc), pb.KV_Range_FullMethodName)
	f.check(err)
	f.check(call.SendMsg(&pb.RangeRequest{Key: []byte("k"), RangeEnd: []byte("l")}))
	var fault error
	for fault == nil && wait.Sleep(f.ctx, 10*time.Millisecond) {
		if held := taken.Load() - window; held > 2*promised {
			fault = fmt.Errorf("the proxy holds %d bytes", held)
		}
	}
	knownbug.Fails(t, fault)
}

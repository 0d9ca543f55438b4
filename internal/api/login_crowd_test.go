//go:build faults

package api_test

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/wait"
)

func TestWaitingLoginsLeaveRoomForOtherCalls(t *testing.T) {
	const logins, connections = 33_000, 10
	h := start(t, cluster.Options{Size: 1})
	n := h.Node(0)
	h.enableAuth(h.client(n))
	root := h.loginOnce(n, "root")
	endless := b64("$2a$30$" + strings.Repeat("a", 53)) // a hash that takes hours to check
	must(pb.NewAuthClient(n.Conn()).UserAdd(root, &pb.AuthUserAddRequest{Name: "slow", HashedPassword: endless}))

	ctx, stop := context.WithCancel(h.ctx)
	var crowd sync.WaitGroup
	defer crowd.Wait()
	defer stop()
	for range connections {
		conn := must(grpc.NewClient(strings.TrimPrefix(n.ClientURL, "http://"), grpc.WithTransportCredentials(insecure.NewCredentials())))
		t.Cleanup(func() { _ = conn.Close() })
		for range logins / connections {
			crowd.Go(func() {
				for again := true; again; again = wait.Sleep(ctx, 200*time.Millisecond) {
					_, _ = pb.NewAuthClient(conn).Authenticate(ctx, &pb.AuthenticateRequest{Name: "slow", Password: "wrong"})
				}
			})
		}
		time.Sleep(100 * time.Millisecond)
	}
	h.expect("fill the places", n.WaitMetric(h.ctx, "go_goroutines", 32_768), nil)
	time.Sleep(4 * time.Second) // for the strain of their arrival to pass

	kv := pb.NewKVClient(n.Conn())
	h.expect("a read", second(kv.Range(root, &pb.RangeRequest{Key: []byte("k")})), nil)
	h.expect("a write", second(kv.Put(root, &pb.PutRequest{Key: []byte("k")})), nil)
	login := &pb.AuthenticateRequest{Name: "root", Password: password}
	for range 20 {
		h.expect("a login with a token", second(pb.NewAuthClient(n.Conn()).Authenticate(root, login)), nil)
	}
}

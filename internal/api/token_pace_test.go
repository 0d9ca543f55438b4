package api_test

import (
	"errors"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// Promises: access-5.
func TestATokenInUseLastsAtAReplicaWithALongerTTL(t *testing.T) {
	h := start(t, cluster.Options{Size: 2, NodeFlags: func(i int) []string {
		if i == 0 {
			return []string{"--auth-token-ttl=5"}
		}
		return nil
	}})
	h.enableAuth(h.client(h.Node(0)))
	token := must(h.client(h.Node(0)).Authenticate(h.ctx, "root", password)).Token
	ctx, kv := metadata.AppendToOutgoingContext(h.ctx, rpctypes.TokenFieldNameGRPC, token), pb.NewKVClient(h.Node(1).Conn())
	read := func() error { return second(kv.Range(ctx, &pb.RangeRequest{Key: []byte("k")})) }
	for began := time.Now(); time.Since(began) < 10*time.Second; time.Sleep(100 * time.Millisecond) {
		if errors.Is(read(), rpctypes.ErrGRPCInvalidAuthToken) {
			t.Fatalf("the token ended after %v", time.Since(began))
		}
	}
	h.expect("read", cluster.Poll(h.ctx, read), nil)
}

package api_test

import (
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// npm's etcd3 sends a write again after Unavailable.
func TestNodeIsNotToldToRepeatAWriteWhoseOutcomeIsUnknown(t *testing.T) {
	h := start(t, cluster.Options{Size: 2})
	leader, follower := must(h.Leader(h.ctx)), h.follower()
	conn := must(grpc.NewClient(strings.TrimPrefix(leader.ClientURL, "http://"),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithUserAgent("grpc-node-js/1.9.0")))
	defer conn.Close()
	node, put := pb.NewKVClient(conn), &pb.PutRequest{Key: []byte("key")}
	must(node.Put(h.ctx, put))
	follower.Pause()
	var err error
	for err == nil { // the signal takes a moment
		_, err = node.Put(h.ctx, put)
	}
	// A leader that has noticed already refuses the write, which is safe to repeat.
	if status.Code(err) != codes.DataLoss {
		h.expect("a write that no majority saved", err, rpctypes.ErrNoLeader)
	}
}

package api_test

import (
	"context"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// Promises: lease-7.
func TestADeniedKeepAliveLetsAGoClientsOthersPass(t *testing.T) {
	h := start(t, cluster.Options{Size: 1})
	n := h.Node(0)
	h.enableAuth(h.client(n))
	root := h.login("root", n)
	mine, theirs := must(root.Grant(h.ctx, 600)).ID, must(root.Grant(h.ctx, 600)).ID
	must(root.Put(h.ctx, "theirs", "v", clientv3.WithLease(theirs)))
	plain := h.loginOnce(n, "machine")
	inGo := metadata.AppendToOutgoingContext(plain, rpctypes.MetadataClientAPIVersionKey, "3.7")
	for name, c := range map[string]struct {
		client  context.Context
		sent    []clientv3.LeaseID
		answers int
	}{
		"denied first":                  {inGo, []clientv3.LeaseID{theirs, mine, mine}, 2},
		"denied twice":                  {inGo, []clientv3.LeaseID{mine, theirs, mine, theirs, mine}, 3},
		"denied alone":                  {inGo, []clientv3.LeaseID{theirs}, 0},
		"a client that counts on order": {plain, []clientv3.LeaseID{mine, theirs, mine}, 1},
	} {
		stream := must(pb.NewLeaseClient(n.Conn()).LeaseKeepAlive(c.client))
		n.Pause() // so that they arrive together
		time.Sleep(50 * time.Millisecond)
		for _, id := range c.sent {
			h.expect(name, stream.Send(&pb.LeaseKeepAliveRequest{ID: int64(id)}), nil)
		}
		time.Sleep(100 * time.Millisecond)
		n.Resume()
		for range c.answers {
			if answer, err := stream.Recv(); answer.GetID() != int64(mine) || answer.GetTTL() != 600 {
				t.Fatalf("%s: got %v, %v; want a renewal of the permitted lease", name, answer, err)
			}
		}
		h.expect(name, second(stream.Recv()), rpctypes.ErrPermissionDenied)
	}
}

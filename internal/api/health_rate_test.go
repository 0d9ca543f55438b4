package api_test

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/admin"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/state/quota"
)

func TestAReadOfTheKeyHealthCountsAgainstARateLimit(t *testing.T) {
	h := start(t, cluster.Options{Size: 1})
	conn := h.client(h.Node(0)).ActiveConnection()
	must(admin.ChangeQuota.Call(h.ctx, conn, quota.Change{Rate: &quota.Rate{Pattern: []byte("health"), Writes: quota.Unlimited}}))
	if _, err := pb.NewKVClient(conn).Range(h.ctx, &pb.RangeRequest{Key: []byte("health")}); status.Code(err) != codes.ResourceExhausted {
		t.Errorf("with no reads allowed, it got the code %v", status.Code(err))
	}
}

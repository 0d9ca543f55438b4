package scenarios

import (
	"context"
	"sync"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// The link is too slow for any of the large replies to arrive, so a refusal must have come before its reply was sent.
func TestFetchingReplicaChargesASortedReplyBeforeAPeerSendsIt(t *testing.T) {
	f := startFetching(t, func(f fetching) { f.fill(f.leader, "small/", 200, 1500) }, nothing)
	sorted := func(name string) *pb.RangeRequest {
		request := prefix(name)
		request.SortTarget, request.SortOrder = pb.RangeRequest_VALUE, pb.RangeRequest_DESCEND
		return request
	}
	f.sameList(f.list(f.behind, sorted("small/")), f.list(f.leader, sorted("small/")))

	ctx, refused := context.WithCancel(f.within(patience / 4))
	defer refused()
	var lists sync.WaitGroup
	for range 24 {
		lists.Go(func() {
			if _, err := pb.NewKVClient(f.behind.Conn()).Range(ctx, sorted("filler/")); status.Code(err) == codes.ResourceExhausted {
				refused()
			}
		})
	}
	if lists.Wait(); ctx.Err() != context.Canceled {
		t.Error("no list was refused while their replies were still to come")
	}
}

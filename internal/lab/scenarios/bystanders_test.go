//go:build faults || external

package scenarios

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// Promises: read-8.
func TestAClientThatLeaksWatchersIsRefusedAndNoOther(t *testing.T) {
	s := layOut(t, cluster.Options{Size: 1, Env: []string{"GOMEMLIMIT=128MiB"}})
	s.must(s.StartAll())
	s.whole(s.Node(0))
	open := func() pb.Watch_WatchClient {
		stream, err := pb.NewWatchClient(s.ownConn(s.Node(0))).Watch(s.within(patience))
		s.must(err)
		return stream
	}
	ask := func(stream pb.Watch_WatchClient, request *pb.WatchRequest) *pb.WatchResponse {
		s.must(stream.Send(request))
		reply, err := stream.Recv()
		s.must(err)
		return reply
	}
	create := func(i int) *pb.WatchRequest {
		key := fmt.Appendf(nil, "%06d%s", i, strings.Repeat("k", 30_000))
		return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: key}}}
	}
	leaky := open()
	for i := 0; !ask(leaky, create(i)).Canceled; i++ {
		if i > 2000 {
			t.Fatal("its watchers fill the heap's limit, and none is refused")
		}
	}
	ask(leaky, &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{}}})
	for name, stream := range []pb.Watch_WatchClient{leaky, open()} {
		if reply := ask(stream, create(0)); reply.Canceled {
			t.Errorf("client %d is refused, though it has room: %s", name, reply.CancelReason)
		}
	}
}

func TestAStopLetsAStreamedScanFinish(t *testing.T) {
	s := start(t, 1)
	n := s.Node(0)
	s.fill(n, "k/", 20, 64<<10)
	want := s.list(n, prefix("k/"))
	finish := s.beginScan(n, prefix("k/"))
	stopped, ctx := make(chan error, 1), s.within(patience)
	go func() { stopped <- n.Terminate(ctx) }()
	s.awaitLog(n, "msg=stopping")
	time.Sleep(600 * time.Millisecond)
	finish(want)
	s.must(<-stopped)
}

// Once the links are back, the replica's own file and every other peer have compacted the scan's state.
//
// Promises: read-7.
func TestForwardedScanGoesOnFromItsPeerAfterAShortCut(t *testing.T) {
	f := startFetching(t, nothing, nothing)
	want := f.list(f.leader, prefix("filler/"))
	finish := f.beginScan(f.behind, prefix("filler/"))
	f.fill(f.leader, "filler/", fillerValues, 10)
	f.compact(f.leader)
	f.finish()
	f.converged(f.Nodes()...)
	f.Partition(cluster.Reset, f.behind)
	defer time.AfterFunc(500*time.Millisecond, f.Heal).Stop()
	finish(want)
}

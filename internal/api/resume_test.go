package api_test

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// Go clients before 3.4.25 and 3.5.8 resume at a progress notification's revision, and not after it.
//
// Promises: watch-1.
func TestAStopSendsNoProgressAtTheRevisionOfTheLastEvent(t *testing.T) {
	h := start(t, cluster.Options{Size: 1})
	n := h.Node(0)
	stream := must(pb.NewWatchClient(n.Conn()).Watch(metadata.AppendToOutgoingContext(h.ctx, rpctypes.MetadataClientAPIVersionKey, "3.4")))
	watch := func(key string) int64 {
		h.expect("watch", stream.Send(watchRequest(key)), nil)
		return must(stream.Recv()).WatchId
	}
	busy, quiet := watch("busy"), watch("quiet")
	revision := must(h.client(n).Put(h.ctx, "busy", "v")).Header.Revision
	must(stream.Recv())
	h.expect("stop", n.Terminate(h.ctx), nil)
	progress := map[int64]int64{}
	for response, err := stream.Recv(); err == nil; response, err = stream.Recv() {
		progress[response.WatchId] = response.Header.Revision
	}
	if progress[busy] != 0 || progress[quiet] != revision {
		t.Errorf("after an event at %d, its watcher got progress at %d, and the other at %d", revision, progress[busy], progress[quiet])
	}
}

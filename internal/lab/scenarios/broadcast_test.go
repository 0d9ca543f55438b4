//go:build faults || external

package scenarios

import (
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

// Promises: watch-8.
func TestLargeDeletionIsHeldOnceForAllItsWatchers(t *testing.T) {
	const keys, keyBytes, watchers = 2000, 1000, 100
	s := start(t, 1)
	n := s.Node(0)
	s.fill(n, fmt.Sprintf("k/%0*d", keyBytes, 0), keys, 1)
	doomed := prefix("k/")
	var streams []pb.Watch_WatchClient
	for range watchers {
		streams = append(streams, s.watch(n, &pb.WatchCreateRequest{Key: doomed.Key, RangeEnd: doomed.RangeEnd}))
	}
	_, err := pb.NewKVClient(s.ownConn(n)).DeleteRange(s.within(patience), &pb.DeleteRangeRequest{Key: doomed.Key, RangeEnd: doomed.RangeEnd})
	s.must(err)

	const queued = "swapline_watch_queued_bytes"
	var first *pb.WatchResponse
	for i, stream := range streams {
		got, err := stream.Recv()
		if s.must(err); i == 0 {
			first = got
			if held := s.metric(n, queued); held > 2*keys*keyBytes {
				t.Errorf("%.0f bytes are held for events of %d", held, proto.Size(got))
			}
		}
		if len(got.Events) != keys || !proto.Equal(got.Events[keys-1], first.Events[keys-1]) {
			t.Fatalf("watcher %d got %d events, or others than the first did", i, len(got.Events))
		}
	}
	s.eventually("the events are let go", func() error {
		if held := s.metric(n, queued); held > 0 {
			return fmt.Errorf("%.0f bytes are held", held)
		}
		return nil
	})
}

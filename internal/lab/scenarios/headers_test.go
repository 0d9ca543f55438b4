//go:build faults || external

package scenarios

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// Some clients resume after the revision in the last header that they saw.
//
// Promises: watch-1.
func TestWatchHeadersClaimOnlyWhatWasDelivered(t *testing.T) {
	s := start(t, 1)
	n := s.Node(0)
	create := &pb.WatchCreateRequest{Key: []byte("large/"), RangeEnd: []byte("large0"), StartRevision: s.put(n, "first", "") + 1}
	slow := s.watch(n, create)
	const values = 200
	s.fill(n, "large/", values, 100<<10)

	replay, err := pb.NewWatchClient(n.Conn()).Watch(s.within(patience))
	s.must(err)
	s.must(replay.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}))
	for name, stream := range map[string]pb.Watch_WatchClient{"a slow watch": slow, "a watch of the past": replay} {
		for delivered := create.StartRevision - 1; delivered < create.StartRevision+values-1; {
			response, err := stream.Recv()
			s.must(err)
			if delivered += int64(len(response.Events)); response.Header.Revision != delivered {
				t.Fatalf("%s has its events through revision %d, under a header of %d", name, delivered, response.Header.Revision)
			}
		}
	}
}

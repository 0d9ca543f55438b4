//go:build faults || external

package scenarios

import (
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
)

// A refused watch ends the stream of npm's etcd3, which then resumes each of its other watches after its last header.
func TestRefusalLeavesNodesQuietWatchAbleToResume(t *testing.T) {
	s := start(t, 1)
	n := s.Node(0)
	conn, err := grpc.NewClient(strings.TrimPrefix(n.ClientURL, "http://"),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithUserAgent("grpc-node-js"))
	s.must(err)
	defer conn.Close()
	stream, err := pb.NewWatchClient(conn).Watch(s.within(patience))
	s.must(err)
	create := func(key, end string) {
		request := &pb.WatchCreateRequest{Key: []byte(key), RangeEnd: []byte(end), ProgressNotify: true} // as that client always asks
		s.must(stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}}))
	}
	create("quiet", "")
	quiet, err := stream.Recv()
	s.must(err)
	s.fill(n, "other/", 10, 1)
	floor := s.put(n, "other", "")
	_, err = pb.NewKVClient(n.Conn()).Compact(s.within(patience), &pb.CompactionRequest{Revision: floor})
	s.must(err)

	create("b", "a") // an empty range
	for told := quiet.Header.Revision; told+1 < floor; {
		response, err := stream.Recv()
		if err != nil {
			t.Fatalf("the stream ended with the quiet watch at revision %d, below the floor of %d: %v", told, floor, err)
		}
		if response.Canceled {
			s.put(n, "quiet", "") // a stream that goes on hears this
		} else if response.WatchId == quiet.WatchId {
			told = response.Header.Revision
		}
	}
}

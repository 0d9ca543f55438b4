//go:build faults || external

package scenarios

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// npm's etcd3 resumes each watch after its last header, so a quiet one needs its progress, which queues behind the others' events.
func TestAStopTellsAnyClientWithABacklogWhereToResume(t *testing.T) {
	s := start(t, 1)
	n := s.Node(0)
	stream, err := pb.NewWatchClient(s.ownConn(n)).Watch(s.within(patience))
	s.must(err)
	create := func(key, end string) *pb.WatchResponse {
		request := &pb.WatchCreateRequest{Key: []byte(key), RangeEnd: []byte(end), ProgressNotify: true}
		s.must(stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}}))
		response, err := stream.Recv()
		s.must(err)
		return response
	}
	quiet := create("quiet", "")
	create("busy/", "busy0")
	s.fill(n, "busy/", 10, 64<<10) // more than the client's window

	stopped, ctx := make(chan error, 1), s.within(patience)
	go func() { stopped <- n.Terminate(ctx) }()
	s.awaitLog(n, "msg=stopping")
	time.Sleep(600 * time.Millisecond)
	for told := quiet.Header.Revision; told == quiet.Header.Revision; {
		response, err := stream.Recv()
		if err != nil {
			t.Fatalf("the stream ended with no progress for the quiet watch: %v", err)
		}
		if response.WatchId == quiet.WatchId {
			told = response.Header.Revision
		}
	}
	s.must(<-stopped)
}

//go:build faults || external

package scenarios

import (
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func (s *stage) watch(n *node, create *pb.WatchCreateRequest) pb.Watch_WatchClient {
	s.t.Helper()
	stream, err := pb.NewWatchClient(n.Conn()).Watch(s.within(2 * patience))
	s.must(err)
	s.must(stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}))
	_, err = stream.Recv()
	s.must(err)
	return stream
}

// revisionsUpTo reads events up to a revision, or until the watch ends as compacted.
func (s *stage) revisionsUpTo(stream pb.Watch_WatchClient, last int64) (revisions []int64, compacted int64) {
	s.t.Helper()
	for compacted == 0 && (len(revisions) == 0 || revisions[len(revisions)-1] < last) {
		reply, err := stream.Recv()
		s.must(err)
		for _, event := range reply.Events {
			revisions = append(revisions, event.Kv.ModRevision)
		}
		compacted = reply.CompactRevision
	}
	return revisions, compacted
}

func span(first, last int64) (revisions []int64) {
	for revision := first; revision <= last; revision++ {
		revisions = append(revisions, revision)
	}
	return revisions
}

// Promises: watch-1.
func TestWatchesContinueAcrossAnInstall(t *testing.T) {
	s := start(t, 3, shortLog...)
	leader, followers := s.roles()
	behind := followers[0]
	first := s.put(leader, "first", "")
	s.converged(s.Nodes()...)
	everything := func(from int64) pb.Watch_WatchClient {
		return s.watch(behind, &pb.WatchCreateRequest{Key: []byte{0}, RangeEnd: []byte{0}, StartRevision: from})
	}
	streams := map[int64]pb.Watch_WatchClient{
		first: everything(first), first + 1: everything(0), first + 100: everything(first + 100), // inside the gap
		first + 450: everything(first + 450), // after the snapshot
	}
	idle := s.watch(behind, &pb.WatchCreateRequest{Key: []byte("last")})

	s.lag(behind)
	s.Heal()
	s.awaitMetric(behind, installs, 1)
	s.fill(leader, "after/", 100, 10)
	last := s.put(leader, "last", "")

	for from, stream := range streams {
		if got, compacted := s.revisionsUpTo(stream, last); !slices.Equal(got, span(from, last)) {
			t.Errorf("the watch from %d to %d got %v, compacted at %d", from, last, got, compacted)
		}
	}
	if got, _ := s.revisionsUpTo(idle, last); got[len(got)-1] != last {
		t.Errorf("the idle watch got %v, want %d", got, last)
	}
}

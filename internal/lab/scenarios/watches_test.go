package scenarios

import (
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// watcher is one watch, which resumes on the same node when its stream ends, as a client's does.
type watcher struct {
	*stage
	conn   *grpc.ClientConn
	create *pb.WatchCreateRequest // StartRevision is where it would resume
	stream pb.Watch_WatchClient
}

// watch watches the keys in [key, end). It reads nothing more until revisionsUpTo.
func (s *stage) watch(conn *grpc.ClientConn, key, end string, from int64) *watcher {
	s.t.Helper()
	w := &watcher{stage: s, conn: conn, create: &pb.WatchCreateRequest{Key: []byte(key), RangeEnd: []byte(end), StartRevision: from, PrevKv: true}}
	s.eventually("a watch starts", w.open)
	return w
}

func (w *watcher) open() (err error) {
	if w.stream, err = pb.NewWatchClient(w.conn).Watch(w.within(5 * patience)); err != nil {
		return err
	}
	_ = w.stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: w.create}}) // Recv reports why it failed
	created, err := w.stream.Recv()
	if err == nil && w.create.StartRevision == 0 {
		w.create.StartRevision = created.Header.Revision + 1
	}
	return err
}

// revisionsUpTo reads events up to a revision, or until the watch ends as compacted.
func (w *watcher) revisionsUpTo(last int64) (revisions []int64, compacted int64) {
	w.t.Helper()
	for compacted == 0 && w.create.StartRevision <= last {
		reply, err := w.stream.Recv()
		if status.Code(err) == codes.Unavailable {
			w.eventually("a watch resumes", w.open)
			continue
		}
		w.must(err)
		for _, event := range reply.Events {
			revisions = append(revisions, event.Kv.ModRevision)
			w.create.StartRevision = event.Kv.ModRevision + 1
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

func TestWatchesContinueAcrossAnInstall(t *testing.T) {
	s := start(t, 3, shortLog...)
	leader, followers := s.roles()
	behind := followers[0]
	first := s.put(leader, "first", "")
	s.converged(s.Nodes()...)
	everything := func(from int64) *watcher { return s.watch(behind.Conn(), "\x00", "\x00", from) }
	streams := map[int64]*watcher{
		first: everything(first), first + 1: everything(0), first + 100: everything(first + 100), // inside the gap
		first + 450: everything(first + 450), // after the snapshot
	}
	idle := s.watch(behind.Conn(), "last", "", 0)

	s.lag(behind)
	s.Heal()
	s.awaitMetric(behind, installs, 1)
	s.fill(leader, "after/", 100, 10)
	last := s.put(leader, "last", "")

	for from, stream := range streams {
		if got, compacted := stream.revisionsUpTo(last); !slices.Equal(got, span(from, last)) {
			t.Errorf("the watch from %d to %d got %v, compacted at %d", from, last, got, compacted)
		}
	}
	if got, _ := idle.revisionsUpTo(last); len(got) == 0 || got[len(got)-1] != last {
		t.Errorf("the idle watch got %v, want %d", got, last)
	}
}

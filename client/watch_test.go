package client

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"
)

// A watchScript plays both ends of a watch stream.
type watchScript struct {
	*watches
	t *testing.T
}

func newWatchScript(t *testing.T) watchScript {
	return watchScript{&watches{conn: new(Conn), byOwnID: map[int64]*watcher{}, byCallersID: map[int64]*watcher{}}, t}
}

func (s watchScript) create(request *pb.WatchCreateRequest) (ownID int64) {
	sent, _ := s.ask(createRequest(request))
	return sent[0].(*pb.WatchRequest).GetCreateRequest().WatchId
}

func at(revision, id int64, events ...int64) *pb.WatchResponse {
	reply := &pb.WatchResponse{Header: &pb.ResponseHeader{ClusterId: 1, Revision: revision}, WatchId: id}
	for _, revision := range events {
		reply.Events = append(reply.Events, &mvccpb.Event{Kv: &mvccpb.KeyValue{ModRevision: revision}})
	}
	return reply
}

func created(reply *pb.WatchResponse) *pb.WatchResponse {
	reply.Created = true
	return reply
}

func fragment(reply *pb.WatchResponse) *pb.WatchResponse {
	reply.Fragment = true
	return reply
}

func (s watchScript) gives(reply *pb.WatchResponse, want ...*pb.WatchResponse) {
	s.t.Helper()
	got, _, err := s.answer(reply)
	if err != nil || len(got) != len(want) {
		s.t.Fatalf("got %v and %v, want %v", got, err, want)
	}
	for i := range got {
		if !proto.Equal(got[i], want[i]) {
			s.t.Fatalf("got %v, want %v", got, want)
		}
	}
}

func (s watchScript) movesFrom(revision int64) {
	s.t.Helper()
	if got := s.resume(new(link))[0].(*pb.WatchRequest).GetCreateRequest().StartRevision; got != revision {
		s.t.Fatalf("it goes on from %d, want %d", got, revision)
	}
}

func TestAWatchNeverGoesBackAtAReplicaThatIsBehind(t *testing.T) {
	s := newWatchScript(t)
	s.conn.shown.note(at(20, 0).Header)
	id := s.create(&pb.WatchCreateRequest{ProgressNotify: true})
	_, _ = s.ask(progressRequest())
	s.gives(created(at(10, id)), created(at(20, 0)))
	s.gives(at(15, id, 15))
	s.gives(at(16, id))
	s.gives(at(17, allWatchers))
	s.gives(at(22, id, 19, 21), at(22, 0, 21))
	s.movesFrom(22)
	s.gives(at(30, allWatchers)) // which does not speak for a watcher that the replica has yet to confirm
	s.gives(created(at(22, id)))
	s.gives(at(30, allWatchers), at(30, allWatchers))
	s.movesFrom(31)
}

func TestAHeaderThatIsAheadOfItsEventsLosesNone(t *testing.T) {
	s := newWatchScript(t)
	id := s.create(&pb.WatchCreateRequest{StartRevision: 5})
	s.gives(created(at(90, id)), created(at(90, 0))) // as from etcd, which is catching the watcher up
	s.gives(at(90, id, 5, 6), at(90, 0, 5, 6))
	s.gives(at(90, id, 7), at(90, 0, 7))
	s.movesFrom(8)
}

// A compaction between the last event and the header would otherwise end the watch.
func TestAWatchGoesOnAfterSwaplinesHeader(t *testing.T) {
	s := newWatchScript(t)
	s.resume(&link{ofSwapline: true})
	id := s.create(&pb.WatchCreateRequest{StartRevision: 5})
	s.gives(created(at(4, id)), created(at(4, 0)))
	s.gives(at(9, id, 6), at(9, 0, 6))
	s.movesFrom(10)
}

// encoded leaves all but the first event as unknown fields, as the proxy does.
func encoded(reply *pb.WatchResponse) *pb.WatchResponse {
	later, _ := proto.Marshal(&pb.WatchResponse{Events: reply.Events[1:]})
	reply.Events = reply.Events[:1]
	reply.ProtoReflect().SetUnknown(later)
	return reply
}

func TestEventsStayEncodedOnlyIfNoneNeedsALook(t *testing.T) {
	s := newWatchScript(t)
	s.resume(&link{ofSwapline: true})
	s.conn.shown.note(at(20, 0).Header)
	id := s.create(new(pb.WatchCreateRequest))
	s.gives(created(at(10, id)), created(at(20, 0)))
	s.gives(encoded(at(22, id, 19, 20, 22)), at(22, 0, 22))
	s.gives(encoded(at(25, id, 23, 24)), encoded(at(25, 0, 23, 24)))
	s.movesFrom(26) // to etcd, whose headers say nothing of the events
	s.gives(created(at(90, id)))
	s.gives(encoded(at(90, id, 26, 27)), at(90, 0, 26, 27))
	s.movesFrom(28)
}

func TestAMoveInTheMiddleOfARevisionRepeatsNoFragment(t *testing.T) {
	s := newWatchScript(t)
	id := s.create(&pb.WatchCreateRequest{WatchId: 7, StartRevision: 5, Fragment: true})
	s.gives(created(at(4, id)), created(at(4, 7)))
	other := s.create(&pb.WatchCreateRequest{WatchId: 8, StartRevision: 5})
	s.gives(created(at(4, other)), created(at(4, 8)))
	s.gives(fragment(at(6, id, 5, 6)), fragment(at(6, 7, 5, 6)))
	s.movesFrom(6)
	s.gives(created(at(5, id)))
	s.gives(fragment(at(6, id, 6, 6)), fragment(at(6, 7, 6)))
	s.gives(at(6, allWatchers))
	if requests := s.resume(new(link)); len(requests) != 1 {
		t.Fatalf("another watcher could speak between the fragments: %v", requests)
	}
	if sent, _ := s.ask(createRequest(&pb.WatchCreateRequest{WatchId: 9})); sent != nil {
		t.Fatalf("a new watcher could speak between the fragments: %v", sent)
	}
	s.gives(created(at(5, id)))
	s.gives(fragment(at(6, id, 6)))
	deliver, send, _ := s.answer(at(6, id, 6, 6))
	if len(deliver) != 1 || !proto.Equal(deliver[0], at(6, 7, 6)) || len(send) != 2 {
		t.Fatalf("the last fragment gave %v, and sent %v", deliver, send)
	}
	s.gives(created(at(4, other)))
	s.gives(created(at(6, other+1)), created(at(6, 9)))
	s.movesFrom(7)
}

func TestWatchIDsAreGivenOutAndRefusedAsByAReplica(t *testing.T) {
	s := newWatchScript(t)
	named := s.create(&pb.WatchCreateRequest{WatchId: 1})
	first, second := s.create(new(pb.WatchCreateRequest)), s.create(new(pb.WatchCreateRequest))
	s.create(&pb.WatchCreateRequest{WatchId: 1})
	s.gives(created(at(3, named)), created(at(3, 1)))
	s.gives(created(at(3, first)), created(at(3, 0)))
	s.gives(created(at(3, second)), created(at(3, 2)))
	refusal, want := created(at(3, allWatchers)), created(at(3, allWatchers))
	refusal.Canceled, want.Canceled, want.CancelReason = true, true, duplicateID
	s.gives(refusal, want)
	s.gives(at(4, named, 4), at(4, 1, 4))
}

// etcd's Go client gives joined fragments the header of the first.
func TestFragmentsFromTwoReplicasEndWhereTheFirstHeaderSays(t *testing.T) {
	begin := func() (watchScript, int64) {
		s := newWatchScript(t)
		s.reopens = true
		s.resume(&link{ofSwapline: true})
		id := s.create(&pb.WatchCreateRequest{StartRevision: 5, Fragment: true})
		s.gives(created(at(4, id)), created(at(4, 0)))
		s.gives(fragment(at(8, id, 5)), fragment(at(8, 0, 5)))
		s.resume(&link{ofSwapline: true})
		s.gives(created(at(4, id)))
		return s, id
	}
	s, id := begin() // the second replica is ahead
	s.gives(at(9, id, 5, 5, 7, 9), at(8, 0, 5, 7), at(9, 0, 9))
	s.movesFrom(10)

	s, id = begin() // it is behind
	s.gives(at(5, id, 5, 5), fragment(at(5, 0, 5)))
	s.gives(at(7, id, 7), fragment(at(7, 0, 7)))
	s.gives(at(7, allWatchers))
	s.gives(at(8, allWatchers), at(8, 0))
	s.movesFrom(9)
}

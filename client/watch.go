package client

// Each watcher goes on at the next replica from its last event or progress notification, so its caller sees one
// unbroken stream. The header of a response with events counts only if it is Swapline's: etcd's can be ahead of them.

import (
	"maps"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/clientwire/rules"
)

// allWatchers is the ID on a progress notification for a whole stream, and on a refused watch.
const allWatchers = -1

// mostAskedBytes of keys that await their confirmation make the caller wait with the next.
const mostAskedBytes = 4 << 20

const duplicateID = "mvcc: duplicate watch ID provided on the WatchStream"

// watches is the protocol of a watch stream. Watchers have IDs of their own towards
// the replicas, since a caller's may be zero, which a request cannot ask for.
type watches struct {
	conn *Conn
	// reopens is set if the caller is etcd's Go client, which opens a stream again that ends in Unavailable.
	reopens bool
	// trustsHeaders is set while the replica is one whose headers are never ahead of its events.
	trustsHeaders bool
	// doubtsProgress is set while the replica's notifications for a whole stream may be.
	doubtsProgress bool

	byOwnID, byCallersID map[int64]*watcher
	lastOwnID, nextID    int64
	// creating are those that this replica has yet to confirm, in order.
	creating []*watcher
	// askedBytes is the size of the keys that were asked for since there were none of those.
	askedBytes int
	// split is the watcher whose response has been passed on in part. While it is alone, the replica has no other.
	split, alone *watcher
	// refusal is this replica's, of a watcher that an earlier one had taken.
	refusal error
	// wantsProgress is set once the caller has asked for any, and awaitsProgress until it has had some.
	wantsProgress, awaitsProgress bool
	// justMoved is set until this replica has reported progress.
	justMoved bool
}

type watcher struct {
	id      int64                  // the caller's
	request *pb.WatchCreateRequest // with the own ID
	// present is from when it was asked for, and cluster from when the caller was told that it is created.
	present present
	cluster uint64
	// reached is the revision up to which the caller has had everything, or zero while that is before the start.
	reached int64
	// shown is the highest revision in its headers, below which no notification may go.
	shown int64
	// told is the revision of the caller's last event or notification of its own, or of the start of a watch from now.
	told int64

	created, cancelled, duplicate bool
	// stranded is set once its cluster has been replaced. It is then asked for from now, only to learn the revision.
	stranded bool
	// early is set while its replica has it from a revision that the caller does not need.
	early bool
	// had counts the events of the revision after reached that the caller has had, in fragments.
	// repeats of them are still to come from this replica.
	had, repeats int
	// promised is the revision in the header of the first of those fragments, if the caller goes by that.
	promised int64
}

func (s stream) watch() *movingStream {
	w := &watches{conn: s.conn, byOwnID: map[int64]*watcher{}, byCallersID: map[int64]*watcher{}}
	w.reopens = isGoClient(s.ctx)
	if !w.reopens {
		s.ctx = asGoClient(s.ctx)
	}
	return s.move(w, rules.ProgressInterval(s.conn.pool.config.IdleProbe))
}

func (*watches) newReply() proto.Message { return new(pb.WatchResponse) }
func (s *watches) owed() bool            { return len(s.creating) > 0 }
func (s *watches) idle() bool            { return len(s.byOwnID) == 0 }

func (s *watches) full() bool {
	return len(s.creating) >= mostUnanswered || s.owed() && s.askedBytes >= mostAskedBytes
}

func (s *watches) resuming() bool {
	return slices.ContainsFunc(s.creating, func(w *watcher) bool { return w.created })
}

// tick asks for progress. Otherwise a quiet watcher would go on from a revision that was compacted long ago.
func (s *watches) tick() []proto.Message {
	if s.idle() {
		return nil
	}
	return s.askForProgress()
}

// askForProgress returns that request. A replica ignores it while some watcher begins past its newest revision, as one
// may that was current before a move. If the caller is waiting, those are first asked for from one revision earlier.
func (s *watches) askForProgress() (requests []proto.Message) {
	if s.awaitsProgress && s.justMoved && len(s.creating) == 0 && s.split == nil {
		s.justMoved = false
		var newest int64
		for _, w := range s.byOwnID {
			newest = max(newest, w.reached)
		}
		for _, id := range slices.Sorted(maps.Keys(s.byOwnID)) {
			if w := s.byOwnID[id]; w.reached == newest && newest >= max(w.request.StartRevision, 1) && !w.cancelled {
				w.early = true
				requests = append(requests, s.recreate(w)...)
			}
		}
	}
	return append(requests, progressRequest())
}

// farewell tells etcd's Go client where to resume. It has not heard of the progress that was asked for on its behalf.
func (s *watches) farewell() (notifications []proto.Message) {
	if !s.reopens || s.split != nil {
		return nil
	}
	for _, id := range slices.Sorted(maps.Keys(s.byOwnID)) {
		w := s.byOwnID[id]
		if w.created && !w.stranded && w.reached > w.told && w.reached >= max(w.shown, w.request.StartRevision) {
			header := &pb.ResponseHeader{ClusterId: w.cluster, Revision: w.reached}
			notifications = append(notifications, &pb.WatchResponse{Header: header, WatchId: w.id})
		}
	}
	return notifications
}

func progressRequest() *pb.WatchRequest {
	return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: new(pb.WatchProgressRequest)}}
}

func createRequest(create *pb.WatchCreateRequest) *pb.WatchRequest {
	return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}
}

func (w *watcher) cancelRequest() *pb.WatchRequest {
	cancel := &pb.WatchCancelRequest{WatchId: w.request.WatchId}
	return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: cancel}}
}

func (s *watches) ask(message proto.Message) ([]proto.Message, error) {
	request, ok := message.(*pb.WatchRequest)
	if !ok {
		return nil, errWrongMessage
	}
	creating := len(s.creating)
	if creating == 0 {
		s.askedBytes = 0
	}
	s.askedBytes += proto.Size(request)
	send := s.take(request)
	if s.alone != nil { // see rejoin
		s.creating = s.creating[:creating]
		return nil, nil
	}
	return send, nil
}

func (s *watches) take(request *pb.WatchRequest) (send []proto.Message) {
	switch {
	case request.GetCreateRequest() != nil:
		return []proto.Message{createRequest(s.add(request.GetCreateRequest()).request)}
	case request.GetProgressRequest() != nil:
		s.wantsProgress, s.awaitsProgress = true, true
		return s.askForProgress()
	case request.GetCancelRequest() != nil:
		if w := s.byCallersID[request.GetCancelRequest().WatchId]; w != nil {
			w.cancelled = true
			delete(s.byCallersID, w.id)
			return []proto.Message{w.cancelRequest()}
		}
	}
	return nil
}

func (s *watches) add(create *pb.WatchCreateRequest) *watcher {
	w := &watcher{id: create.WatchId, request: proto.CloneOf(create), present: s.conn.shown.present()}
	switch {
	case w.id == 0: // the lowest that has not been given out, as in etcd
		for s.byCallersID[s.nextID] != nil {
			s.nextID++
		}
		w.id = s.nextID
		s.nextID++
		s.byCallersID[w.id] = w
	case s.byCallersID[w.id] != nil:
		// Refusals must keep their place among the answers. So it asks for an empty range, which is always refused.
		w.duplicate, w.request = true, &pb.WatchCreateRequest{Key: []byte("b"), RangeEnd: []byte("a")}
	default:
		s.byCallersID[w.id] = w
	}
	s.enlist(w)
	return w
}

// enlist gives a watcher a new own ID, and awaits its confirmation.
func (s *watches) enlist(w *watcher) {
	s.lastOwnID++
	w.request.WatchId = s.lastOwnID
	s.byOwnID[s.lastOwnID] = w
	s.creating = append(s.creating, w)
}

// recreate returns the requests that give this replica a watcher anew. What it sends for the old one is ignored.
func (s *watches) recreate(w *watcher) []proto.Message {
	requests := []proto.Message{w.cancelRequest()}
	delete(s.byOwnID, w.request.WatchId)
	w.request = proto.CloneOf(w.request) // the first may be on its way out
	s.enlist(w)
	return append(requests, w.resumeRequests()...)
}

func (w *watcher) resumeRequests() []proto.Message {
	create := proto.CloneOf(w.request)
	if w.stranded {
		create.StartRevision = 0
	} else if w.early {
		create.StartRevision = w.reached
	} else if w.reached > 0 {
		create.StartRevision = max(create.StartRevision, w.reached+1)
	}
	if w.cancelled {
		return []proto.Message{createRequest(create), w.cancelRequest()}
	}
	return []proto.Message{createRequest(create)}
}

func (s *watches) remove(w *watcher) {
	delete(s.byOwnID, w.request.WatchId)
	if s.byCallersID[w.id] == w {
		delete(s.byCallersID, w.id)
	}
	if s.split == w {
		s.split = nil
	}
}

func (s *watches) resume(to *link) []proto.Message {
	s.creating, s.refusal, s.justMoved = nil, nil, true
	s.trustsHeaders, s.doubtsProgress = to.ofSwapline, to.progressInDoubt.Load()
	s.alone = s.split
	if s.alone != nil {
		s.alone.early, s.alone.repeats, s.creating = false, s.alone.had, []*watcher{s.alone}
		return s.alone.resumeRequests()
	}
	return s.resumeAllBut(nil)
}

func (s *watches) resumeAllBut(resumed *watcher) (requests []proto.Message) {
	for _, id := range slices.Sorted(maps.Keys(s.byOwnID)) {
		if w := s.byOwnID[id]; w != resumed {
			w.early, s.creating = false, append(s.creating, w)
			requests = append(requests, w.resumeRequests()...)
		}
	}
	if s.awaitsProgress {
		requests = append(requests, progressRequest())
	}
	return requests
}

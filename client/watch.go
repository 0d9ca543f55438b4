package client

// Each watcher goes on at the next replica from its last event or progress notification, so its caller sees one
// unbroken stream. The header of a response with events counts only if it is Swapline's: etcd's can be ahead of them.

import (
	"maps"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/clientwire/rules"
)

// allWatchers is the ID on a progress notification for a whole stream, and on a refused watch.
const allWatchers = -1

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
	// refusal is this replica's, of a watcher that an earlier one had taken.
	refusal error
	// wantsProgress is set once the caller has asked for any, and awaitsProgress until it has had some.
	wantsProgress, awaitsProgress bool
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

	created, cancelled, duplicate bool
	// stranded is set once its cluster has been replaced. It is then asked for from now, only to learn the revision.
	stranded bool
	// early is set while its replica has it from before reached.
	early bool
	// fragments are held until the last has come, since another replica may cut them differently.
	fragments []proto.Message
}

func (s stream) watch() *movingStream {
	w := &watches{conn: s.conn, byOwnID: map[int64]*watcher{}, byCallersID: map[int64]*watcher{}}
	w.reopens = hasHeader(s.ctx, rpctypes.MetadataClientAPIVersionKey)
	if !w.reopens {
		s.ctx = asGoClient(s.ctx)
	}
	return s.move(w, rules.ProgressInterval(s.conn.pool.config.IdleProbe))
}

func (*watches) newReply() proto.Message { return new(pb.WatchResponse) }
func (s *watches) unanswered() int       { return len(s.creating) }
func (s *watches) idle() bool            { return len(s.byOwnID) == 0 }

func (s *watches) resuming() bool {
	return slices.ContainsFunc(s.creating, func(w *watcher) bool { return w.created })
}

// tick asks for progress. Otherwise a quiet watcher would go on from a revision that was compacted long ago.
func (s *watches) tick() proto.Message {
	if s.idle() {
		return nil
	}
	return progressRequest()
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

func (s *watches) ask(message proto.Message) (proto.Message, error) {
	request, ok := message.(*pb.WatchRequest)
	switch {
	case !ok:
		return nil, errWrongMessage
	case request.GetCreateRequest() != nil:
		return createRequest(s.add(request.GetCreateRequest()).request), nil
	case request.GetProgressRequest() != nil:
		s.wantsProgress, s.awaitsProgress = true, true
		return progressRequest(), nil
	case request.GetCancelRequest() != nil:
		if w := s.byCallersID[request.GetCancelRequest().WatchId]; w != nil {
			w.cancelled = true
			delete(s.byCallersID, w.id)
			return w.cancelRequest(), nil
		}
	}
	return nil, nil
}

func (s *watches) add(create *pb.WatchCreateRequest) *watcher {
	w := &watcher{id: create.WatchId, request: proto.CloneOf(create), present: s.conn.present()}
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
}

func (s *watches) resume(to *link) (requests []proto.Message) {
	s.creating, s.refusal = nil, nil
	s.trustsHeaders, s.doubtsProgress = to.ofSwapline, to.progressInDoubt.Load()
	for _, id := range slices.Sorted(maps.Keys(s.byOwnID)) {
		w := s.byOwnID[id]
		w.fragments = nil
		s.creating = append(s.creating, w)
		requests = append(requests, w.resumeRequests()...)
	}
	if s.awaitsProgress {
		requests = append(requests, progressRequest())
	}
	return requests
}

func (s *watches) answer(message proto.Message) (deliver, send []proto.Message, _ error) {
	reply := message.(*pb.WatchResponse)
	w := s.byOwnID[reply.WatchId]
	switch {
	case reply.Created && len(s.creating) > 0:
		deliver, send = s.confirm(w, reply)
		if s.refusal == nil || s.resuming() { // first the caller must hear of each watcher that is stranded
			return deliver, send, nil
		}
		return deliver, nil, s.refusal
	case reply.WatchId == allWatchers:
		return s.progress(reply), nil, nil
	case w == nil:
		return nil, nil, nil
	}
	reply.WatchId = w.id
	if w.early && reply.CompactRevision > 0 && reply.CompactRevision <= w.reached+1 { // it needs none of what is gone
		w.early = false
		return nil, s.recreate(w), nil
	}
	if reply.Canceled {
		s.remove(w)
		return []proto.Message{reply}, nil, nil
	}
	if err := s.decodeIfNeeded(w, reply); err != nil {
		return nil, nil, status.Error(codes.Internal, err.Error())
	}
	return s.events(w, reply), nil, nil
}

// isEncoded reports whether a reply may have more events, as unknown fields. The proxy leaves a backlog's so.
func isEncoded(reply proto.Message) bool { return len(reply.ProtoReflect().GetUnknown()) > 0 }

// decodeIfNeeded leaves such events alone if the caller is due all of them, and the header says how far they go.
func (s *watches) decodeIfNeeded(w *watcher, reply *pb.WatchResponse) error {
	if !isEncoded(reply) || s.trustsHeaders && len(reply.Events) > 0 && reply.Events[0].Kv.GetModRevision() > w.reached {
		return nil
	}
	later := reply.ProtoReflect().GetUnknown()
	reply.ProtoReflect().SetUnknown(nil)
	return proto.UnmarshalOptions{Merge: true}.Unmarshal(later, reply)
}

// confirm takes the answer to a create. w is nil if that is a refusal, which names no watcher.
func (s *watches) confirm(w *watcher, reply *pb.WatchResponse) (deliver, send []proto.Message) {
	place := max(slices.Index(s.creating, w), 0)
	w = s.creating[place]
	copy(s.creating[1:], s.creating[:place])
	s.creating = s.creating[1:]
	if reply.WatchId != allWatchers {
		reply.WatchId = w.id
	}
	switch {
	case w.stranded: // the revision of a watch from now is never below the last compaction
		s.remove(w)
		end := &pb.WatchResponse{
			Header: reply.Header, WatchId: w.id, Canceled: true, CompactRevision: max(reply.Header.GetRevision(), 1),
		}
		return []proto.Message{end}, []proto.Message{w.cancelRequest()}
	case w.created && reply.Header.GetClusterId() != w.cluster:
		w.stranded = true // after a restore, the same revisions may have other events
		return nil, s.recreate(w)
	case w.created:
		if reply.Canceled {
			s.refusal = s.endFor(refusalIn(reply))
		}
		return nil, nil // the caller has been told by an earlier replica
	case reply.Canceled:
		s.remove(w)
		if w.duplicate {
			reply.CancelReason = duplicateID
		}
		return []proto.Message{reply}, nil
	}
	w.created, w.cluster = true, reply.Header.GetClusterId()
	if w.request.StartRevision != 0 {
		return []proto.Message{reply}, nil
	}
	w.reached = reply.Header.GetRevision()
	if w.present.isAfter(reply.Header) { // this replica is behind the last, and begins too early
		w.reached, reply.Header.Revision, w.early = w.present.revision, w.present.revision, true
	}
	return []proto.Message{reply}, nil
}

// refusalIn returns nil unless a reply refuses a watcher. A replica gives only the text of its error.
func refusalIn(message proto.Message) error {
	reply, _ := message.(*pb.WatchResponse)
	if !reply.GetCreated() || !reply.GetCanceled() {
		return nil
	}
	reason := reply.CancelReason
	if _, description, isStatus := strings.Cut(reason, " desc = "); isStatus {
		reason = description
	}
	return status.Error(codes.PermissionDenied, reason)
}

// endFor returns the error that ends the stream, since clients pass over the cancellation of one watcher in silence.
// A lost right ends it as at a replica. After any other refusal, such as for a cap, a new stream may fare better.
// The Go client logs in again, and asks for itself.
func (s *watches) endFor(refusal error) error {
	if !s.reopens && (is(refusal, rpctypes.ErrGRPCPermissionDenied) || is(refusal, tokenRefusals...)) {
		return refusal
	}
	return status.Error(codes.Unavailable, "swapline: a watch was refused after a move: "+messageOf(refusal))
}

// progress takes a notification for the whole stream, unless it is untrue of some watcher that the caller knows.
func (s *watches) progress(reply *pb.WatchResponse) []proto.Message {
	revision := reply.Header.GetRevision()
	if s.doubtsProgress || s.resuming() {
		return nil
	}
	for _, w := range s.byOwnID {
		if max(w.reached, w.shown) > revision {
			return nil
		}
	}
	for _, w := range s.byOwnID {
		if w.created {
			w.reached = revision
		}
	}
	if !s.wantsProgress {
		return nil
	}
	s.awaitsProgress = false
	return []proto.Message{reply}
}

// events takes a response with events, or a notification for one watcher.
func (s *watches) events(w *watcher, reply *pb.WatchResponse) []proto.Message {
	notification := len(reply.Events) == 0
	// A watch from now gets earlier events too, if it was created at a replica that is behind.
	reply.Events = slices.DeleteFunc(reply.Events, func(e *mvccpb.Event) bool {
		return e.Kv.GetModRevision() <= w.reached
	})
	revision := reply.Header.GetRevision()
	switch {
	case notification && revision < max(w.reached, w.shown), !notification && len(reply.Events) == 0:
		return nil
	case reply.Fragment:
		w.fragments = append(w.fragments, reply)
		return nil
	case !notification:
		w.reached, w.shown = reply.Events[len(reply.Events)-1].Kv.GetModRevision(), max(w.shown, revision)
		if s.trustsHeaders {
			w.reached = max(w.reached, revision)
		}
	default:
		w.reached = revision
		if !w.request.ProgressNotify && !s.reopens {
			return nil // a replica sends one unasked before it moves a stream
		}
	}
	whole := append(w.fragments, reply)
	w.fragments = nil
	return whole
}

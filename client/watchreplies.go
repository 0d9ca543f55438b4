package client

// This file says what a caller hears of a replica's replies on a watch stream.

import (
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

var errOtherIDs = status.Error(codes.FailedPrecondition,
	"swapline: the endpoint ignores the IDs of watches, as etcd's grpc-proxy does: give this client the replicas' URLs")

func (s *watches) answer(message proto.Message) (deliver, send []proto.Message, err error) {
	deliver, send, err = s.hear(message.(*pb.WatchResponse))
	return deliver, append(send, s.rejoin()...), err
}

func (s *watches) hear(reply *pb.WatchResponse) (deliver, send []proto.Message, _ error) {
	w := s.byOwnID[reply.WatchId]
	switch {
	case reply.Created && !reply.Canceled && !slices.Contains(s.creating, w):
		return nil, nil, errOtherIDs
	case reply.Created && len(s.creating) > 0:
		deliver, send = s.confirm(w, reply)
		if s.refusal == nil || s.resuming() { // first the caller must hear of each watcher that is stranded
			return deliver, send, nil
		}
		return deliver, nil, s.refusal
	case reply.WatchId == allWatchers && s.keepsPromise(s.alone) && !s.doubtsProgress && !s.resuming():
		return s.finishSplit(s.alone, reply), nil, nil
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
	if s.keepsPromise(w) {
		return s.finishSplit(w, reply), nil, nil
	}
	return s.events(w, reply), nil, nil
}

// isEncoded reports whether a reply may have more events, as unknown fields. The proxy leaves a backlog's so.
func isEncoded(reply proto.Message) bool { return len(reply.ProtoReflect().GetUnknown()) > 0 }

// decodeIfNeeded leaves such events alone if the caller is due all of them, and the header says how far they go.
func (s *watches) decodeIfNeeded(w *watcher, reply *pb.WatchResponse) error {
	allDue := len(reply.Events) > 0 && reply.Events[0].Kv.GetModRevision() > w.reached && w != s.alone
	if !isEncoded(reply) || allDue && s.trustsHeaders && !reply.Fragment {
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
	w.told = w.reached
	return []proto.Message{reply}, nil
}

// beginsLater returns a watcher's first key and its start, if its first confirmation has a revision from before that.
// etcd's Go client does not go by that revision.
func (s *watches) beginsLater(reply *pb.WatchResponse) (key []byte, start int64) {
	w := s.byOwnID[reply.WatchId]
	if s.reopens || w == nil || w.created || reply.Header == nil || reply.Header.Revision >= w.request.StartRevision-1 {
		return nil, 0
	}
	key = w.request.Key
	if len(key) == 0 {
		key = []byte{0}
	}
	return key, w.request.StartRevision
}

// refusalIn returns nil unless a reply refuses a watcher. A replica gives only the text of its error.
func refusalIn(reply *pb.WatchResponse) error {
	if !reply.Created || !reply.Canceled {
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
	if s.doubtsProgress || s.split != nil || s.resuming() {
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
	s.justMoved = false
	if !s.wantsProgress {
		return nil
	}
	s.awaitsProgress = false
	return []proto.Message{reply}
}

// events takes a response with events, or a notification for one watcher.
func (s *watches) events(w *watcher, reply *pb.WatchResponse) []proto.Message {
	notification := len(reply.Events) == 0
	reply.Events = w.dropSeen(reply.Events)
	revision := reply.Header.GetRevision()
	switch {
	case notification && (revision < max(w.reached, w.shown) || s.split == w), !notification && len(reply.Events) == 0:
		return nil
	case reply.Fragment && !notification:
		s.noteFragment(w, reply)
	case !notification:
		w.reached, w.shown = reply.Events[len(reply.Events)-1].Kv.GetModRevision(), max(w.shown, revision)
		w.told = w.reached
		if s.trustsHeaders {
			w.reached = max(w.reached, revision)
		}
		if s.split == w {
			s.split, w.had, w.repeats = nil, 0, 0
		}
	default:
		w.reached = revision
		if !w.request.ProgressNotify && !s.reopens {
			return nil // a replica sends one unasked before it moves a stream
		}
		w.told = revision
	}
	return []proto.Message{reply}
}

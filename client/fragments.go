package client

// Fragments are passed on as they come, since one revision can have gigabytes of events. A caller joins them up, and
// so must hear nothing else in between. After a move among them, the next replica is therefore asked for that watcher
// alone, and for the others once its response is whole. Every replica has a revision's events in the same order.

import (
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"
)

// noteFragment takes one that is passed on. More events of its last revision may follow.
func (s *watches) noteFragment(w *watcher, fragment *pb.WatchResponse) {
	last := fragment.Events[len(fragment.Events)-1].Kv.GetModRevision()
	if last != w.reached+1 {
		w.reached, w.had = last-1, 0
	}
	for _, event := range fragment.Events {
		if event.Kv.GetModRevision() == last {
			w.had++
		}
	}
	if s.split == nil && s.reopens && s.trustsHeaders {
		w.promised = fragment.Header.GetRevision()
	} else if s.split == nil {
		w.promised = 0
	}
	s.split = w
}

// keepsPromise reports whether a watcher's response began at another replica, under a header that must stay true.
func (s *watches) keepsPromise(w *watcher) bool {
	return w != nil && w == s.alone && w == s.split && w.promised > 0
}

// finishSplit is events for such a watcher. etcd's Go client gives joined fragments the header of the first.
// So the response must end just there, however this replica cuts its own.
func (s *watches) finishSplit(w *watcher, reply *pb.WatchResponse) []proto.Message {
	cut := slices.IndexFunc(reply.Events, func(event *mvccpb.Event) bool { return event.Kv.GetModRevision() > w.promised })
	if cut < 0 && (reply.Fragment || reply.Header.GetRevision() < w.promised) {
		reply.Fragment = true
		return s.events(w, reply)
	}
	if cut < 0 {
		cut = len(reply.Events)
	}
	header := proto.CloneOf(reply.Header)
	header.Revision = w.promised
	last := &pb.WatchResponse{Header: header, WatchId: w.id, Events: w.dropSeen(reply.Events[:cut:cut])}
	w.reached, w.told, w.had, w.repeats, s.split = w.promised, w.promised, 0, 0, nil
	reply.Events = reply.Events[cut:]
	if len(reply.Events) == 0 {
		return []proto.Message{last}
	}
	return append([]proto.Message{last}, s.events(w, reply)...)
}

// dropSeen removes the events that the caller has had, or that come before its start.
func (w *watcher) dropSeen(events []*mvccpb.Event) []*mvccpb.Event {
	return slices.DeleteFunc(events, func(event *mvccpb.Event) bool {
		revision := event.Kv.GetModRevision()
		if revision == w.reached+1 && w.repeats > 0 {
			w.repeats--
			return true
		}
		return revision <= w.reached
	})
}

// rejoin returns the requests that were held back, if the time has come.
func (s *watches) rejoin() (requests []proto.Message) {
	w := s.alone
	if w == nil || s.split != nil {
		return nil
	}
	s.alone = nil
	if w.cancelled {
		requests = append(requests, w.cancelRequest())
	}
	return append(requests, s.resumeAllBut(w)...)
}

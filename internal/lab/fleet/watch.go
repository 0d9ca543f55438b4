package fleet

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/lab/client"
	"github.com/swapline/swapline/internal/lab/record"
)

// watchStream carries an agent's watches.
type watchStream struct {
	client.Stream
	link *link
	// watchers is by ID, less one, and nil where a watch has ended. IDs are not
	// reused: etcd does not free a compacted watch's.
	watchers  []*watcher
	uncreated int
}

// watcher lists a span, and follows it from there.
type watcher struct {
	span
	previous bool // it asks for previous values
	listOnly bool

	heard    []sighting  // for each key; nil until it has listed them
	few      [3]sighting // holds heard if that is short, which saves each event a cache miss
	revision int64       // through which it has been told
	on       *watchStream
	stream   client.Stream // that one's, or with Config.Mirrors one of its own
	created  bool          // progress from before this says nothing of it
	orphan   bool          // its replica has failed or a borrowed connection was closed, and it has heard no event since
}

// resume takes the agent's watchers, one by one, from wherever they are to watching. A new
// stream goes to any endpoint but the one where the last ended. Watches resume as clientv3's do.
func (a *agent) resume(endedOn string) {
	if a.resumed = 0; !a.resuming {
		a.resumeNext(endedOn)
	}
}

func (a *agent) resumeNext(endedOn string) {
	next := func() { a.resumeNext(endedOn) }
	for a.resuming = true; a.resumed < len(a.watchers); a.resumed++ {
		switch w := a.watchers[a.resumed]; {
		case w.heard == nil:
			a.listFor(w, next)
			return
		case w.listOnly:
		case a.watches == nil && !a.openWatches(endedOn):
			a.retry(errNoConnection, next)
			return
		case w.on != a.watches:
			a.create(w)
		}
	}
	a.resuming = false
	a.noteWatching()
}

// listFor learns where a watch starts. The first list leaves the values out, so that a large fleet starts quickly.
func (a *agent) listFor(w *watcher, then func()) {
	s := a.shard
	l := &listing{span: w.span, agent: a, page: bulkPage, keysOnly: !a.joined, kind: record.Page, due: time.Now()}
	if a.joined {
		l.page = s.Page
	}
	if s.Mirrors {
		l.page, l.keysOnly = 0, false
	}
	l.done = func(l *listing, err error) {
		switch {
		case err == nil:
			w.heard, w.revision, w.on, w.orphan = append(w.few[:0], l.found...), l.revision, nil, false
			a.listPause = 0
			then()
		case !a.joined && errors.Is(err, errWrongAnswer):
			s.hopeless = cmp.Or(s.hopeless, fmt.Errorf("the store does not hold this dataset: %w", err))
		default:
			s.obstacle, a.listPause = err, min(max(2*a.listPause, retryPause), longestRedial)
			s.loop.After(a.listPause/2+rand.N(a.listPause), then)
		}
	}
	s.reader.list(l)
}

func (a *agent) openWatches(endedOn string) bool {
	s, from := a.shard, a
	if endedOn != "" { // clientv3 takes its endpoints in turn, and has no home to go back to
		from = a.teammate()
	}
	l := s.route(from, endedOn)
	if l == nil {
		return false
	}
	a.watches = &watchStream{link: l}
	if !s.Mirrors {
		a.watches.Stream = a.listen(a.watches, 0)
	}
	return true
}

// listen opens a stream for all the watchers or, if only is not zero, for the one with that ID.
func (a *agent) listen(stream *watchStream, only int64) client.Stream {
	s, l := a.shard, stream.link
	return l.Open(pb.Watch_Watch_FullMethodName, &pb.WatchResponse{}, func(message proto.Message, err error) {
		switch {
		case a.watches != stream:
		case err == nil:
			reply := message.(*pb.WatchResponse)
			reply.WatchId = cmp.Or(only, reply.WatchId)
			a.hear(stream, reply)
		default:
			s.checkIntake()
			if a.watches, s.obstacle = nil, err; a.lostAt.IsZero() {
				a.lostAt = time.Now()
			}
			if a.resumed = 0; s.failure.struck(l.endpoint) || l.leaving {
				for _, w := range a.watchers {
					w.orphan = true
				}
			}
			s.after(clientBackoff, func(due time.Time) {
				s.noteCrowdLag(due)
				a.resume(l.endpoint)
			})
		}
	})
}

func (a *agent) create(w *watcher) {
	stream := a.watches
	stream.watchers = append(stream.watchers, w)
	stream.uncreated++
	w.on, w.created = stream, false
	request := &pb.WatchCreateRequest{WatchId: int64(len(stream.watchers)), StartRevision: w.revision + 1, PrevKv: w.previous}
	request.ProgressNotify = a.shard.AskProgress
	request.Key, request.RangeEnd = a.shard.bounds(w.span)
	w.stream = stream.Stream
	if a.shard.Mirrors {
		w.stream, request.WatchId = a.listen(stream, request.WatchId), 1
	}
	w.stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}})
}

// hear drops what comes for a watch that has ended, as clientv3 does.
func (a *agent) hear(stream *watchStream, reply *pb.WatchResponse) {
	s := a.shard
	known := reply.WatchId > 0 && reply.WatchId <= int64(len(stream.watchers))
	if known && len(reply.Events) > 0 && !reply.Canceled && !reply.Created && reply.CompactRevision == 0 {
		for _, event := range reply.Events {
			a.takeIn(stream, int(reply.WatchId-1), event)
		}
		return
	}
	var w *watcher
	if s.checkIntake(); known {
		w = stream.watchers[reply.WatchId-1]
	}
	switch {
	case reply.Canceled && reply.CompactRevision == 0:
		s.obstacle = fmt.Errorf("a watch was cancelled: %s", reply.CancelReason)
		s.record.WrongAnswer(s.obstacle)
	case reply.WatchId == clientv3.InvalidWatchID: // the progress of the whole stream
		for _, w := range stream.watchers {
			w.progress(reply)
		}
	case w == nil:
	case reply.Created:
		w.created = true
		stream.uncreated--
		a.noteWatching()
	case reply.CompactRevision != 0:
		// A real agent would now read its keys again and watch from there.
		if s.record.Rewatches++; w.orphan {
			s.record.Orphans++
		}
		stream.watchers[reply.WatchId-1], w.heard = nil, nil
		a.resume("")
	default:
		w.progress(reply)
	}
}

func (w *watcher) progress(reply *pb.WatchResponse) {
	if w != nil && w.created {
		w.revision = max(w.revision, reply.Header.GetRevision())
	}
}

// noteWatching acts once all of the agent's watches are made.
func (a *agent) noteWatching() {
	s := a.shard
	if a.resuming || a.resumed < len(a.watchers) || (a.watches != nil && a.watches.uncreated > 0) {
		return
	}
	if !a.lostAt.IsZero() {
		s.record.Observe(record.Reconnect, a.lostAt, time.Now(), nil)
		a.lostAt = time.Time{}
	}
	if !a.joined {
		a.joined = true
		s.joined++
		s.joinNext()
	}
}

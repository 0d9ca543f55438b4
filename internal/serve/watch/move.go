package watch

import (
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// ErrResume has a client open a new stream, usually to another replica, and resume its watches there.
var ErrResume = status.Error(codes.Unavailable, "swapline: this replica cannot keep the watch up to date; resume it")

// Ready reports whether a new stream would be served. That need not wait for the
// first catch-up if a peer vouches for the permissions and the head.
func (h *Hub) Ready() bool { return h.opts.Ready() || h.borrowing.Load() }

// MoveAll ends every stream within MoveGrace, and returns at once. Clients that do not resume are given the reason.
func (h *Hub) MoveAll(reason error) {
	h.inbox.post(func() {
		h.move(h.resumable())
		for s := range h.streams {
			s.sendAway(reason)
		}
	})
}

// Move ends the stream as [Hub.MoveAll] does, and returns at once.
func (s *Stream) Move(reason error) {
	s.ifOpen(func() { s.sendAway(reason) })
	time.AfterFunc(MoveGrace, func() { s.out.end(reason) }) // it may be leaving already, with no limit
}

// MoveIfCurrent is Move, unless the client would resume from the past, which a compaction may overtake.
func (s *Stream) MoveIfCurrent(reason error) {
	s.ifOpen(func() { s.onceLevel(func(int64) { s.sendAway(reason) }) })
}

func (s *Stream) ifOpen(task func()) {
	s.hub.inbox.post(func() {
		if s.isOpen() {
			task()
		}
	})
}

// resumable returns the streams whose clients are known to open them again.
func (h *Hub) resumable() (streams []*Stream) {
	for s := range h.streams {
		if s.out.sink.Resumes() {
			streams = append(streams, s)
		}
	}
	return streams
}

// hearingEnds returns the streams whose clients would notice their end. An inner stream has no client.
func (h *Hub) hearingEnds() (streams []*Stream) {
	for s := range h.streams {
		if !s.inner && s.out.sink.HearsEnd() {
			streams = append(streams, s)
		}
	}
	return streams
}

// move skips the streams that have ended meanwhile.
func (h *Hub) move(streams []*Stream) {
	for _, s := range streams {
		if s.isOpen() {
			s.move()
		}
	}
}

// move has the client resume elsewhere, if it can.
func (s *Stream) move() {
	s.sendAway(ErrResume)
	s.hub.metrics.moved.Inc()
}

// sendAway ends the stream after its progress, or after MoveGrace.
func (s *Stream) sendAway(reason error) {
	s.tellWhereToResume(reason)
	s.finish(reason)
	s.endAfter(MoveGrace, reason)
}

// A client resumes after the last revision that it was told of, which for a quiet
// key was compacted long ago. One that has been told of none resumes too early. So
// progress comes before a stream is ended, for all watchers that can take it. One that has had an
// event at that revision needs none, and Go clients before 3.4.25 and 3.5.8 would ask for the event again.
//
// It comes unasked only to a client that resumes by itself, or may. Others, such as python-etcd3, take it for a change.
func (s *Stream) tellWhereToResume(reason error) {
	sink := s.out.sink
	resumes := sink.Resumes() && !errors.Is(reason, rpctypes.ErrGRPCNoLeader) ||
		sink.MayResume() && errors.Is(reason, ErrResume)
	for _, w := range s.watchers {
		reached := min(w.cursor()-1, s.hub.head())
		if w.next > w.firstProgress { // a watch from now is owed nothing up to its start, which the head may lack
			reached = max(reached, w.firstProgress)
		}
		if w.firstProgress <= reached && w.lastEvent < reached && (w.wantsProgress || resumes) {
			s.reply(newResponse(w.id, reached))
		}
	}
}

// finish ends the stream after what it has queued, however long its client takes over that.
func (s *Stream) finish(reason error) {
	s.leaving = true
	s.hub.dismiss(s)
	s.push(message{rare: &rarity{end: reason}})
}

// endAfter ignores further requests, and ends the stream after a time if nothing else has.
func (s *Stream) endAfter(grace time.Duration, reason error) {
	s.leaving = true
	time.AfterFunc(grace, func() { s.out.end(reason) })
}

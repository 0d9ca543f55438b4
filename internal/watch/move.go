package watch

import (
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// MoveGrace is how long a stream that is being moved has to send what it has queued.
const MoveGrace = 200 * time.Millisecond

// ErrResume has a client open a new stream, usually to another replica, and resume its watches there.
var ErrResume = status.Error(codes.Unavailable, "swapline: this replica cannot keep the watch up to date; resume it")

// Ready reports whether a new stream would be served. That need not wait for the
// first catch-up if a peer vouches for the permissions and the head.
func (h *Hub) Ready() bool { return h.opts.Ready() || h.borrowing.Load() }

// MoveAll ends, within MoveGrace, every stream whose client will resume. It returns at once.
func (h *Hub) MoveAll() { h.inbox.post(func() { h.move(h.movable()) }) }

func (h *Hub) movable() (streams []*Stream) {
	for s := range h.streams {
		if s.out.sink.Resumes() {
			streams = append(streams, s)
		}
	}
	return streams
}

// move skips the streams that have ended meanwhile.
func (h *Hub) move(streams []*Stream) {
	for _, s := range streams {
		if _, open := h.streams[s]; open {
			s.move()
		}
	}
}

// A client resumes after the last revision that it was told of, which for a
// quiet key was compacted long ago. So move first reports progress, unasked,
// except in a store that has never been compacted.
func (s *Stream) move() {
	h := s.hub
	view := h.opts.Pin()
	defer view.Release()
	for _, w := range s.watchers {
		reached := h.head
		if s.doubted() {
			reached = min(w.delivered(), h.head)
		}
		if (s.doubted() || !w.behind) && w.firstProgress <= reached && view.Mark().Floor > 0 {
			s.reply(newResponse(w.id, reached))
		}
	}
	s.finish(ErrResume)
	h.metrics.moved.Inc()
}

// finish ends the stream after what it has queued.
func (s *Stream) finish(reason error) {
	s.leave(reason)
	s.hub.dismiss(s)
	s.out.queue.Push(message{end: reason})
}

// leave ignores further requests, and ends the stream after MoveGrace if nothing else has.
func (s *Stream) leave(reason error) {
	s.leaving = true
	time.AfterFunc(MoveGrace, func() { s.out.end(reason) })
}

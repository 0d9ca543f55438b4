package watch

import (
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	// MoveGrace is how long a stream that is being moved has to send what it has queued.
	// Its progress comes last, and without that a quiet watch resumes from too far back.
	MoveGrace = 4 * time.Second
	// refusalPause is how long a stream that cannot be served is kept.
	refusalPause = 200 * time.Millisecond
)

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
// quiet key was compacted long ago. One that has been told of none resumes
// too early. So move first reports progress, unasked.
func (s *Stream) move() {
	h := s.hub
	for _, w := range s.watchers {
		if reached := min(w.delivered(), h.head); w.firstProgress <= reached {
			s.reply(newResponse(w.id, reached))
		}
	}
	s.finish(ErrResume)
	h.metrics.moved.Inc()
}

// finish ends the stream after what it has queued.
func (s *Stream) finish(reason error) {
	s.leave(reason, MoveGrace)
	s.hub.dismiss(s)
	s.out.queue.Push(message{end: reason})
}

// leave ignores further requests, and ends the stream after a time if nothing else has.
func (s *Stream) leave(reason error, after time.Duration) {
	s.leaving = true
	time.AfterFunc(after, func() { s.out.end(reason) })
}

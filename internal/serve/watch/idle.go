package watch

// A client resumes a watch after the last revision that it was told of. For a quiet key that was compacted long ago, so
// when its connection breaks or its replica dies, it must list again. A fleet that does so at once is a heavy load.
//
// So a round follows each compaction. It sends progress to the watchers that the next compactions are likely
// to overtake. An idle watcher thus costs one small message in about the time for which history is kept.
// The round goes slowly, and a stream that gets an event meanwhile has its progress in the same write.

import (
	"iter"
	"time"
)

const (
	// One step of a round looks at so many watchers at most, and tells so many, on so many streams.
	// Each stream takes a system call here and wakes a client, so a fleet's are spread over seconds.
	idleVisits, idleTold, idleStreams = 4096, 1024, 100
	// A stream with more than mostRiders watchers waits for the round, which keeps a delivery short.
	mostRiders = 16
	// A watcher is told if so many more compactions like the last would overtake it.
	compactionsAhead = 2
)

// idleRounds is the state of those rounds.
type idleRounds struct {
	number int   // of the latest that has begun
	busy   bool  // one is planned or under way
	again  bool  // there has been a compaction since that
	floor  int64 // when the last began
	// horizon is the revision that a client must know of to be left alone.
	horizon int64
	// next yields the watchers that the round has yet to visit, and stop ends that. Both are nil between rounds.
	next func() (*watcher, bool)
	stop func()
}

func (r *idleRounds) end() {
	if r.stop != nil {
		r.stop()
	}
	r.busy, r.next, r.stop = false, nil, nil
}

// noteFloor takes that of each view which the applier publishes, and of a peer that lends events.
func (h *Hub) noteFloor(floor int64) {
	for seen := h.seenFloor.Load(); seen < floor; seen = h.seenFloor.Load() {
		if h.seenFloor.CompareAndSwap(seen, floor) && h.listening.Load() {
			h.inbox.post(h.planIdleRound)
		}
	}
}

func (h *Hub) planIdleRound() {
	h.idle.again = h.idle.busy
	if h.idle.busy {
		return
	}
	h.idle.busy = true
	head := h.head()
	h.postAfter(idleTime, func() { h.beginIdleRound(head) })
}

func (h *Hub) postAfter(delay time.Duration, task func()) {
	time.AfterFunc(delay, func() { h.inbox.post(task) })
}

// beginIdleRound takes the head at the time of the compaction.
func (h *Hub) beginIdleRound(head int64) {
	r, floor := &h.idle, h.seenFloor.Load()
	if h.current.next < floor && h.watchers > 0 { // progress would name a revision that is compacted too
		r.end()
		h.planIdleRound()
		return
	}
	r.horizon = min(floor+compactionsAhead*max(floor-r.floor, 0), head)
	r.floor = floor
	r.number++
	r.next, r.stop = iter.Pull(h.all)
	h.stepIdleRound()
}

func (h *Hub) stepIdleRound() {
	r := &h.idle
	var streams []*Stream // which gather their replies, for one write each
	more, told := true, 0
	for visits := 0; more && visits < idleVisits && told < idleTold && len(streams) < idleStreams; visits++ {
		var w *watcher
		w, more = r.next()
		if !more || !w.needsProgress(r.horizon) {
			continue
		}
		if w.stream.replies == nil {
			w.stream.replies = newMessages()
			streams = append(streams, w.stream)
		}
		w.reportProgress()
		told++
	}
	for _, s := range streams {
		s.sendReplies()
	}
	if more {
		h.postAfter(idleStepGap, h.stepIdleRound)
		return
	}
	r.end()
	if r.again {
		h.planIdleRound()
	}
}

// addIdleProgress does a round's work early, for a stream that is about to be sent some messages anyway.
// Every current watcher must have had all of its events up to the revision.
func (s *Stream) addIdleProgress(ms *messages, revision int64) {
	r := &s.hub.idle
	if r.next == nil || s.idleRound == r.number || len(s.watchers) > mostRiders {
		return
	}
	s.idleRound, s.replies = r.number, ms
	for _, w := range s.watchers {
		if !w.behind() && w.firstProgress <= revision && w.needsProgress(r.horizon) {
			w.tellProgress(revision)
		}
	}
	s.replies = nil
}

// needsProgress reports whether the client would resume from before a revision, and takes progress safely.
// One that has not asked for it must be a client that resumes, since such a one gets progress before any move too.
func (w *watcher) needsProgress(horizon int64) bool {
	known := max(w.lastEvent, w.lastProgress, w.firstProgress-1)
	return known < horizon && (w.wantsProgress || !w.stream.hub.opts.OnlyAskedProgress && w.stream.out.sink.Resumes())
}

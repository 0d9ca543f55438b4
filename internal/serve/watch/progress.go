package watch

// Progress for a whole stream names one revision, which none of its watchers may have passed. A stream with
// outside watchers therefore pauses its others at the head, until the upstream has brought those that far.

import "time"

// pauseRequests to the upstream may be made for a pause, however long the round trip is.
const pauseRequests = 3

type pause struct {
	at int64
	// began is when, and requests the outsiders' count by then.
	began    time.Time
	requests int
	// later counts the requests that have come meanwhile.
	later int
	limit *time.Timer
	// then is called once all the watchers are there.
	then func(revision int64)
}

// reportProgress speaks for every watcher of the stream, or stays silent; the client asks again.
func (s *Stream) reportProgress() {
	if p := s.hub.outside.pauses[s]; p != nil {
		p.later++
	} else if len(s.watchers) > 0 {
		s.onceLevel(func(revision int64) { s.reply(newResponse(noWatchID, revision)) })
	}
}

// onceLevel calls then when all of the stream's watchers have had just what is now the head. It does not if any is behind, or paused.
func (s *Stream) onceLevel(then func(revision int64)) {
	h, outside := s.hub, false
	if h.outside.pauses[s] != nil {
		return
	}
	for _, w := range s.watchers {
		if w.outside && w.cohort != nil && w.firstProgress <= h.head() {
			outside = outside || w.cursor() <= h.head()
		} else if !w.current() {
			return
		}
	}
	if outside {
		s.pause(then)
	} else {
		then(h.head())
	}
}

func (s *Stream) pause(then func(revision int64)) {
	h := s.hub
	p := &pause{at: h.head(), began: time.Now(), requests: h.outside.requests, then: then}
	p.limit = time.AfterFunc(progressTimeout, func() { h.inbox.post(func() { s.reviewPause(p) }) })
	h.outside.pauses[s] = p
	for _, w := range s.watchers {
		if !w.outside {
			h.stall(w, w.cursor())
		}
	}
	h.outside.hurry()
}

// reviewPause gives up, unless the upstream's reply may yet bring the answer.
func (s *Stream) reviewPause(p *pause) {
	o := &s.hub.outside
	if o.pauses[s] == p && o.fetching && o.requests-p.requests <= pauseRequests && time.Since(p.began) < longestProgress {
		p.limit.Reset(outsidePause)
	} else {
		s.endPause(p)
	}
}

func (s *Stream) endPause(p *pause) {
	h := s.hub
	if h.outside.pauses[s] != p {
		return
	}
	p.limit.Stop()
	delete(h.outside.pauses, s)
	h.outside.reached.Raise()
	if h.resume(s); p.later > 0 {
		h.inbox.post(s.reportProgress) // by then its watchers have caught up
	}
}

// answerPauses ends those whose watchers are all there.
func (h *Hub) answerPauses() {
	for s, p := range h.outside.pauses {
		there := len(s.watchers) > 0
		for _, w := range s.watchers {
			there = there && w.cursor() == p.at+1 && w.firstProgress <= p.at
		}
		if there {
			p.then(p.at)
			s.endPause(p)
		}
	}
}

// outsideLimit is the last revision that outside watchers may be given now.
func (h *Hub) outsideLimit() int64 {
	limit := h.head()
	for _, p := range h.outside.pauses {
		limit = min(limit, p.at)
	}
	return limit
}

// reportProgress is the periodic one, for each watcher that has asked and is idle.
func (h *Hub) reportProgress() {
	for w := range h.all {
		if w.wantsProgress && !w.heard {
			w.reportProgress()
		}
		w.heard = false
	}
}

// reportProgress tells an idle watcher how far it has got, unless it is behind or its client is not reading.
func (w *watcher) reportProgress() {
	reached := min(w.cursor()-1, w.stream.hub.head())
	level := w.current() || w.outside && w.cohort != nil && w.firstProgress <= reached
	if level && w.stream.out.length() < maxUnsent {
		w.tellProgress(reached)
	}
}

func (w *watcher) tellProgress(revision int64) {
	w.lastProgress = revision
	w.stream.reply(newResponse(w.id, revision))
}

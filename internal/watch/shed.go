package watch

// A replica with more than its share of streams sheds some. It cannot know where a client
// will resume, nor whether it has anywhere else to go. So it moves only the streams that a
// connection had when it first lost one: those that come back are newer, and stay.

import (
	"context"
	"maps"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	// A connection's newer streams are spared for shedRest, or for returnRest once one has come straight back.
	shedRest   = time.Hour
	returnRest = 24 * time.Hour
	// returnWithin is how soon a stream that comes straight back does so.
	returnWithin = 2 * time.Second
	// mostAbsent bounds the records of connections that may have closed.
	mostAbsent = 50_000
)

// Clients take this as they do ErrResume.
var errShed = status.Error(codes.Unavailable, "swapline: this replica has more than its share of watches; resume it")

// A shedding is the record of a connection that has lost a stream.
type shedding struct {
	// movable is the last of the hub's streams that may be moved before until.
	movable     uint64
	last, until time.Time
}

// sheddings are kept by the time at which each connection was opened. Two that share one only lose fewer streams.
type sheddings map[time.Time]*shedding

// Resumable counts the open streams whose clients would resume them elsewhere.
func (h *Hub) Resumable() int { return int(h.resumable.Load()) }

// Shed moves up to that many streams which have been sent all their events, and at most one of each connection.
func (h *Hub) Shed(ctx context.Context, count int) error {
	return h.runTask(ctx, func() {
		now := time.Now()
		h.sheddings.forget(h.streams, now)
		for s := range h.streams {
			if count == 0 {
				return
			}
			if s.resumes && s.settled() && h.sheddings.allow(s, now) {
				s.sendAway(errShed)
				h.metrics.shed.Inc()
				count--
			}
		}
	})
}

// settled reports whether the client would resume from the present, which no compaction can have overtaken.
func (s *Stream) settled() bool {
	for _, w := range s.watchers {
		if !w.current() {
			return false
		}
	}
	return !s.suspended() && s.out.queue.Len() == 0
}

// forget drops the records that have run out and, if there are many, those of connections with no stream here.
func (all sheddings) forget(streams map[*Stream]struct{}, now time.Time) {
	maps.DeleteFunc(all, func(_ time.Time, record *shedding) bool { return now.After(record.until) })
	if len(all) < len(streams)+mostAbsent {
		return
	}
	present := map[time.Time]bool{}
	for s := range streams {
		present[s.out.sink.Connected()] = true
	}
	maps.DeleteFunc(all, func(connection time.Time, record *shedding) bool {
		return !present[connection] && now.Sub(record.last) > returnWithin
	})
}

// allow records the move that it allows.
func (all sheddings) allow(s *Stream, now time.Time) bool {
	connection := s.out.sink.Connected()
	record := all[connection]
	if record == nil {
		record = &shedding{movable: s.hub.admitted, until: now.Add(shedRest)}
		all[connection] = record
	} else if s.serial > record.movable || record.last.Equal(now) {
		return false
	}
	record.last = now
	return true
}

// noteArrival learns which clients have no other endpoint.
func (all sheddings) noteArrival(s *Stream) {
	if record := all[s.out.sink.Connected()]; record != nil && time.Since(record.last) < returnWithin {
		record.until = record.last.Add(returnRest)
	}
}

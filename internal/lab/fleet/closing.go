package fleet

import (
	"fmt"
	"slices"
	"time"

	"github.com/swapline/swapline/internal/lab/client"
	"github.com/swapline/swapline/internal/lab/record"
)

// progressInterval spaces the requests for progress from a watcher that is still owed events.
const progressInterval = 500 * time.Millisecond

// stop ends the traffic, waits for what is in flight, makes the closing
// checks and hands the record over.
func (s *shard) stop() *record.Record {
	s.ending.Store(true)
	s.do(func() {
		s.sources, s.plan.Pace = s.reader.retrySources(), Pace{}
		s.noteCores()
	})
	s.await(func() int { return s.inFlight })

	s.do(func() {
		s.checkLeases()
		s.findLastWrites()
	})
	unanswered := s.await(func() int { return s.inFlight })
	judged := unanswered == 0 && s.awaitEvents()

	finished := record.New()
	s.do(func() {
		if s.record.Unchecked = unanswered > 0; !judged {
			s.judgeWatchers()
		}
		s.noteUnanswered()
		finished, s.record = s.record, finished
	})
	return finished
}

// findLastWrites lists the watched spans that other shards write to.
func (s *shard) findLastWrites() {
	s.lastWrites = map[span][]sighting{}
	var spans []span
	for _, a := range s.everyone {
		for _, w := range a.watchers {
			if _, known := s.lastWrites[w.span]; !known && !s.owns(w.span) {
				s.lastWrites[w.span], spans = nil, append(spans, w.span)
			}
		}
	}
	s.inFlight += len(spans)
	for part := range slices.Chunk(spans, len(spans)/joinsInFlight+1) {
		s.listEach(part)
	}
}

func (s *shard) listEach(spans []span) {
	if len(spans) == 0 {
		return
	}
	s.reader.list(&listing{span: spans[0], agent: s.agents[0], page: bulkPage, keysOnly: true, kind: record.Page, due: time.Now(), done: func(l *listing, err error) {
		if err != nil {
			l.agent.retry(err, func() { s.listEach(spans) })
			return
		}
		s.lastWrites[l.span] = l.found
		s.inFlight--
		s.listEach(spans[1:])
	}})
}

// A debt is the latest write of a key, which the key's watcher has not had.
type debt struct {
	agent    *agent
	watcher  *watcher
	key      int
	revision int64
	told     int64 // the revision through which the watcher has been told that it has everything
}

// skipped reports whether the store has gone past the write. If not, the event is merely late.
func (d debt) skipped() bool { return d.told >= d.revision }

func (s *shard) debts(yield func(debt) bool) {
	for _, a := range s.everyone {
		for _, w := range a.watchers {
			if w.listOnly {
				continue
			}
			for i, last := 0, s.lastWrites[w.span]; i < w.count; i++ {
				d, heard := debt{agent: a, watcher: w, key: w.first + i}, int64(0)
				if last != nil {
					d.revision = last[i].revision
				} else if key := s.key(d.key); key != nil {
					d.revision = key.latest.revision
				}
				if w.heard != nil { // or else it has yet to list
					d.told, heard = w.revision, w.heard[i].revision
				}
				if heard < d.revision && !yield(d) {
					return
				}
			}
		}
	}
}

// awaitEvents waits for the late events. It asks their watchers for progress,
// so that a store which thinks that it has delivered them says so. Once none is late it judges
// them in the same turn, since a watcher that lists again a moment later is owed all of its keys.
func (s *shard) awaitEvents() (judged bool) {
	asked := map[client.Stream]time.Time{}
	s.await(func() (late int) {
		for d := range s.debts {
			if d.skipped() {
				continue
			}
			late++
			if stream := d.watcher.stream; stream != nil && time.Since(asked[stream]) >= progressInterval {
				asked[stream] = time.Now()
				stream.Send(client.ProgressRequest)
			}
		}
		if judged = late == 0; judged {
			s.judgeWatchers()
		}
		return late
	})
	return judged
}

func (s *shard) judgeWatchers() {
	for d := range s.debts {
		switch stream := d.agent.watches; {
		case d.skipped():
			s.record.WrongAnswer(fmt.Errorf("the watcher of %s was told that it had everything through revision %d, but skipped the write at %d", s.name(d.key), d.told, d.revision))
		case s.record.Unchecked: // it was not waited for
		case stream == nil:
			s.record.LateEvents["no stream"]++
		default:
			s.record.LateEvents[stream.link.endpoint]++
		}
	}
}

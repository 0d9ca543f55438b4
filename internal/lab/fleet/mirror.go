package fleet

// With Config.Mirrors, agents do what package client's Follow does with each span that they watch. They list it whole,
// watch it on a stream of its own, prove it current now and then, and answer most reads from their copy.

import (
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/clientwire/rules"
	"github.com/swapline/swapline/internal/lab/client"
	"github.com/swapline/swapline/internal/lab/record"
)

// A mirror is a watcher's copy of its keys. The values were checked as they came, so it keeps only their revisions.
type mirror struct {
	agent *agent
	*watcher
}

// readCopy reads one of the shard's keys from the mirror of its group.
func (s *shard) readCopy(id int, due time.Time) {
	s.checkIntake()
	m := s.mirrors[id/s.Data.KeysPerGroup/s.count]
	if m.heard == nil { // it is listing again, which fails a gate of its own
		return
	}
	s.record.Observe(record.Cached, due, due, nil)
	held, known := m.heard[id-m.first], s.key(id).latest
	if held.revision < known.revision && known.revision <= m.revision {
		s.record.WrongAnswer(fmt.Errorf("a copy at revision %d has %s from revision %d, but it was written at %d",
			m.revision, s.name(id), held.revision, known.revision))
	}
}

// refreshSource goes round the mirrors at an even pace, from the start.
func (s *shard) refreshSource() *source {
	gap, turn := rules.DefaultRefresh/time.Duration(len(s.mirrors)), 0
	return &source{due: time.Now(), gap: func() time.Duration { return gap }, send: func(due time.Time) {
		m := s.mirrors[s.scatter(turn, len(s.mirrors))]
		turn++
		if m.created && !s.ending.Load() {
			s.refresh(m, due)
		}
	}}
}

// refresh learns the store's revision by a linearizable read, and waits until the mirror has reached it.
func (s *shard) refresh(m mirror, due time.Time) {
	request, newest := &pb.RangeRequest{CountOnly: true}, s.newest
	request.Key, _ = s.bounds(m.span)
	s.reader.read(&read{request: request, agent: m.agent, kind: record.Refresh, due: due,
		done: func(reply *pb.RangeResponse, err error) {
			if err == nil && s.right(s.checkFresh("refresh", newest, reply.Header.GetRevision())) {
				s.awaitRevision(m, reply.Header.GetRevision(), due.Add(rules.DefaultRefresh))
			}
		},
	})
}

func (s *shard) awaitRevision(m mirror, revision int64, until time.Time) {
	if m.revision < revision && time.Now().Before(until) {
		m.stream.Send(client.ProgressRequest)
		s.loop.Soon(rules.ProgressPause, func() { s.awaitRevision(m, revision, until) })
	}
}

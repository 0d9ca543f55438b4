package fleet

import (
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/record"
)

// progressInterval spaces the requests for progress from a watcher that is still owed events.
const progressInterval = 500 * time.Millisecond

// stop ends the traffic, waits for what is in flight, makes the closing
// checks and hands the record over.
func (s *shard) stop() *record.Record {
	s.ending.Store(true)
	s.do(func() {
		s.sources, s.plan.Pace = nil, Pace{}
		s.record.GeneratorCores = float64(processCPU()-s.cpuAtStart) / float64(time.Since(s.record.Start))
	})
	s.await(func() int { return s.inFlight })

	s.do(func() {
		s.checkLeases()
		s.findLastBroadcast()
	})
	unanswered := s.await(func() int { return s.inFlight })
	if unanswered == 0 {
		s.awaitEvents()
	}

	finished := record.New()
	s.do(func() {
		s.record.Unchecked = unanswered > 0
		s.judgeWatchers()
		finished, s.record = s.record, finished
	})
	return finished
}

// closingRead makes one of the reads that end a run.
func (s *shard) closingRead(request *pb.RangeRequest, then func(*pb.RangeResponse)) {
	reply := &pb.RangeResponse{}
	s.inFlight++
	s.machines[0].insist(pb.KV_Range_FullMethodName, request, reply, func() {
		s.inFlight--
		then(reply)
	})
}

// findLastBroadcast reads the revision at which the broadcast key last changed.
func (s *shard) findLastBroadcast() {
	if s.Broadcast {
		s.closingRead(&pb.RangeRequest{Key: broadcastKey}, func(reply *pb.RangeResponse) {
			if len(reply.Kvs) > 0 {
				s.lastBroadcast = reply.Kvs[0].ModRevision
			}
		})
	}
}

// A debt is the latest write of a key, which the key's watcher has not had.
type debt struct {
	machine  *machine
	key      []byte
	revision int64
	told     int64 // the revision through which the watcher has been told that it has everything
}

// skipped reports whether the store has gone past the write. If not, the event is merely late.
func (d debt) skipped() bool { return d.told >= d.revision }

func (s *shard) debts(yield func(debt) bool) {
	for _, m := range s.machines {
		for slot := range s.Data.KeysPerMachine {
			id := m.number*s.Data.KeysPerMachine + slot
			if k := s.key(id); k.heardRevision < k.latest.revision && !yield(debt{m, s.Data.Key(id), k.latest.revision, m.config.revision}) {
				return
			}
		}
		for _, w := range m.keyWatches {
			latest := s.lastBroadcast
			if w.key != broadcastID {
				latest = s.key(w.key).latest.revision
			}
			if w.heard < latest && !yield(debt{m, s.name(w.key), latest, w.revision}) {
				return
			}
		}
	}
}

// awaitEvents waits for the late events. It asks their watchers for progress,
// so that a store which thinks that it has delivered them says so.
func (s *shard) awaitEvents() {
	asked := map[*watchStream]time.Time{}
	s.await(func() (late int) {
		for d := range s.debts {
			if d.skipped() {
				continue
			}
			late++
			if stream := d.machine.watches; stream != nil && time.Since(asked[stream]) >= progressInterval {
				asked[stream] = time.Now()
				stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}})
			}
		}
		return late
	})
}

func (s *shard) judgeWatchers() {
	for d := range s.debts {
		switch stream := d.machine.watches; {
		case d.skipped():
			s.record.WrongAnswer(fmt.Errorf("the watcher of %s was told that it had everything through revision %d, but skipped the write at %d", d.key, d.told, d.revision))
		case s.record.Unchecked: // it was not waited for
		case stream == nil:
			s.record.LateEvents["no stream"]++
		default:
			s.record.LateEvents[stream.endpoint]++
		}
	}
}

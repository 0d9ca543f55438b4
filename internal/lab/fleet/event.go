package fleet

import (
	"fmt"
	"math/rand/v2"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/swapline/swapline/internal/lab/dataset"
	"github.com/swapline/swapline/internal/lab/record"
)

// hearEvent makes sure that an event is whole, for this watcher, and the very next one of its key.
func (a *agent) hearEvent(w *watcher, event *arrival, now time.Time) error {
	s, kv := a.shard, &event.now
	if kv.revision <= w.revision {
		return fmt.Errorf("the watcher of %s got revision %d after revision %d", kv.key, kv.revision, w.revision)
	}
	w.revision, w.orphan = kv.revision, false
	stamp, err := kv.value.Check()
	if err != nil {
		return fmt.Errorf("an event for %s has %w", kv.key, err)
	}
	if !w.has(stamp.Key) || !s.isNamed(stamp.Key, kv.key) || event.kind != mvccpb.PUT {
		return fmt.Errorf("an event for %s is no put, has another key's value, or went to the wrong watcher", kv.key)
	}
	heard := &w.heard[stamp.Key-w.first]
	before := *heard
	*heard = kv.sighting
	a.react(stamp, now)
	if kv.version != before.version+1 {
		return fmt.Errorf("the watcher of %s got version %d after version %d", kv.key, kv.version, before.version)
	}
	if w.previous {
		if err := s.checkPrevious(stamp.Key, event, before); err != nil {
			return err
		}
	}
	if key := s.key(stamp.Key); key != nil {
		return key.learn(kv.key, write{kv.revision, stamp.Serial})
	}
	return nil
}

func (s *shard) checkPrevious(id int, event *arrival, before sighting) error {
	previous := &event.previous
	if !event.hasPrevious {
		s.checkCompacted(id, event.now.revision-1)
		return nil
	}
	if previous.sighting != before || !s.isNamed(id, previous.key) {
		return fmt.Errorf("an event for %s has the previous value of revision %d, and not of %d", event.now.key, previous.revision, before.revision)
	}
	_, err := checkClaim(id, previous.key, &previous.value)
	return err
}

// checkCompacted makes sure that a previous value was left out for the one reason that is allowed.
func (s *shard) checkCompacted(id int, revision int64) {
	request := &pb.RangeRequest{Key: s.name(id), Revision: revision}
	s.agents[0].call(pb.KV_Range_FullMethodName, request, &pb.RangeResponse{}, func(err error) {
		if err == nil {
			s.record.WrongAnswer(fmt.Errorf("an event for %s has no previous value, although revision %d can be read", request.Key, revision))
		}
	})
}

// react times an event. After a broadcast it reads some of the agent's own keys, as one does that is told of a change.
func (a *agent) react(stamp dataset.Stamp, now time.Time) {
	s := a.shard
	if stamp.Key == broadcastID {
		s.record.Observe(record.Broadcast, stamp.Due, now, nil)
		for range s.plan.Herd {
			own := a.watchers[0]
			s.reader.readOneKey(a, own.first+rand.IntN(own.count), record.Read, now, nil)
		}
		return
	}
	s.record.Observe(record.Event, stamp.Due, now, nil)
	if a.home == s.plan.Victim {
		s.record.Observe(record.VictimEvent, stamp.Due, now, nil)
	}
}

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

// broadcastID stands for broadcastKey in the stamps of its values.
const broadcastID = -1

var broadcastKey = []byte(dataset.Prefix + "broadcast")

// keyWatch follows one key: the shared one, or any of the shard's own.
type keyWatch struct {
	watch
	key     int
	version int64 // zero if not known
	heard   int64 // the watcher has had the key as it was at this revision
}

func (s *shard) name(id int) []byte {
	if id == broadcastID {
		return broadcastKey
	}
	return s.Data.Key(id)
}

// addWatches makes the shard's part of the extra watches. Their keys are spread evenly over its own.
func (s *shard) addWatches(more MoreWatches) error {
	var added []*keyWatch
	count := s.portion(more.Count)
	s.do(func() {
		machines := s.machinesAt(more.Endpoint)
		for i := 0; i < count && len(machines) > 0; i++ {
			m, id := machines[i%len(machines)], s.keyID(i*len(s.keys)/count)
			known := s.machine(id / s.Data.KeysPerMachine).config.revision
			w := &keyWatch{watch: watch{revision: known}, key: id, version: s.key(id).heardVersion, heard: known}
			m.keyWatches, added = append(m.keyWatches, w), append(added, w)
			if m.watches != nil {
				m.watchKey(w)
			}
		}
	})
	if len(added) < count {
		return fmt.Errorf("some workers have no machine at %s to hold watches", more.Endpoint)
	}
	left := s.await(func() int {
		for len(added) > 0 && added[0].created {
			added = added[1:]
		}
		return len(added)
	})
	if left > 0 {
		return fmt.Errorf("%s did not make all of its watches", more.Endpoint)
	}
	return nil
}

func (m *machine) watchKey(w *keyWatch) {
	m.watches.create(&w.watch, m.shard.name(w.key), nil)
	m.watches.keyWatches[w.id] = w
}

// rereadKey starts a compacted watch afresh, as rereadConfig does.
func (m *machine) rereadKey(stream *watchStream, w *keyWatch) {
	s, reply := m.shard, &pb.RangeResponse{}
	m.insist(pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: s.name(w.key)}, reply, func() {
		if m.watches != stream {
			return
		}
		if w.key != broadcastID {
			s.right(s.checkOneKey(w.key, write{}, reply))
		}
		w.revision, w.heard, w.version = reply.Header.GetRevision(), reply.Header.GetRevision(), 0
		if len(reply.Kvs) > 0 {
			w.version = reply.Kvs[0].Version
		}
		m.watchKey(w)
	})
}

func (m *machine) hearKey(w *keyWatch, event *mvccpb.Event) error {
	s := m.shard
	stamp, err := w.advance(event, func(id int) []byte {
		if id != w.key {
			return nil
		}
		return s.name(id)
	})
	if err != nil {
		return err
	}
	if w.key == broadcastID {
		s.record.Observe(record.Broadcast, stamp.Due, time.Now(), nil)
		m.joinHerd()
	} else {
		m.timeEvent(stamp.Due)
	}
	previous := w.version
	if w.heard, w.version = event.Kv.ModRevision, event.Kv.Version; previous != 0 {
		return checkVersion(event.Kv, previous)
	}
	return nil
}

// joinHerd reads some of the machine's own keys, as an agent does when it is told of a change.
func (m *machine) joinHerd() {
	s := m.shard
	for range s.plan.Herd {
		s.readOneKey(m, m.number*s.Data.KeysPerMachine+rand.IntN(s.Data.KeysPerMachine), record.Read, time.Now(), nil)
	}
}

package fleet

import (
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/lab/client"
	"github.com/swapline/swapline/internal/lab/record"
)

// watchStream carries a machine's watches.
type watchStream struct {
	client.Stream
	endpoint   string
	lastID     int64 // IDs are not reused: etcd does not free a compacted watch's
	keyWatches map[int64]*keyWatch
}

// watch is one watcher.
type watch struct {
	id       int64 // zero once it has ended
	revision int64 // through which it has been told
	created  bool  // progress from before this says nothing of it
}

// placeWatches opens the machine's watches unless it has them, on any
// endpoint but the one where they last ended. They resume as clientv3's do.
func (m *machine) placeWatches(endedOn string) {
	if m.watches != nil {
		return
	}
	s := m.shard
	l := s.route(m, endedOn)
	if l == nil {
		s.loop.After(retryPause, func() { m.placeWatches(endedOn) })
		return
	}
	stream := &watchStream{endpoint: l.endpoint, keyWatches: map[int64]*keyWatch{}}
	m.watches = stream
	stream.Stream = l.Open(pb.Watch_Watch_FullMethodName, &pb.WatchResponse{}, func(reply proto.Message, err error) {
		switch {
		case m.watches != stream:
		case err == nil:
			m.hear(stream, reply.(*pb.WatchResponse))
		default:
			if m.watches, s.obstacle = nil, err; m.lostAt.IsZero() {
				m.lostAt = time.Now()
			}
			s.loop.After(clientBackoff, func() { m.placeWatches(l.endpoint) })
		}
	})
	m.watchConfig()
	for _, w := range m.keyWatches {
		m.watchKey(w)
	}
}

func (m *machine) watchConfig() {
	key, end := m.shard.Data.Span(m.number, 1)
	m.watches.create(&m.config, key, end)
}

func (s *watchStream) create(w *watch, key, end []byte) {
	s.lastID++
	w.id, w.created = s.lastID, false
	request := &pb.WatchCreateRequest{WatchId: w.id, Key: key, RangeEnd: end, StartRevision: w.revision + 1}
	s.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}})
}

// hear drops what comes for a watch that has ended, as clientv3 does.
func (m *machine) hear(stream *watchStream, reply *pb.WatchResponse) {
	switch id, w := reply.WatchId, stream.keyWatches[reply.WatchId]; {
	case reply.Canceled && reply.CompactRevision == 0:
		m.shard.obstacle = fmt.Errorf("a watch was cancelled: %s", reply.CancelReason)
		m.shard.record.WrongAnswer(m.shard.obstacle)
	case id == clientv3.InvalidWatchID: // the progress of the whole stream
		m.config.progress(reply)
		for _, w := range m.keyWatches {
			w.progress(reply)
		}
	case id == m.config.id && reply.Created:
		m.config.created = true
		m.watching()
	case id == m.config.id:
		m.hearFor(&m.config, reply, m.hearConfig, func() { m.rereadConfig(stream) })
	case w == nil:
	case reply.Created:
		w.created = true
	default:
		m.hearFor(&w.watch, reply, func(event *mvccpb.Event) error { return m.hearKey(w, event) }, func() {
			delete(stream.keyWatches, id)
			m.rereadKey(stream, w)
		})
	}
}

func (m *machine) hearFor(w *watch, reply *pb.WatchResponse, hearEvent func(*mvccpb.Event) error, reread func()) {
	switch {
	case reply.CompactRevision != 0:
		// A real agent would now read its keys again and watch from there.
		m.shard.record.Rewatches++
		w.id = 0
		reread()
	case len(reply.Events) == 0:
		w.progress(reply)
	}
	for _, event := range reply.Events {
		m.shard.right(hearEvent(event))
	}
}

func (w *watch) progress(reply *pb.WatchResponse) {
	if w.id != 0 && w.created {
		w.revision = max(w.revision, reply.Header.GetRevision())
	}
}

// rereadConfig starts a compacted watch afresh. If its stream has been
// replaced meanwhile, the new one is told of the compaction itself.
func (m *machine) rereadConfig(stream *watchStream) {
	m.list(false, func(reply *pb.RangeResponse) {
		if m.watches == stream && m.shard.right(checkSpan(m.shard.Data, m.number, 1, reply)) {
			m.adopt(reply)
			m.watchConfig()
		}
	})
}

func (m *machine) watching() {
	s := m.shard
	if !m.lostAt.IsZero() {
		s.record.Observe(record.Reconnect, m.lostAt, time.Now(), nil)
		m.lostAt = time.Time{}
	}
	if !m.joined {
		m.joined = true
		s.joined++
		s.joinNext()
	}
}

func (m *machine) hearConfig(event *mvccpb.Event) error {
	s := m.shard
	stamp, err := m.config.advance(event, func(id int) []byte {
		if id < 0 || id/s.Data.KeysPerMachine != m.number {
			return nil
		}
		return s.Data.Key(id)
	})
	if err != nil {
		return err
	}
	m.timeEvent(stamp.Due)
	s.newest = max(s.newest, event.Kv.ModRevision)
	return s.key(stamp.Key).checkEvent(event.Kv, stamp.Serial)
}

func (m *machine) timeEvent(due time.Time) {
	s, now := m.shard, time.Now()
	s.record.Observe(record.Event, due, now, nil)
	if m.home == s.plan.Victim {
		s.record.Observe(record.VictimEvent, due, now, nil)
	}
}

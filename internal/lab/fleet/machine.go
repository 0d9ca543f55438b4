package fleet

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/lab/client"
	"github.com/swapline/swapline/internal/lab/dataset"
	"github.com/swapline/swapline/internal/lab/record"
)

// broadcastID stands for broadcastKey in the stamps of its values.
const broadcastID = -1

var (
	broadcastKey = []byte(dataset.Prefix + "broadcast")
	errNoData    = errors.New("the store does not hold this dataset")
)

// machine is one member of the fleet. It keeps a connection, holds a lease,
// and follows its own keys with a watch.
type machine struct {
	shard  *shard
	number int
	home   string    // the endpoint that it starts on
	link   *link     // nil while it is not connected
	lostAt time.Time // when it lost a connection whose watch is not back yet
	joined bool

	leased   bool
	renewDue time.Time // of the keep-alive that awaits an answer

	config, broadcast watch
	broadcastVersion  int64 // zero if not known
	watchIDs          int64 // the last one used; etcd does not free a compacted watch's ID
}

// watch is a watcher's ID, and the revision through which it has been told.
type watch struct{ id, revision int64 }

// link is one connection, with its two streams.
type link struct {
	client.Conn
	endpoint          string
	watches, renewals client.Stream
}

func (m *machine) connect(endpoint string) {
	s := m.shard
	s.workers.Go(func() {
		conn, err := s.dialer.Dial(s.ctx, endpoint)
		s.loop.Post(func() {
			if err != nil {
				m.retry(err, func() { m.connect(s.otherEndpoint(endpoint)) })
				return
			}
			m.connected(&link{Conn: conn, endpoint: endpoint})
		})
	})
}

func (m *machine) connected(l *link) {
	m.link = l
	l.renewals = l.Open(pb.Lease_LeaseKeepAlive_FullMethodName, &pb.LeaseKeepAliveResponse{}, func(reply proto.Message, err error) {
		if err != nil {
			m.lose(l, err)
			return
		}
		m.shard.renewed(reply.(*pb.LeaseKeepAliveResponse))
	})
	l.watches = l.Open(pb.Watch_Watch_FullMethodName, &pb.WatchResponse{}, func(reply proto.Message, err error) {
		if err != nil {
			m.lose(l, err)
		} else if m.link == l {
			m.hear(reply.(*pb.WatchResponse))
		}
	})
	if m.config.revision == 0 {
		m.takeLease(l, func() { m.list(l, m.watchAll) })
	} else {
		m.watchAll()
	}
}

// lose moves the machine to another endpoint once one of its streams has ended.
func (m *machine) lose(l *link, err error) {
	if m.link != l {
		return
	}
	s := m.shard
	if m.link, s.obstacle = nil, err; m.lostAt.IsZero() {
		m.lostAt = time.Now()
	}
	s.loop.After(client.CallTimeout, l.Close) // calls on it may still succeed
	s.loop.After(clientBackoff, func() { m.connect(s.otherEndpoint(l.endpoint)) })
}

func (m *machine) retry(err error, again func()) {
	m.shard.obstacle = err
	m.shard.loop.After(retryPause, again)
}

// insist repeats a call until it succeeds, unless the link is lost first.
func (m *machine) insist(l *link, method string, request, reply proto.Message, then func()) {
	l.Call(method, request, reply, func(err error) {
		switch {
		case m.link != l:
		case err != nil:
			m.retry(err, func() { m.insist(l, method, request, reply, then) })
		default:
			then()
		}
	})
}

// list reads the machine's keys, to learn where its watch starts. The first
// time, it leaves the values out so that a large fleet starts quickly.
func (m *machine) list(l *link, then func()) {
	s := m.shard
	request, reply := &pb.RangeRequest{KeysOnly: !m.joined}, &pb.RangeResponse{}
	request.Key, request.RangeEnd = s.Data.Span(m.number, 1)
	m.insist(l, pb.KV_Range_FullMethodName, request, reply, func() {
		if !m.joined && len(reply.Kvs) != s.Data.KeysPerMachine {
			s.obstacle = fmt.Errorf("%w: machine %d has %d keys, not %d", errNoData, m.number, len(reply.Kvs), s.Data.KeysPerMachine)
			return
		}
		if m.joined && !s.right(checkSpan(s.Data, m.number, 1, reply)) {
			return
		}
		for i, kv := range reply.Kvs {
			key := s.key(m.number*s.Data.KeysPerMachine + i)
			s.right(key.checkRead(key.latest, kv, reply.Header.GetRevision()))
			key.heard(kv)
		}
		m.config.revision = reply.Header.GetRevision()
		then()
	})
}

func (m *machine) watchAll() {
	m.watchConfig()
	if m.shard.Broadcast {
		m.broadcast.revision = cmp.Or(m.broadcast.revision, m.config.revision)
		m.create(&m.broadcast, broadcastKey, nil)
	}
}

func (m *machine) watchConfig() {
	key, end := m.shard.Data.Span(m.number, 1)
	m.create(&m.config, key, end)
}

func (m *machine) create(w *watch, key, end []byte) {
	m.watchIDs++
	w.id = m.watchIDs
	request := &pb.WatchCreateRequest{WatchId: w.id, Key: key, RangeEnd: end, StartRevision: w.revision + 1}
	m.link.watches.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}})
}

func (m *machine) hear(reply *pb.WatchResponse) {
	w, hearEvent, reread := &m.config, m.hearConfig, m.rereadConfig
	if m.shard.Broadcast && reply.WatchId == m.broadcast.id {
		w, hearEvent, reread = &m.broadcast, m.hearBroadcast, m.rereadBroadcast
	}
	switch {
	case reply.CompactRevision != 0:
		// A real agent would now read its keys again and watch from there.
		m.shard.record.Rewatches++
		reread()
	case reply.Canceled:
		m.lose(m.link, fmt.Errorf("a watch was cancelled: %s", reply.CancelReason))
	case reply.Created && reply.WatchId == m.config.id:
		m.watching()
	case !reply.Created && len(reply.Events) == 0 && reply.WatchId == w.id:
		w.revision = max(w.revision, reply.Header.GetRevision()) // progress, which clientv3 also resumes from
	}
	for _, event := range reply.Events {
		m.shard.right(hearEvent(event))
	}
}

func (m *machine) rereadConfig() { m.list(m.link, m.watchConfig) }

func (m *machine) rereadBroadcast() {
	reply := &pb.RangeResponse{}
	m.insist(m.link, pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: broadcastKey}, reply, func() {
		m.broadcast.revision, m.broadcastVersion = reply.Header.GetRevision(), versionIn(reply)
		m.create(&m.broadcast, broadcastKey, nil)
	})
}

func versionIn(reply *pb.RangeResponse) int64 {
	if len(reply.Kvs) == 0 {
		return 0
	}
	return reply.Kvs[0].Version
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
	s.record.Observe(record.Event, stamp.Due, time.Now(), nil)
	s.newest = max(s.newest, event.Kv.ModRevision)
	return s.key(stamp.Key).checkEvent(event.Kv, stamp.Serial)
}

func (m *machine) hearBroadcast(event *mvccpb.Event) error {
	stamp, err := m.broadcast.advance(event, func(int) []byte { return broadcastKey })
	if err != nil {
		return err
	}
	m.shard.record.Observe(record.Broadcast, stamp.Due, time.Now(), nil)
	previous := m.broadcastVersion
	if m.broadcastVersion = event.Kv.Version; previous != 0 {
		return checkVersion(event.Kv, previous)
	}
	return nil
}

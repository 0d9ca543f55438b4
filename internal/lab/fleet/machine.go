package fleet

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/lab/client"
	"github.com/swapline/swapline/internal/lab/record"
)

// longestRedial caps the pause between attempts to reach a dead replica.
const longestRedial = 2 * time.Second

var errNoData = errors.New("the store does not hold this dataset")

// machine is one member of the fleet. It keeps a connection, holds a lease,
// and follows its own keys with a watch.
//
// Its connection always goes to its home endpoint, so a replica cannot shed
// its share of the load by closing streams. Whatever cannot use that
// connection borrows another machine's, which stands for a client that is
// connected to every endpoint.
type machine struct {
	shard  *shard
	number int
	home   string
	link   *link // nil while it is not connected
	begun  bool  // it has connected once, and so begun to join
	joined bool

	leased   bool
	renewDue time.Time // of the keep-alive that awaits an answer

	watches    *watchStream // nil while it has none
	lostAt     time.Time    // when its watch ended, if it is not back yet
	config     watch
	keyWatches []*keyWatch
}

// link is one connection, with its stream of keep-alives.
type link struct {
	client.Conn
	endpoint string
	renewals client.Stream
}

// connect dials until it gets through, pausing longer each time.
func (m *machine) connect(pause time.Duration) {
	s := m.shard
	s.workers.Go(func() {
		began := time.Now()
		conn, err := s.dialer.Dial(s.ctx, m.home)
		ended := time.Now()
		s.loop.Post(func() {
			if err == nil || ended.Sub(began) >= client.CallTimeout { // a refusal says nothing of a running server
				s.record.Observe(record.Connect, began, ended, err)
			}
			if err == nil {
				m.connected(&link{Conn: conn, endpoint: m.home})
				return
			}
			s.obstacle = err
			s.loop.After(pause/2+rand.N(pause), func() { m.connect(min(2*pause, longestRedial)) })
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
	switch {
	case !m.begun:
		m.begun = true
		m.takeLease(m.firstList)
	case m.joined:
		m.placeWatches("")
	}
}

// lose replaces a connection whose keep-alive stream has ended.
func (m *machine) lose(l *link, err error) {
	if m.link != l {
		return
	}
	s := m.shard
	m.link, s.obstacle = nil, err
	s.loop.After(client.CallTimeout, l.Close) // calls on it may still succeed
	s.loop.After(resendAfter, func() { m.connect(resendAfter) })
}

// drop closes the machine's connection and watches, and dials again at once.
func (m *machine) drop(now time.Time) {
	if old := m.link; old != nil {
		m.link, m.watches, m.lostAt = nil, nil, now
		old.Close()
		m.connect(retryPause)
	}
}

// call sends one request over whichever connection will do.
func (m *machine) call(method string, request, reply proto.Message, done func(error)) {
	if l := m.shard.route(m, ""); l != nil {
		l.Call(method, request, reply, done)
	} else {
		m.shard.loop.After(0, func() { done(errNoConnection) })
	}
}

// insist repeats a call until it succeeds.
func (m *machine) insist(method string, request, reply proto.Message, then func()) {
	m.call(method, request, reply, func(err error) {
		if err != nil {
			m.retry(err, func() { m.insist(method, request, reply, then) })
			return
		}
		then()
	})
}

func (m *machine) retry(err error, again func()) {
	m.shard.obstacle = err
	m.shard.loop.After(retryPause, again)
}

// firstList learns where the machine's watch starts. It leaves the values
// out, so that a large fleet starts quickly.
func (m *machine) firstList() {
	s := m.shard
	m.list(true, func(reply *pb.RangeResponse) {
		if len(reply.Kvs) != s.Data.KeysPerMachine {
			s.obstacle = fmt.Errorf("%w: machine %d has %d keys, not %d", errNoData, m.number, len(reply.Kvs), s.Data.KeysPerMachine)
			return
		}
		m.adopt(reply)
		for _, w := range m.keyWatches {
			w.revision, w.heard = m.config.revision, m.config.revision
		}
		m.placeWatches("")
	})
}

func (m *machine) list(keysOnly bool, then func(*pb.RangeResponse)) {
	request, reply := &pb.RangeRequest{KeysOnly: keysOnly}, &pb.RangeResponse{}
	request.Key, request.RangeEnd = m.shard.Data.Span(m.number, 1)
	m.insist(pb.KV_Range_FullMethodName, request, reply, func() { then(reply) })
}

// adopt takes a list of the machine's keys as what its watcher has heard.
func (m *machine) adopt(reply *pb.RangeResponse) {
	s := m.shard
	m.config.revision = reply.Header.GetRevision()
	for i, kv := range reply.Kvs {
		key := s.key(m.number*s.Data.KeysPerMachine + i)
		s.right(key.checkRead(write{}, kv, m.config.revision))
		key.heard(kv)
	}
}

package client

import (
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/clientwire/rules"
)

// ProgressRequest asks how far all of a stream's watchers have got. It must not be changed.
var ProgressRequest = &pb.WatchRequest{
	RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}},
}

// A movingStream of watches or keep-alives keeps what its caller has asked for and not yet had,
// and asks each new replica for that.
type movingStream struct {
	*roamer
	method  string
	like    proto.Message
	receive func(proto.Message, error)

	// link and leg are nil between two replicas. resting is set while it is on its way to the next.
	link     *link
	leg      Stream
	resting  bool
	failures int
	owed     bool // the link counts it among those that are due an answer
	// streak counts the replies that have come close together, up to the one at last.
	streak int
	last   time.Time

	leases []int64 // that await an answer
	// watchers is by ID, less one. The load numbers them from one, and gives each a start revision.
	watchers                      []movingWatcher
	creating                      int
	wantsProgress, awaitsProgress bool
}

type movingWatcher struct {
	request *pb.WatchCreateRequest // nil once it has ended
	reached int64
	created bool // and the caller has been told
}

// Open implements Conn.
func (r *roamer) Open(method string, like proto.Message, receive func(proto.Message, error)) Stream {
	return &movingStream{roamer: r, method: method, like: like, receive: receive}
}

// Send implements Stream.
func (m *movingStream) Send(message proto.Message) {
	switch request := message.(type) {
	case *pb.LeaseKeepAliveRequest:
		m.leases = append(m.leases, request.ID)
	case *pb.WatchRequest:
		if create := request.GetCreateRequest(); create != nil {
			m.watchers = append(m.watchers, movingWatcher{request: create})
			m.creating++
		} else {
			m.wantsProgress, m.awaitsProgress = true, true
		}
	}
	if m.leg != nil {
		m.leg.Send(message)
		m.noteOwed()
	} else if !m.resting {
		m.move()
	}
}

func (m *movingStream) idle() bool       { return len(m.leases) == 0 && len(m.watchers) == 0 }
func (m *movingStream) unanswered() bool { return len(m.leases) > 0 || m.creating > 0 }

func (m *movingStream) noteOwed() {
	switch owed := m.leg != nil && m.unanswered(); {
	case owed && !m.owed:
		m.owed = true
		m.link.expect(1)
	case !owed && m.owed:
		m.owed = false
		m.link.expect(-1)
	}
}

// move starts the next leg. A stream with nothing to ask for stays off the replicas.
func (m *movingStream) move() {
	m.resting = !m.idle()
	if m.resting {
		m.take(nil, m.runOn)
	}
}

func (m *movingStream) runOn(l *link) {
	m.link, m.resting, m.streak, m.last, m.creating = l, false, 0, time.Time{}, 0
	m.leg = l.conn.Open(m.method, m.like, m.hear)
	for _, id := range m.leases {
		m.leg.Send(&pb.LeaseKeepAliveRequest{ID: id})
	}
	for _, w := range m.watchers {
		if w.request != nil {
			w.request.StartRevision = max(w.request.StartRevision, w.reached+1)
			m.leg.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: w.request}})
			m.creating++
		}
	}
	if m.awaitsProgress {
		m.leg.Send(ProgressRequest)
	}
	if len(m.watchers) > 0 {
		m.askForProgress(m.leg)
	}
	m.noteOwed()
}

// askForProgress goes on for as long as the leg does.
func (m *movingStream) askForProgress(leg Stream) {
	m.loop.Soon(rules.ProgressInterval(m.dialer.idleProbe()), func() {
		if m.leg == leg {
			leg.Send(ProgressRequest)
			m.askForProgress(leg)
		}
	})
}

func (m *movingStream) hear(message proto.Message, err error) {
	if err != nil {
		m.rest(err)
		return
	}
	m.noteReply(message)
	deliver := true
	switch reply := message.(type) {
	case *pb.LeaseKeepAliveResponse:
		if i := slices.Index(m.leases, reply.ID); i >= 0 {
			m.leases = slices.Delete(m.leases, i, i+1)
		}
	case *pb.WatchResponse:
		deliver = m.follow(reply)
	}
	m.noteOwed()
	if deliver {
		m.receive(message, nil)
	}
}

func (m *movingStream) noteReply(reply proto.Message) {
	now := m.link.conn.heard
	if now.Sub(m.last) > rules.SuspectAfter {
		m.streak = 0
	}
	if m.last.IsZero() {
		m.failures = 0
		if _, isWatch := reply.(*pb.WatchResponse); isWatch {
			m.rounds = 0
		} else {
			m.link.succeeded()
		}
	}
	m.last = now
	m.streak++
	if m.streak >= rules.BusyStreak {
		m.link.expectEvents()
	}
}

// follow notes how far a response takes the watchers, and reports whether the caller should have it.
func (m *movingStream) follow(reply *pb.WatchResponse) (deliver bool) {
	revision := reply.Header.GetRevision()
	if reply.Created {
		m.creating--
	}
	if reply.WatchId == clientv3.InvalidWatchID && !reply.Created {
		return m.followProgress(revision)
	}
	if reply.WatchId < 1 || reply.WatchId > int64(len(m.watchers)) {
		return true
	}
	switch w := &m.watchers[reply.WatchId-1]; {
	case reply.Canceled:
		w.request = nil
	case reply.Created:
		deliver, w.created = !w.created, true
		return deliver
	default:
		w.reached = max(w.reached, revision)
	}
	return true
}

func (m *movingStream) followProgress(revision int64) (deliver bool) {
	if m.creating > 0 {
		return false
	}
	for i := range m.watchers {
		m.watchers[i].reached = max(m.watchers[i].reached, revision)
	}
	m.awaitsProgress = false
	return m.wantsProgress
}

// rest comes between two legs.
func (m *movingStream) rest(why error) {
	l := m.link
	m.leg, m.resting = nil, true
	m.noteOwed()
	m.failures++
	switch {
	case m.closed:
		m.receive(nil, errRoamerClosed)
	case !rules.Transient(why) && !errors.Is(why, io.EOF):
		m.receive(nil, why)
	case !l.left && rules.Overloaded(why):
		m.pause(l, rules.RetryPause(why, m.failures), m.move)
	case !l.left: // a replica ends a stream in order to move it
		l.strike(rules.MostStrikes)
		m.pause(l, rules.RetryPause(why, m.failures+2), m.move)
	case m.current != nil || m.unanswered() || m.idle() || m.streak >= rules.BusyStreak:
		m.move()
	default:
		m.loop.Soon(rand.N(min(rules.QuietSpread, m.dialer.idleProbe())), m.move)
	}
}

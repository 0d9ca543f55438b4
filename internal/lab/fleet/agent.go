package fleet

import (
	"math/rand/v2"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/lab/client"
	"github.com/swapline/swapline/internal/lab/record"
)

const (
	// longestRedial caps the pause between attempts to reach a dead replica.
	longestRedial = 2 * time.Second
	// detoursOver is the time over which the agents of a silent replica connect elsewhere. They borrow connections meanwhile.
	detoursOver = 3 * time.Second
)

// agent is one client of the store: a machine, a proxy for many, or an API server. It keeps
// a connection, renews some leases over it, and follows some keys with watches.
//
// Its connection goes to its home endpoint unless that has gone silent, so a replica cannot shed
// its share of the load by closing streams. Whatever cannot use that
// connection borrows another agent's, which stands for a client that is
// connected to every endpoint.
type agent struct {
	shard        *shard
	number       int
	team         []*agent // whose connections it may borrow
	home         string
	link         *link // nil while it is not connected
	dialling     bool  // its home
	hasConnected bool
	observer     bool
	joined       bool // it has had all its watches once

	watchers  []*watcher
	resumed   int           // how many of them are known to be in place
	resuming  bool          // it is working on the next
	listPause time.Duration // grows while its lists fail
	watches   *watchStream  // nil while it has none
	lostAt    time.Time     // when its watches ended, if they are not back yet
}

// link is one connection, with its stream of keep-alives.
type link struct {
	client.Conn
	endpoint string
	renewals client.Stream
	sample   *shard // set if its calls are also recorded as the real client's
	calls    int    // in flight
	leaving  bool   // it is closed once there are none
}

// Call implements client.Conn.
func (l *link) Call(method string, request, reply proto.Message, done func(error)) {
	l.calls++
	if l.sample != nil {
		began, then := time.Now(), done
		done = func(err error) {
			l.sample.record.Observe(record.RealClient, began, time.Now(), err)
			then(err)
		}
	}
	l.Conn.Call(method, request, reply, func(err error) {
		if l.calls--; l.leaving {
			l.leave()
		}
		done(err)
	})
}

// leave closes the connection without failing a call, which would pass for the server's refusal.
func (l *link) leave() {
	if l.leaving = true; l.calls == 0 {
		l.Close()
	}
}

// connect has the agent dial its home, unless it is doing so.
func (a *agent) connect(due time.Time, pause time.Duration) {
	if !a.dialling {
		a.dialling = true
		a.shard.whenFree(func() { a.dial(due, pause) })
	}
}

// dial goes on until it gets through, pausing longer each time.
func (a *agent) dial(due time.Time, pause time.Duration) {
	s, began, failure := a.shard, time.Now(), a.shard.failure
	a.dialer().Dial(s.ctx, a.home, func(conn client.Conn, err error) {
		s.record.Observe(record.CrowdLag, due, began.Add(client.Unread(conn)), nil)
		frozen := failure.froze(a.home) || s.failure.froze(a.home)
		if now := time.Now(); !frozen && (err == nil || now.Sub(began) >= client.CallTimeout) { // a refusal says nothing of a running server
			s.record.Observe(record.Connect, began, now, err)
		}
		if err == nil {
			a.logIn(conn, func(err error) { a.dialled(conn, pause, err) })
		} else {
			a.dialled(nil, pause, err)
		}
	})
}

func (a *agent) dialled(conn client.Conn, pause time.Duration, err error) {
	if err == nil {
		a.dialling, a.hasConnected = false, true
		a.connected(&link{Conn: conn, endpoint: a.home})
		return
	}
	s := a.shard
	if s.obstacle = err; a.joined && a.watches == nil && !a.lostAt.IsZero() {
		a.resume(a.home) // its home may have died since it gave up its watches
	}
	s.after(pause/2+rand.N(pause), func(due time.Time) {
		s.whenFree(func() { a.dial(due, min(2*pause, longestRedial)) })
	})
}

// detour connects to another endpoint, for as long as the home is silent. That connection then stays open, for the watches on it.
func (a *agent) detour() {
	if a.link != nil {
		return
	}
	s := a.shard
	other := s.route(a, a.home)
	if other == nil {
		a.retry(errNoConnection, a.detour)
		return
	}
	began := time.Now()
	a.certifiedDialer().Dial(s.ctx, other.endpoint, func(conn client.Conn, err error) {
		if err == nil {
			s.record.Observe(record.Connect, began, time.Now(), nil)
		}
		switch {
		case err != nil:
			a.retry(err, a.detour)
		case a.link != nil:
			conn.Close()
		default:
			a.connected(&link{Conn: conn, endpoint: other.endpoint})
		}
	})
}

func (a *agent) setLink(l *link) {
	if a.link != nil {
		a.shard.linked--
	}
	if a.link = l; l != nil {
		a.shard.linked++
	}
}

func (a *agent) connected(l *link) {
	if a.observer {
		client.ReadApart(l.Conn)
	}
	a.setLink(l)
	if a.isSample() {
		l.sample = a.shard
	}
	l.renewals = a.openRenewals(l)
	a.resume("")
}

func (a *agent) openRenewals(l *link) client.Stream {
	like := &pb.LeaseKeepAliveResponse{}
	return l.Open(pb.Lease_LeaseKeepAlive_FullMethodName, like, func(reply proto.Message, err error) {
		if err != nil {
			a.lose(l, err)
			return
		}
		a.shard.renewed(reply.(*pb.LeaseKeepAliveResponse))
	})
}

// lose follows the end of a keep-alive stream. As in clientv3, a connection that is still good gets another.
func (a *agent) lose(l *link, err error) {
	if a.link != l {
		return
	}
	s := a.shard
	a.setLink(nil)
	s.obstacle = err
	if !l.Retired() {
		s.after(resendAfter, func(due time.Time) {
			if l.Retired() {
				s.loop.After(client.CallTimeout, l.Close)
				a.connect(due, resendAfter)
			} else if a.link == nil {
				a.connected(l)
			}
		})
		return
	}
	s.loop.After(client.CallTimeout, l.Close) // calls on it may still succeed
	pause := resendAfter
	if client.Silent(err) { // all of a replica's agents notice together, and one thread could not dial for them at once
		pause = rand.N(detoursOver)
		s.after(pause, func(due time.Time) {
			s.noteCrowdLag(due)
			a.detour()
		})
		pause += detoursOver
	}
	s.after(pause, func(due time.Time) { a.connect(due, resendAfter) })
}

// drop gives up the agent's watches, ends its connection and dials again. It reports false if there was none.
func (a *agent) drop(due time.Time, end func(*link)) bool {
	old := a.link
	if old != nil {
		a.shard.checkIntake()
		a.setLink(nil)
		a.watches, a.resumed, a.lostAt = nil, 0, time.Now()
		a.shard.loop.Defer(func() { end(old) })
		a.connect(due, retryPause)
	}
	return old != nil
}

// call sends one request over whichever connection will do.
func (a *agent) call(method string, request, reply proto.Message, done func(error)) {
	if l := a.shard.route(a, ""); l != nil {
		l.Call(method, request, reply, done)
	} else {
		a.shard.loop.After(0, func() { done(errNoConnection) })
	}
}

// insist repeats a call until it succeeds.
func (a *agent) insist(method string, request, reply proto.Message, then func()) {
	a.call(method, request, reply, func(err error) {
		if err != nil {
			a.retry(err, func() { a.insist(method, request, reply, then) })
			return
		}
		then()
	})
}

func (a *agent) retry(err error, again func()) {
	a.shard.obstacle = err
	a.shard.loop.After(retryPause, again)
}

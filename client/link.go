package client

// A link is one connection to one replica, from its dial to its end. It never connects again,
// so what has been learnt over it is true of whichever process answers it.

import (
	"context"
	"errors"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/clientwire"
	"github.com/swapline/swapline/internal/clientwire/rules"
	"github.com/swapline/swapline/internal/wait"
)

var (
	errLinkEnded    = errors.New("the connection has ended")
	errOtherCluster = errors.New("it has not shown that it is of the cluster that named it")
)

type link struct {
	pool     *pool
	endpoint *endpoint
	conn     *grpc.ClientConn
	born     time.Time
	// congested is set if its dial was given up for that.
	congested atomic.Bool
	// serving is what its health check said at the dial.
	serving bool
	// ofSwapline is set if that check named a cluster, which etcd and proxies do not.
	ofSwapline bool
	// marksRefusals is set from release 7 on. Such a replica also names a list's revision at its start.
	marksRefusals bool
	// progressInDoubt is set until the replica is known to send no notification ahead of its events.
	progressInDoubt atomic.Bool

	// left ends once the link takes no new call, and open once it is closed.
	left, open    context.Context
	leave, close  context.CancelFunc
	users         atomic.Int32
	used, heard   atomic.Int64 // on the link's clock
	proofs        atomic.Int64 // see prove
	strikes       atomic.Int32 // failures since the last proof
	beingReplaced atomic.Bool
	scouting      atomic.Bool // a hedge that the allowance has not paid for is under way

	// owed counts the answers that are due, and busyUntil stands for the next event of a busy stream.
	owed      atomic.Int32
	busyUntil atomic.Int64
	unheard   atomic.Bool  // nothing has come since the last request, whose caller may have given up
	excused   atomic.Int64 // see allowFor
	alert     atomic.Bool  // the watchdog knows that something is due
	wake      wait.Signal
	// pinging is set while the watchdog's last ping is under way. answered and pinged are the watchdog's own.
	pinging  atomic.Bool
	answered context.Context
	pinged   time.Time

	// inTouch ends once a link that was left has proved to be cut off. Only waiters ask: see untilCutOff.
	inTouch      context.Context
	loseTouch    context.CancelFunc
	watchWaiters sync.Once

	// level is set once the replica is known to have all that the client saw elsewhere.
	level  atomic.Bool
	anchor anchorCache
}

func (l *link) now() int64 { return int64(time.Since(l.born)) }

func (l *link) roundTrip() time.Duration { return l.endpoint.distance() }

// slack is what the network may add to an answer.
func (l *link) slack() time.Duration { return 4*l.roundTrip() + 4*l.pool.lag.get() }

func (l *link) silence() time.Duration { return time.Duration(l.now() - l.heard.Load()) }

// dial returns a link whose replica has answered.
func (p *pool) dial(ctx context.Context, e *endpoint) (_ *link, err error) {
	l := &link{pool: p, endpoint: e, born: time.Now(), wake: wait.NewSignal()}
	l.anchor.turn = make(chan struct{}, 1)
	l.open, l.close = context.WithCancel(p.life)
	l.left, l.leave = context.WithCancel(l.open)
	l.inTouch, l.loseTouch = context.WithCancel(l.open)
	if l.conn, err = l.newConn(); err != nil {
		l.close()
		return nil, err
	}
	context.AfterFunc(l.open, func() { _ = l.conn.Close() }) // it fails only if it is repeated
	ctx, cancel := context.WithTimeout(ctx, rules.DialLimit+4*p.lag.get())
	defer cancel()
	var headers metadata.MD
	l.serving, err = l.ping(ctx, grpc.Header(&headers))
	if l.congested.Load() {
		err = errCongested
	}
	if err == nil && !p.expects(e, headers[clientwire.ClusterHeader]) {
		err = errOtherCluster
	}
	if err != nil {
		l.close()
		return nil, err
	}
	l.ofSwapline = len(headers[clientwire.ClusterHeader]) > 0
	l.marksRefusals = len(headers[clientwire.MarksHeader]) > 0
	l.progressInDoubt.Store(!l.ofSwapline)
	go l.watchOver()
	return l, nil
}

func (l *link) newConn() (*grpc.ClientConn, error) {
	at, config := l.endpoint.place, &l.pool.config
	security := insecure.NewCredentials()
	if at.secure {
		security = l.pool.security
	}
	host := at.address
	if at.network == "unix" {
		host = "localhost"
	}
	var dialled atomic.Bool
	dialOnce := func(ctx context.Context, _ string) (net.Conn, error) {
		if dialled.Swap(true) { // the replica has sent the client away
			l.pool.drop(l, errLinkEnded)
			return nil, errLinkEnded
		}
		conn, err := config.Dial(ctx, at.network, at.target())
		if err != nil {
			return nil, err
		}
		if err := l.pool.vetDial(ctx, l.endpoint, time.Since(l.born)); err != nil {
			l.congested.Store(true)
			return nil, errors.Join(err, conn.Close())
		}
		return listeningConn{conn, l}, nil
	}
	return grpc.NewClient("passthrough:///"+host,
		grpc.WithContextDialer(dialOnce), grpc.WithTransportCredentials(security), grpc.WithIdleTimeout(0),
		grpc.WithStaticStreamWindowSize(rules.StreamWindow), grpc.WithStaticConnWindowSize(rules.ConnectionWindow),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)))
}

// A listeningConn tells its link of all that it reads. A replica that sends anything, for any call, is not silent.
type listeningConn struct {
	net.Conn
	link *link
}

func (c listeningConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if n > 0 {
		c.link.heard.Store(c.link.now())
		c.link.unheard.Store(false)
	}
	if err != nil {
		c.link.pool.drop(c.link, err)
	}
	return n, err
}

// ping makes a call that needs no login, no leader and no disk.
func (l *link) ping(ctx context.Context, options ...grpc.CallOption) (serving bool, _ error) {
	began := time.Now()
	reply, err := grpc_health_v1.NewHealthClient(l.conn).Check(ctx, new(grpc_health_v1.HealthCheckRequest), options...)
	if !rules.Transient(err) {
		l.pool.lag.notePing(l.endpoint, time.Since(began))
	}
	switch status.Code(err) {
	case codes.ResourceExhausted: // it is busy, and so alive
		return false, nil
	case codes.Unimplemented, codes.Unauthenticated, codes.InvalidArgument: // as a proxy may say
		return true, nil
	}
	return reply.GetStatus() == grpc_health_v1.HealthCheckResponse_SERVING, err
}

// release follows each use. The last closes a link that has been left.
func (l *link) release() {
	if l.users.Add(-1) == 0 && l.left.Err() != nil {
		l.close()
	}
}

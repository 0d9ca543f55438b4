package client

// A link is one connection to one replica, from its dial to its end. It never connects again,
// so what has been learnt over it is true of whichever process answers it.
//
// gRPC pings no more often than every 10 s, and pings from a whole fleet would cost the servers cores.
// So a link is probed only when it is silent while something is due.

import (
	"context"
	"errors"
	"math"
	"net"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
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
	distance atomic.Int64 // see roundTrip
	// serving is what its health check said at the dial.
	serving bool
	// ofSwapline is set if that check named a cluster, which etcd and proxies do not.
	ofSwapline    bool
	marksRefusals bool
	// progressInDoubt is set until the replica is known to send no notification ahead of its events.
	progressInDoubt atomic.Bool

	// left ends once the link takes no new call, and open once it is closed.
	left, open    context.Context
	leave, close  context.CancelFunc
	users         atomic.Int32
	used, heard   atomic.Int64 // on the link's clock
	strikes       atomic.Int32 // failures since the last success
	successes     atomic.Int64
	beingReplaced atomic.Bool

	// owed counts the answers that are due, and busyUntil stands for the next event of a busy stream.
	owed      atomic.Int32
	busyUntil atomic.Int64
	alert     atomic.Bool // the watchdog knows that something is due
	wake      wait.Signal

	// level is set once the replica is known to have all that the client saw elsewhere.
	level  atomic.Bool
	anchor anchorCache
}

func (l *link) now() int64 { return int64(time.Since(l.born)) }

func (l *link) roundTrip() time.Duration { return time.Duration(l.distance.Load()) }

func (l *link) silence() time.Duration { return time.Duration(l.now() - l.heard.Load()) }

// dial returns a link whose replica has answered.
func (p *pool) dial(ctx context.Context, e *endpoint) (_ *link, err error) {
	l := &link{pool: p, endpoint: e, born: time.Now(), wake: wait.NewSignal()}
	l.anchor.turn = make(chan struct{}, 1)
	l.open, l.close = context.WithCancel(p.life)
	l.left, l.leave = context.WithCancel(l.open)
	if l.conn, err = l.newConn(); err != nil {
		l.close()
		return nil, err
	}
	context.AfterFunc(l.open, func() { _ = l.conn.Close() }) // it fails only if it is repeated
	ctx, cancel := context.WithTimeout(ctx, rules.DialLimit)
	defer cancel()
	var headers metadata.MD
	l.serving, err = l.ping(ctx, grpc.Header(&headers))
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
		security = credentials.NewTLS(config.TLS)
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
		conn, err := config.Dial(ctx, at.network, at.address)
		if err != nil {
			return nil, err
		}
		// The kernel answers a dial however busy the replica is. The limit is for a lost packet or a slow look-up.
		l.distance.Store(min(l.now(), int64(rules.LongestRoundTrip)))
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
	}
	if err != nil {
		c.link.pool.drop(c.link, err)
	}
	return n, err
}

// ping makes a call that needs no login, no leader and no disk.
func (l *link) ping(ctx context.Context, options ...grpc.CallOption) (serving bool, _ error) {
	reply, err := grpc_health_v1.NewHealthClient(l.conn).Check(ctx, new(grpc_health_v1.HealthCheckRequest), options...)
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

// expect notes that so many more answers are due, or fewer.
func (l *link) expect(answers int32) {
	l.owed.Add(answers)
	if answers > 0 {
		l.alertWatchdog()
	}
}

// expectEvents notes that a stream is busy, so that silence is suspect.
func (l *link) expectEvents() {
	l.busyUntil.Store(l.now() + int64(2*rules.SuspectAfter))
	l.alertWatchdog()
}

func (l *link) alertWatchdog() {
	if !l.alert.Load() && !l.alert.Swap(true) {
		l.wake.Raise()
	}
}

func (l *link) due() bool { return l.owed.Load() > 0 || l.now() < l.busyUntil.Load() }

// watchOver probes the link whenever it has been silent for too long. Each answered probe doubles
// that time, so a call that waits for hours, as for a lock, costs no more than an idle watch.
func (l *link) watchOver() {
	idle := max(l.pool.config.IdleProbe, rules.SuspectAfter)
	patience := idle
	timer := time.NewTimer(patience)
	defer timer.Stop()
	for {
		select {
		case <-l.open.Done():
			return
		case <-l.wake:
			patience = rules.SuspectAfter
			timer.Reset(patience)
			continue
		case <-timer.C:
		}
		if l.alert.Load() && !l.due() {
			l.alert.Store(false)
			patience = idle
			if l.due() { // it came while the alert was still set
				l.alertWatchdog()
			}
		}
		switch silence := l.silence(); {
		case l.users.Load() == 0:
			l.pool.closeIfIdleSpare(l)
			timer.Reset(patience)
		case silence < patience:
			timer.Reset(patience - silence)
		default:
			l.alert.Store(false)
			l.probe()
			patience = min(2*patience, idle)
			timer.Reset(patience)
		}
	}
}

// probe returns once the replica has spoken, or another has taken its place.
// A client that can reach no other has nothing to gain by leaving.
func (l *link) probe() {
	before := l.heard.Load()
	silent := func() bool { return l.heard.Load() == before && l.open.Err() == nil }
	answered, cancel := context.WithCancel(l.open)
	defer cancel()
	go func() {
		if _, err := l.ping(answered); err == nil {
			cancel()
		}
	}()
	for tick := range rules.ProbeTicks {
		if tick == rules.SpareTicks {
			l.pool.prepareSpare(l)
		}
		if !wait.Sleep(answered, rules.ProbeTick+2*l.roundTrip()/rules.ProbeTicks) || !silent() {
			return
		}
	}
	if l.pool.replace(answered, l, errSilent, silent) {
		l.close()
	}
}

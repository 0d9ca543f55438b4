package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/url"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/swapline/swapline/internal/compat"
)

const (
	// connectLimit gives up on a lost SYN about when the kernel would resend it.
	connectLimit = time.Second
	// handshakeLimit covers TLS and the hello: two round trips, on a busy machine.
	handshakeLimit = 2 * time.Second
	// acceptPause is the wait after a failed accept, as when file descriptors run out.
	acceptPause = 20 * time.Millisecond
	// complaintGap keeps a peer that redials in vain from filling the log.
	complaintGap = 10 * time.Second
)

// Options configures a Network.
type Options struct {
	Identity  func() Identity       // this replica, now; called for every call, so it must be cheap
	Version   func() compat.Version // the cluster's, as far as this replica knows; nil means the first
	ServerTLS *tls.Config           // for listening on https URLs
	ClientTLS func() *tls.Config    // for dialling them; asked at each dial, as certificates change
	// LocalUser says which users may be at the other end of a loopback
	// connection without a certificate. If it is nil, all may.
	LocalUser func(id uint32) bool
	Logger    *slog.Logger
	Metrics   prometheus.Registerer
}

// Network is one replica's end of the peer protocol.
type Network struct {
	options    Options
	metrics    *metrics
	complaints rate.Sometimes
	services   map[Service]func(context.Context, *Conn)
	methods    map[Method]callHandler

	ctx   context.Context // ends at Close
	stop  context.CancelFunc
	tasks sync.WaitGroup

	mu    sync.Mutex
	links map[linkKey]*link
}

// New returns a Network that offers no service yet but Calls.
func New(options Options) *Network {
	if options.Version == nil {
		options.Version = func() compat.Version { return compat.First }
	}
	n := &Network{
		options:    options,
		metrics:    newMetrics(options.Metrics),
		complaints: rate.Sometimes{Interval: complaintGap},
		methods:    map[Method]callHandler{},
		links:      map[linkKey]*link{},
	}
	n.services = map[Service]func(context.Context, *Conn){Calls: n.serveCalls}
	n.ctx, n.stop = context.WithCancel(context.Background())
	return n
}

// Handle offers a service. It must be called before Serve. The connection is
// closed when serve returns and when Serve stops; ctx ends with the connection.
func (n *Network) Handle(s Service, serve func(context.Context, *Conn)) {
	n.services[s] = func(ctx context.Context, conn *Conn) {
		ctx, cancel := context.WithCancel(ctx)
		go func() {
			defer cancel()
			select {
			case <-ctx.Done():
				conn.Close()
			case <-conn.done:
			}
		}()
		serve(ctx, conn)
		conn.Close()
		<-ctx.Done()
	}
}

// Close ends outgoing calls and makes Serve return. Connections from Dial belong to their callers.
func (n *Network) Close() {
	n.mu.Lock()
	n.stop()
	n.mu.Unlock()
	n.tasks.Wait()
}

// Listen opens a listener for Serve, with TLS if the URL is https.
func (n *Network) Listen(peerURL string) (net.Listener, error) {
	u, err := ParseURL(peerURL)
	if err != nil {
		return nil, err
	}
	if u.Scheme == "https" && n.options.ServerTLS == nil {
		return nil, fmt.Errorf("cannot listen on %s without a peer certificate", peerURL)
	}
	listener, err := net.Listen("tcp", u.Host)
	if err == nil && u.Scheme == "https" {
		listener = tls.NewListener(listener, n.options.ServerTLS)
	}
	return listener, err
}

// ParseURL checks that a peer URL can be dialled.
func ParseURL(peerURL string) (*url.URL, error) {
	u, err := url.Parse(peerURL)
	if err != nil || (u.Scheme != "http" && u.Scheme != "https") || u.Port() == "" {
		return nil, fmt.Errorf("peer URL %q is not http://HOST:PORT or https://HOST:PORT", peerURL)
	}
	return u, nil
}

// Serve accepts connections until ctx ends or Close is called. It closes the
// listener, and returns once every handler has.
func (n *Network) Serve(ctx context.Context, listener net.Listener) error {
	var handlers sync.WaitGroup
	defer handlers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(n.ctx, cancel)()
	handlers.Go(func() {
		<-ctx.Done()
		listener.Close()
	})
	for ctx.Err() == nil {
		socket, err := listener.Accept()
		switch {
		case err == nil:
			handlers.Go(func() { n.serveSocket(ctx, socket) })
		case ctx.Err() != nil:
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			n.complain("cannot accept a peer connection", listener.Addr(), err)
			time.Sleep(acceptPause)
		}
	}
	return nil
}

func (n *Network) complain(message string, address net.Addr, err error) {
	n.complaints.Do(func() { n.options.Logger.Warn(message, "address", address.String(), "error", err) })
}

func (n *Network) serveSocket(ctx context.Context, socket net.Conn) {
	var opening hello
	err := handshake(ctx, socket, func() (err error) {
		opening, err = n.answer(socket)
		return err
	})
	if err != nil {
		if ctx.Err() == nil && !errors.Is(err, io.EOF) {
			n.complain("refused a peer connection", socket.RemoteAddr(), err)
		}
		return
	}
	n.services[opening.Service](ctx, newConn(socket, opening, opening.From, n.metrics.with(opening.From.Member, opening.Service)))
}

// answer is the listener's half of the handshake. It answers a replica that it
// refuses too, so that the dialler can say why.
func (n *Network) answer(socket net.Conn) (hello, error) {
	theirs, opening, err := readHello(socket)
	if err != nil && !errors.Is(err, ErrVersion) {
		return opening, err
	}
	if err := n.admitLocal(socket); err != nil {
		return opening, err
	}
	reply := hello{From: n.options.Identity(), To: opening.From.Member}
	if err == nil {
		err = opening.admit(reply.From)
	}
	if err == nil && n.services[opening.Service] == nil {
		err = ErrNoService
	}
	if err == nil {
		reply.Service = opening.Service
	}
	version := n.options.Version()
	if reply.Service == Feed {
		// A read replica that is too old would not log a failed handshake. The feed tells it instead.
		version = min(version, theirs)
	}
	return opening, errors.Join(err, writeHello(socket, version, reply))
}

// Dial opens a connection to a service. ctx covers only the dial.
func (n *Network) Dial(ctx context.Context, to Address, s Service) (*Conn, error) {
	conn, err := n.dial(ctx, to.URL, hello{Service: s, From: n.options.Identity(), To: to.Member})
	if err != nil {
		if ctx.Err() == nil && to.Member != 0 {
			n.metrics.with(to.Member, s).sendFailures.Inc()
		}
		return nil, fmt.Errorf("dial %s: %w", to.URL, err)
	}
	return conn, nil
}

func (n *Network) dial(ctx context.Context, peerURL string, opening hello) (*Conn, error) {
	socket, err := n.connect(ctx, peerURL)
	if err != nil {
		return nil, err
	}
	var reply hello
	var asked time.Time
	version := n.options.Version()
	err = handshake(ctx, socket, func() (err error) {
		if err = writeHello(socket, version, opening); err != nil {
			return err
		}
		asked = time.Now()
		var theirs compat.Version
		if theirs, reply, err = readHello(socket); err != nil {
			return err
		}
		if err = opening.admit(reply.From); err == nil && reply.Service != opening.Service {
			if err = ErrNoService; theirs < version {
				err = fmt.Errorf("%w: the cluster is at version %d, which its build does not know: upgrade it", ErrVersion, version)
			}
		}
		if err != nil {
			return err
		}
		return n.admitLocal(socket)
	})
	if err != nil {
		return nil, err
	}
	conn := newConn(socket, opening, reply.From, n.metrics.with(reply.From.Member, opening.Service))
	conn.traffic.roundTrip.Observe(time.Since(asked).Seconds())
	return conn, nil
}

func (n *Network) connect(ctx context.Context, peerURL string) (net.Conn, error) {
	u, err := ParseURL(peerURL)
	if err != nil {
		return nil, err
	}
	socket, err := (&net.Dialer{Timeout: connectLimit}).DialContext(ctx, "tcp", u.Host)
	if err != nil || u.Scheme == "http" {
		return socket, err
	}
	config := &tls.Config{}
	if n.options.ClientTLS != nil {
		config = n.options.ClientTLS().Clone()
	}
	config.ServerName = u.Hostname()
	return tls.Client(socket, config), nil
}

// handshake runs exchange, and closes the socket if it fails or takes too long.
func handshake(ctx context.Context, socket net.Conn, exchange func() error) error {
	ctx, cancel := context.WithTimeoutCause(ctx, handshakeLimit, errors.New("no answer to the handshake"))
	defer cancel()
	keep := context.AfterFunc(ctx, func() { underlying(socket).Close() })
	err := exchange()
	if !keep() {
		return context.Cause(ctx)
	}
	if err != nil {
		underlying(socket).Close()
	}
	return err
}

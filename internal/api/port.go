package api

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"
)

const (
	// greetingTimeout closes a connection that does not get as far as a request.
	// It allows for 40,000 clients shaking hands at once.
	greetingTimeout = 30 * time.Second
	// reservedFiles are kept from clients, for the log, the storage file and peers.
	reservedFiles = 256
	// acceptPause spaces retries while accepting fails for want of resources.
	acceptPause = 50 * time.Millisecond
	// http2Greeting is enough of HTTP/2's preface to tell it from any HTTP/1 method.
	http2Greeting = "PRI"
)

var errOutOfFiles = errors.New("too few file descriptors are left; raise the limit on open files")

// A port shares one listener between gRPC and HTTP. It hands connections over
// unread and unwrapped, so neither server pays for the sharing afterwards.
type port struct {
	listener  net.Listener
	rpc, http *handoff
	log       *slog.Logger
	complain  rate.Sometimes
}

func newPort(listener net.Listener, log *slog.Logger) *port {
	return &port{
		listener: listener, rpc: newHandoff(listener.Addr()), http: newHandoff(listener.Addr()),
		log: log, complain: rate.Sometimes{Interval: 10 * time.Second},
	}
}

func (p *port) run(ctx context.Context) error {
	var greeting sync.WaitGroup
	defer greeting.Wait()
	context.AfterFunc(ctx, func() { _ = p.listener.Close() })
	for {
		conn, err := p.listener.Accept()
		switch {
		case err == nil:
			greeting.Go(func() { p.route(ctx, conn) })
		case errors.Is(err, net.ErrClosed):
			return unlessStopping(ctx, err)
		default:
			p.refusing(err)
			time.Sleep(acceptPause)
		}
	}
}

func (p *port) refusing(err error) {
	p.complain.Do(func() { p.log.Warn("refusing client connections", "address", p.listener.Addr(), "error", err) })
}

func (p *port) route(ctx context.Context, conn net.Conn) {
	ctx, cancel := context.WithTimeout(ctx, greetingTimeout)
	defer cancel()
	keep := context.AfterFunc(ctx, func() { _ = conn.Close() })
	isRPC, err := speaksHTTP2(conn)
	switch {
	case errors.Is(err, errOutOfFiles):
		p.refusing(err)
	case err != nil:
		p.log.Debug("client connection failed before its first request", "client", conn.RemoteAddr(), "error", err)
	case !keep():
	case isRPC:
		p.rpc.give(conn)
	default:
		p.http.give(conn)
	}
}

func speaksHTTP2(conn net.Conn) (bool, error) {
	secure, isTLS := conn.(*tls.Conn)
	if isTLS {
		conn = secure.NetConn()
	}
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return false, fmt.Errorf("a %T is not a socket", conn)
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return false, err
	}
	if err := checkSpareFiles(raw); err != nil {
		return false, err
	}
	if !isTLS {
		return peekHTTP2(raw)
	}
	err = secure.Handshake()
	return secure.ConnectionState().NegotiatedProtocol == "h2", err
}

// checkSpareFiles needs no count of connections: the kernel hands out the lowest
// free descriptor, so a high one means that all below it are taken.
func checkSpareFiles(raw syscall.RawConn) error {
	var limit unix.Rlimit
	var descriptor uint64
	err := errors.Join(unix.Getrlimit(unix.RLIMIT_NOFILE, &limit), raw.Control(func(fd uintptr) { descriptor = uint64(fd) }))
	if err == nil && descriptor >= limit.Cur-min(reservedFiles, limit.Cur/4) {
		return errOutOfFiles
	}
	return err
}

func peekHTTP2(raw syscall.RawConn) (bool, error) {
	var seen string
	err := raw.Read(func(fd uintptr) (done bool) {
		var buffer [len(http2Greeting)]byte
		n, _, err := unix.Recvfrom(int(fd), buffer[:], unix.MSG_PEEK)
		if err != nil || n == 0 {
			return !errors.Is(err, unix.EAGAIN) // the server that gets the connection will meet the same end
		}
		seen = string(buffer[:n])
		return n == len(buffer) || !strings.HasPrefix(http2Greeting, seen)
	})
	return seen == http2Greeting, err
}

// A handoff is a net.Listener for connections that a port has accepted.
type handoff struct {
	addr   net.Addr
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

func newHandoff(addr net.Addr) *handoff {
	return &handoff{addr: addr, conns: make(chan net.Conn), closed: make(chan struct{})}
}

func (h *handoff) give(conn net.Conn) {
	select {
	case h.conns <- conn:
	case <-h.closed:
		_ = conn.Close()
	}
}

func (h *handoff) Accept() (net.Conn, error) {
	select {
	case conn := <-h.conns:
		return conn, nil
	case <-h.closed:
		return nil, net.ErrClosed
	}
}

func (h *handoff) Close() error {
	h.once.Do(func() { close(h.closed) })
	return nil
}

func (h *handoff) Addr() net.Addr { return h.addr }

package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"net/url"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swapline/swapline/internal/clientwire/rules"
)

// Dialer makes a loop's connections.
type Dialer struct {
	Loop   *Loop
	Target Target
	// Stock makes each connection with clientv3 instead of the lean client.
	Stock bool
	// Roaming makes it with Swapline's own client instead, or without Stock with a lean copy of that.
	// Both ignore the endpoint that is dialled.
	Roaming   bool
	IdleProbe time.Duration // theirs; zero means the default
	// WhenFree, if set, puts off the dials of the lean copy, as [Loop.Defer] does.
	WhenFree func(func())
	// Loopback is the source address for loopback endpoints, if not nil. Each
	// source address has its own 28,000 ports.
	Loopback net.IP
	Pings    Pings
	// OnExtra, if set, hears of each dial and each hedge that the lean copy makes.
	OnExtra func(Extra)

	// forRoamer, if set, is given each connection as soon as it is begun.
	forRoamer func(*leanConn)
}

// An Extra is work that a roamer adds to its caller's.
type Extra int

// The kinds of that.
const (
	ExtraDial Extra = iota
	ExtraHedge
)

func (d Dialer) note(extra Extra) {
	if d.OnExtra != nil {
		d.OnExtra(extra)
	}
}

func (d Dialer) idleProbe() time.Duration { return cmp.Or(d.IdleProbe, rules.DefaultIdleProbe) }

func (d Dialer) whenFree(run func()) {
	if d.WhenFree == nil {
		run()
		return
	}
	d.WhenFree(run)
}

// Dial connects to one endpoint, and later calls done on the loop. Like grpc-go, it waits until
// the server has taken the connection up. That lasts until it is closed or the context ends.
func (d Dialer) Dial(ctx context.Context, endpoint string, done func(Conn, error)) {
	if d.Roaming {
		d.dialRoaming(ctx, done)
		return
	}
	address, err := parseEndpoint(endpoint)
	var secure *tls.Config
	if err == nil {
		secure, err = d.tlsConfig(address)
	}
	begin := func(fd int, err error) {
		if err != nil {
			d.Loop.After(0, func() { done(nil, err) })
			return
		}
		conn := d.Loop.takeConn(secure)
		if d.forRoamer != nil {
			d.forRoamer(conn)
		}
		conn.begin(fd, origin{address.Scheme, address.Host, d.Target.Token}, func(err error) {
			if d.Pings.After > 0 {
				conn.pingWhenQuiet(d.Pings)
			}
			done(conn, err)
		})
	}
	if err != nil {
		begin(0, err)
		return
	}
	if to, _ := netip.ParseAddrPort(address.Host); !d.Stock && to.Addr().Is4() {
		begin(d.startConnecting(to))
		return
	}
	go func() {
		if d.Stock {
			conn, err := d.dialStock(ctx, address)
			d.Loop.Post(func() { done(conn, err) })
		} else if fd, err := d.dialSocket(ctx, address); !d.Loop.Post(func() { begin(fd, err) }) && err == nil {
			_ = unix.Close(fd)
		}
	}()
}

// Prepare makes the keys and the hello for a later Dial, which are a quarter of a handshake's work.
// Each client of a real crowd has a processor of its own for them. The server sees no difference.
func (d Dialer) Prepare(endpoint string) {
	address, err := parseEndpoint(endpoint)
	if err != nil || d.Stock || d.Roaming {
		return
	}
	secure, err := d.tlsConfig(address)
	if err == nil && secure != nil { // Dial reports any error
		d.Loop.hellos[secure] = append(d.Loop.hellos[secure], d.Loop.newSecureConn(secure))
	}
}

// startConnecting needs no goroutine, and none of package net's other system calls, which a crowd that reconnects
// cannot afford. What is written waits until the connection is made, and a failure shows in the first read.
func (d Dialer) startConnecting(to netip.AddrPort) (int, error) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	err = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1)
	if err == nil && d.Loopback != nil && to.Addr().IsLoopback() {
		deferPort(uintptr(fd))
		err = unix.Bind(fd, &unix.SockaddrInet4{Addr: [4]byte(d.Loopback.To4())})
	}
	if err == nil {
		err = unix.Connect(fd, &unix.SockaddrInet4{Addr: to.Addr().As4(), Port: int(to.Port())})
	}
	if err != nil && !errors.Is(err, unix.EINPROGRESS) {
		return 0, errors.Join(err, unix.Close(fd))
	}
	return fd, nil
}

// deferPort keeps binding from searching for a port that no destination uses.
func deferPort(fd uintptr) {
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
}

// dialSocket returns a descriptor that Go's poller does not watch.
func (d Dialer) dialSocket(ctx context.Context, address *url.URL) (fd int, _ error) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	conn, err := d.dialTCP(ctx, address.Host)
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	raw, err := conn.(*net.TCPConn).SyscallConn()
	if err != nil {
		return 0, err
	}
	var dupErr error
	err = raw.Control(func(old uintptr) { fd, dupErr = unix.FcntlInt(old, unix.F_DUPFD_CLOEXEC, 0) })
	return fd, errors.Join(err, dupErr)
}

func (d Dialer) dialTCP(ctx context.Context, hostPort string) (net.Conn, error) {
	var dialer net.Dialer
	host, _, _ := net.SplitHostPort(hostPort)
	if ip := net.ParseIP(host).To4(); d.Loopback != nil && ip.IsLoopback() {
		dialer.LocalAddr = &net.TCPAddr{IP: d.Loopback}
		dialer.Control = func(_, _ string, raw syscall.RawConn) error { return raw.Control(deferPort) }
	}
	return dialer.DialContext(ctx, "tcp", hostPort)
}

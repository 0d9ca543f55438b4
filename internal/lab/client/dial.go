package client

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/url"
	"syscall"

	"golang.org/x/sys/unix"
)

var errLoopEnded = errors.New("the loop has ended")

// Dialer makes a loop's connections.
type Dialer struct {
	Loop   *Loop
	Target Target
	// Stock makes each connection with clientv3 instead of the lean client.
	Stock bool
	// FixedWindows opens the windows fully from the start, so that no bandwidth probes are sent.
	FixedWindows bool
	// Loopback is the source address for loopback endpoints, if not nil. Each
	// source address has its own 28,000 ports.
	Loopback net.IP
}

// Dial connects to one endpoint. It blocks, so call it from outside the loop.
// The connection lasts until it is closed or the context ends.
func (d Dialer) Dial(ctx context.Context, endpoint string) (Conn, error) {
	address, err := parseEndpoint(endpoint)
	if err != nil {
		return nil, err
	}
	if d.Stock {
		return d.dialStock(ctx, address)
	}
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	socket, err := d.dialSocket(ctx, address)
	if err != nil {
		return nil, err
	}
	conn := newLeanConn(d.Loop, socket, address, d.Target.Token)
	if !d.Loop.Post(func() { conn.begin(d.FixedWindows) }) {
		socket.close()
		return nil, errLoopEnded
	}
	// Like grpc-go, it makes no call until the server has taken the connection up.
	select {
	case err = <-conn.greeting:
	case <-ctx.Done():
		err = ctx.Err()
		d.Loop.Post(conn.Close)
	}
	if err != nil {
		return nil, err
	}
	return conn, nil
}

func (d Dialer) dialSocket(ctx context.Context, address *url.URL) (*socket, error) {
	conn, err := d.dialTCP(ctx, address.Host)
	if err != nil {
		return nil, err
	}
	defer conn.Close() // the socket lives on in a duplicate that Go's poller does not watch
	s := &socket{Conn: conn, fd: -1}
	if address.Scheme == "https" {
		config, err := d.Target.TLS()
		if err != nil {
			return nil, err
		}
		config.ServerName, config.NextProtos = address.Hostname(), []string{"h2"}
		s.tls = tls.Client(s, config)
		if err := s.tls.HandshakeContext(ctx); err != nil {
			return nil, err
		}
	}
	return s, s.detach()
}

func (d Dialer) dialTCP(ctx context.Context, hostPort string) (net.Conn, error) {
	var dialer net.Dialer
	host, _, _ := net.SplitHostPort(hostPort)
	if ip := net.ParseIP(host).To4(); d.Loopback != nil && ip.IsLoopback() {
		dialer.LocalAddr = &net.TCPAddr{IP: d.Loopback}
		dialer.Control = func(_, _ string, raw syscall.RawConn) error {
			// Without this, binding searches for a port that no destination uses.
			return raw.Control(func(fd uintptr) {
				_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
			})
		}
	}
	return dialer.DialContext(ctx, "tcp", hostPort)
}

package rpc

import (
	"crypto/tls"
	"errors"
	"net"
	"os"

	"golang.org/x/sys/unix"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// A Proxied client reached the server through a proxy in this process. It is its connection's remote address.
type Proxied struct {
	Address string
	TLS     tls.ConnectionState // of its own connection to the proxy; zero for plaintext
}

// Network implements net.Addr.
func (*Proxied) Network() string { return "tcp" }

func (p *Proxied) String() string { return p.Address }

// Proxied returns the client of a call that came through [Server.Connect], or else nil.
func (s *Stream) Proxied() *Proxied {
	client, _ := s.conn.sock.remote.(*Proxied)
	return client
}

// Connect opens a plaintext HTTP/2 connection to the server on a client's behalf. Its
// calls are admitted, charged and counted like any others. Errors are gRPC statuses.
func (s *Server) Connect(client *Proxied) (net.Conn, error) {
	if !s.startAccepting() {
		return nil, errStopping
	}
	defer s.accepting.Done()
	ours, theirs, err := socketPair()
	if err != nil {
		return nil, errOverloaded
	}
	s.conns.used.Add(2) // each end takes a descriptor
	accepted, dialled := &countedConn{Conn: proxiedConn{ours, client}, count: &s.conns}, &countedConn{Conn: theirs, count: &s.conns}
	if s.conns.used.Load() > s.connLimit() {
		s.metrics.refusedConns.Inc()
		accepted.Close()
		dialled.Close()
		return nil, errOverloaded
	}
	s.accepting.Go(func() { s.greet(accepted, Listener{}) })
	return dialled, nil
}

var errStopping = status.Error(codes.Unavailable, "rpc: server is stopping")

type proxiedConn struct {
	*net.UnixConn
	client *Proxied
}

func (c proxiedConn) RemoteAddr() net.Addr { return c.client }

func socketPair() (a, b *net.UnixConn, err error) {
	fds, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, err
	}
	var ends [2]*net.UnixConn
	for i, fd := range fds {
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, writeSize/2) // which the kernel doubles
		file := os.NewFile(uintptr(fd), "proxy")
		conn, failure := net.FileConn(file)
		file.Close()
		ends[i], _ = conn.(*net.UnixConn)
		err = errors.Join(err, failure)
	}
	for _, end := range ends {
		if err != nil && end != nil {
			end.Close()
		}
	}
	return ends[0], ends[1], err
}

package client

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"unsafe"

	"golang.org/x/sys/unix"
)

// noSocket stands for the descriptor of a connection that is prepared, and not yet dialled.
const noSocket = -1

// socket is a TCP connection, with or without TLS, that never blocks.
// Its Read and Write are the layer under TLS.
type socket struct {
	net.Conn // nil: crypto/tls only reads and writes
	fd       int
	tls      *tls.Conn
	// awaitInput is set during the handshake. It reports false if no more will come.
	awaitInput func() bool
	unsent     []byte
	drained    bool // the last read emptied the kernel's buffer
	allowance  int  // what may still be read in this visit
	ending     bool // the end follows whatever is left to read
	// apart, if it is set, does all the reading.
	apart *apartReader
}

// Read returns EAGAIN when there is nothing to read. That counts as temporary,
// so crypto/tls keeps its partial record and can be asked again.
func (s *socket) Read(p []byte) (int, error) {
	if s.apart != nil {
		return s.apart.raw.Read(p)
	}
	for {
		n, err := s.readSome(p)
		if s.awaitInput == nil || !errors.Is(err, unix.EAGAIN) || !s.awaitInput() {
			return n, err
		}
	}
}

func (s *socket) readSome(p []byte) (int, error) {
	if s.drained || s.allowance <= 0 {
		return 0, unix.EAGAIN
	}
	n, err := transfer(unix.SYS_RECVFROM, s.fd, p)
	s.drained, s.allowance = n < len(p) && (n == 0 || !s.ending), s.allowance-n
	switch {
	case err != nil:
		return 0, err
	case n == 0:
		return 0, io.EOF
	}
	return n, nil
}

// Write keeps what the kernel does not take at once.
func (s *socket) Write(p []byte) (int, error) {
	rest, err := p, error(nil)
	if len(s.unsent) == 0 && s.fd != noSocket {
		rest, err = s.writeSome(p)
	}
	s.unsent = append(s.unsent, rest...)
	return len(p), err
}

func (s *socket) writeSome(p []byte) (rest []byte, err error) {
	n, err := transfer(unix.SYS_SENDTO, s.fd, p)
	if errors.Is(err, unix.EAGAIN) {
		return p, nil
	}
	return p[n:], err
}

// transfer reads or writes without telling Go's scheduler, which would hand
// the loop to another thread whenever a call took 20 µs.
func transfer(call uintptr, fd int, p []byte) (int, error) {
	n, _, errno := unix.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), unix.MSG_NOSIGNAL, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// receive reads plain text, and returns EAGAIN when there is no more.
func (s *socket) receive(p []byte) (int, error) {
	switch {
	case s.apart != nil:
		return s.receiveApart(p)
	case s.tls != nil:
		return s.tls.Read(p)
	}
	return s.Read(p)
}

func (s *socket) receiveApart(p []byte) (int, error) {
	if s.allowance <= 0 {
		return 0, unix.EAGAIN
	}
	n, err := s.apart.take(p)
	s.drained, s.allowance = n == 0, s.allowance-n
	return n, err
}

// send writes what was left over, and then the given plain text.
func (s *socket) send(p []byte) (err error) {
	if len(s.unsent) > 0 {
		if s.unsent, err = s.writeSome(s.unsent); err != nil {
			return err
		}
	}
	switch {
	case len(p) == 0:
	case s.tls != nil:
		_, err = s.tls.Write(p)
	default:
		_, err = s.Write(p)
	}
	return err
}

func (s *socket) close() {
	if s.apart != nil {
		s.apart.stop()
	}
	_ = unix.Close(s.fd)
}

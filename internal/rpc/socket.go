package rpc

import (
	"fmt"
	"io"
	"net"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// descriptor is the kernel's side of a connection. No method blocks.
type descriptor interface {
	// receive and send return 0 and no error if they would have to wait.
	receive(p []byte) (int, error)
	send(p []byte) (int, error)
	// await says which epoll events should bring the poller back.
	await(events uint32) error
	// ready reports whether any of those events has come.
	ready(events uint32) bool
	// favour asks that the next input be read ahead of other sockets'.
	favour()
	// acknowledge is for input that gets no reply.
	acknowledge()
	closeWrite()
	close()
}

// socket makes a descriptor into a connection that never blocks, for TLS to
// run over. Write keeps what the kernel has no room for.
type socket struct {
	net.Conn      // nil: after its handshake, crypto/tls uses only the methods below
	fd            descriptor
	remote, local net.Addr
	unsent        []byte
	taken         int64   // by the kernel, in all
	incoming      []byte  // ciphertext lent by the poller for one turn
	gathered      *buffer // while it is set, Write only adds to it
	err           error   // the first failure to send
}

// Read hands over the ciphertext that the poller has received. When that runs
// out it returns a temporary error, which leaves a TLS connection usable.
func (s *socket) Read(p []byte) (int, error) {
	if len(s.incoming) == 0 {
		return 0, unix.EAGAIN
	}
	n := copy(p, s.incoming)
	s.incoming = s.incoming[n:]
	return n, nil
}

func (s *socket) Write(p []byte) (int, error) {
	if s.gathered != nil {
		s.gathered.bytes = append(s.gathered.bytes, p...)
		return len(p), nil
	}
	n := 0
	if len(s.unsent) == 0 && s.err == nil {
		n, s.err = s.fd.send(p)
		s.taken += int64(n)
	}
	if s.err != nil {
		return n, s.err
	}
	s.unsent = append(s.unsent, p[n:]...)
	return len(p), nil
}

// SetWriteDeadline has nothing to do, since no write waits.
func (s *socket) SetWriteDeadline(time.Time) error { return nil }

// retry offers the unsent bytes to the kernel again.
func (s *socket) retry() {
	if len(s.unsent) == 0 || s.err != nil {
		return
	}
	var n int
	n, s.err = s.fd.send(s.unsent)
	s.taken += int64(n)
	if s.unsent = s.unsent[:copy(s.unsent, s.unsent[n:])]; len(s.unsent) == 0 {
		s.unsent = nil
	}
}

// detach closes conn and returns a descriptor for the same socket that the
// runtime does not poll.
func detach(conn net.Conn) (int, error) {
	withFD, ok := conn.(syscall.Conn)
	if !ok {
		return 0, fmt.Errorf("a %T has no descriptor", conn)
	}
	raw, err := withFD.SyscallConn()
	if err != nil {
		return 0, err
	}
	var fd int
	var dupErr error
	if err := raw.Control(func(old uintptr) { fd, dupErr = unix.FcntlInt(old, unix.F_DUPFD_CLOEXEC, 0) }); err != nil {
		return 0, err
	}
	conn.Close()
	if dupErr == nil {
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, kernelBacklog) // which only TCP has
	}
	return fd, dupErr
}

// hasHungUp reports whether the other end is known to send nothing more.
func hasHungUp(conn net.Conn) (hungUp bool) {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return false
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // fails only once it is closed
			n, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
			hungUp = n > 0
		})
	}
	return hungUp
}

// polledFD is a non-blocking socket that belongs to the poller.
type polledFD struct {
	poller *poller
	fd     int
}

func (f *polledFD) receive(p []byte) (int, error) {
	n, errno := f.transfer(unix.SYS_RECVFROM, p, 0)
	if n == 0 && errno == 0 {
		return 0, io.EOF
	}
	return n, failure(errno)
}

func (f *polledFD) send(p []byte) (int, error) {
	n, errno := f.transfer(unix.SYS_SENDTO, p, unix.MSG_NOSIGNAL)
	return n, failure(errno)
}

// transfer makes a raw system call: one that cannot block has no need to tell
// the scheduler, which would wake its monitor thread.
func (f *polledFD) transfer(call uintptr, p []byte, flags uintptr) (int, syscall.Errno) {
	n, _, errno := unix.RawSyscall6(call, uintptr(f.fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), 0
}

// failure returns errno unless it only means "not now".
func failure(errno syscall.Errno) error {
	if errno == 0 || errno == unix.EAGAIN || errno == unix.EINTR {
		return nil
	}
	return errno
}

func (f *polledFD) await(events uint32) error {
	return epollControl(f.poller.sockets, unix.EPOLL_CTL_MOD, f.fd, events)
}

func (f *polledFD) ready(events uint32) bool {
	n, _ := unix.Poll([]unix.PollFd{{Fd: int32(f.fd), Events: int16(events)}}, 0) // poll and epoll number their events alike
	return n > 0
}

func (f *polledFD) favour() {
	if f.poller.behind.Load() {
		f.poller.favour(f.fd)
	}
}

// acknowledge sends TCP's acknowledgement now. If its timer had to, the kernel
// would stop waiting for replies to carry them, and spend a packet on the next
// request's too. An even value asks for this one alone.
func (f *polledFD) acknowledge() {
	once := int32(2) // the call is raw for the same reason as transfer's
	_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, uintptr(f.fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, uintptr(unsafe.Pointer(&once)), unsafe.Sizeof(once), 0)
}

// closeWrite can only fail on a dead socket, which the next read reports.
func (f *polledFD) closeWrite() { _ = unix.Shutdown(f.fd, unix.SHUT_WR) }

func (f *polledFD) close() {
	f.poller.remove(f.fd)
	unix.Close(f.fd)
}

package peer

import (
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// quietCall reads or writes a non-blocking socket without telling the scheduler.
// Telling it wakes the runtime's monitor thread, which then polls every 20 µs
// and gives the processor of a slow call to yet another thread.
func quietCall(call, fd uintptr, p []byte) (int, syscall.Errno) {
	for {
		n, _, errno := unix.RawSyscall(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
		if errno == 0 {
			return int(n), 0
		}
		if errno != unix.EINTR {
			return 0, errno
		}
	}
}

// A quietSocket is a TCP connection that reads with quietCall, and can write
// with it too. It lies under TLS if there is any. One goroutine may read it.
type quietSocket struct {
	*net.TCPConn
	raw syscall.RawConn

	// These are made once, since a closure for each call would allocate.
	tryRead, tryWrite func(fd uintptr) bool

	into  []byte
	n     int
	errno syscall.Errno

	// hasty is set while writes may not wait. They keep what the kernel has no room for.
	hasty   atomic.Bool
	writing sync.Mutex
	offered []byte
	kept    []byte
}

// quieten returns the cheapest way to use conn.
func quieten(conn net.Conn) net.Conn {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return conn
	}
	s := &quietSocket{TCPConn: tcp, raw: rawSocket(tcp)}
	s.tryRead = func(fd uintptr) bool {
		s.n, s.errno = quietCall(unix.SYS_READ, fd, s.into)
		return s.errno != unix.EAGAIN
	}
	s.tryWrite = func(fd uintptr) bool {
		n, _ := quietCall(unix.SYS_WRITE, fd, s.offered) // the write that waits meets any error again
		s.offered = s.offered[n:]
		return true
	}
	return s
}

func (s *quietSocket) Read(p []byte) (int, error) {
	s.into = p
	err := s.raw.Read(s.tryRead)
	s.into = nil
	switch {
	case err != nil:
		return 0, err
	case s.errno != 0:
		return 0, os.NewSyscallError("read", s.errno)
	case s.n == 0 && len(p) > 0:
		return 0, io.EOF
	}
	return s.n, nil
}

func (s *quietSocket) Write(p []byte) (int, error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	if s.hasty.Load() {
		if s.offered = p; len(s.kept) == 0 {
			_ = s.raw.Write(s.tryWrite) // after an error nothing counts as written
		}
		s.kept, s.offered = append(s.kept, s.offered...), nil
		return len(p), nil
	}
	if kept := s.kept; len(kept) > 0 {
		s.kept = nil
		if _, err := s.TCPConn.Write(kept); err != nil {
			return 0, err
		}
	}
	if len(p) == 0 {
		return 0, nil
	}
	return s.TCPConn.Write(p)
}

// hurry writes p to w, which writes to this socket, without waiting. It reports
// whether all has left. Otherwise finish must be called, which may wait.
func (s *quietSocket) hurry(w io.Writer, p []byte) (done bool, err error) {
	s.hasty.Store(true)
	_, err = w.Write(p)
	s.writing.Lock()
	defer s.writing.Unlock()
	s.hasty.Store(false)
	return len(s.kept) == 0, err
}

func (s *quietSocket) finish() error {
	_, err := s.Write(nil)
	return err
}

// quietListener accepts quietSockets.
type quietListener struct{ net.Listener }

func (l quietListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return quieten(conn), err
}

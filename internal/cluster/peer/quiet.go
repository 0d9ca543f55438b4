package peer

import (
	"io"
	"net"
	"os"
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

// quietReader reads a plain socket with quietCall, for one goroutine.
type quietReader struct {
	raw syscall.RawConn
	try func(fd uintptr) bool // made once, since a closure for each read would allocate

	into  []byte
	n     int
	errno syscall.Errno
}

// quietly returns the cheapest way to read conn.
func quietly(conn net.Conn) io.Reader {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return conn
	}
	r := &quietReader{raw: rawSocket(tcp)}
	r.try = func(fd uintptr) bool {
		r.n, r.errno = quietCall(unix.SYS_READ, fd, r.into)
		return r.errno != unix.EAGAIN
	}
	return r
}

func (r *quietReader) Read(p []byte) (int, error) {
	r.into = p
	err := r.raw.Read(r.try)
	r.into = nil
	switch {
	case err != nil:
		return 0, err
	case r.errno != 0:
		return 0, os.NewSyscallError("read", r.errno)
	case r.n == 0 && len(p) > 0:
		return 0, io.EOF
	}
	return r.n, nil
}

package peer

import (
	"crypto/tls"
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

// A directWriter writes to a connection without ever waiting, for one goroutine at a time.
type directWriter interface {
	// writeNow returns how much of p it has taken, and whether all of p has reached the kernel.
	// It reports no error, since whoever writes the rest meets that again.
	writeNow(p []byte) (taken int, finished bool)
	// finish waits until all that has been taken has reached the kernel.
	finish() error
}

// directWriterOf returns nil for a connection that has no socket.
func directWriterOf(conn net.Conn) directWriter {
	socket := newQuietWriter(underlying(conn))
	if socket == nil {
		return nil
	}
	secure, ok := conn.(*tls.Conn)
	if !ok {
		return socket
	}
	records, ok := secure.NetConn().(*recordSocket)
	if !ok {
		return nil
	}
	return &directRecords{secure: secure, records: records, socket: socket}
}

// quietWriter is the directWriter of a plain socket.
type quietWriter struct {
	raw syscall.RawConn
	try func(fd uintptr) bool // made once, since a closure for each write would allocate

	from []byte
	n    int
}

func newQuietWriter(conn net.Conn) *quietWriter {
	w := &quietWriter{raw: rawSocket(conn)}
	if w.raw == nil {
		return nil
	}
	w.try = func(fd uintptr) bool {
		w.n, _ = quietCall(unix.SYS_WRITE, fd, w.from)
		return true
	}
	return w
}

func (w *quietWriter) writeNow(p []byte) (taken int, finished bool) {
	w.from, w.n = p, 0
	_ = w.raw.Write(w.try) // after an error nothing counts as written
	w.from = nil
	return w.n, w.n == len(p)
}

func (*quietWriter) finish() error { return nil }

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

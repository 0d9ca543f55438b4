package client

// A client that watches everything gets hundreds of megabytes a second on one connection, of which the kernel and TLS
// take half of the time. grpc-go leaves that half to a goroutine of its own, and so can a lean connection.

import (
	"bufio"
	"errors"
	"io"
	"time"

	"golang.org/x/sys/unix"
)

// piecesAhead of readBytes each may wait for the loop. Windows open only as the loop takes them.
const piecesAhead = 8

// ReadApart has a goroutine read and decrypt a lean connection's input. Other connections have one already.
func ReadApart(conn Conn) {
	c, lean := conn.(*leanConn)
	if !lean || c.err != nil || c.socket.apart != nil {
		return
	}
	if err := c.loop.poll(unix.EPOLL_CTL_MOD, c.socket.fd, unix.EPOLLOUT|unix.EPOLLET); err != nil {
		c.fail(err)
		return
	}
	r := &apartReader{
		fd: c.socket.fd, raw: bufio.NewReaderSize(descriptor(c.socket.fd), readBytes),
		filled: make(chan piece, piecesAhead), empty: make(chan []byte, piecesAhead),
		stopping: make(chan struct{}), stopped: make(chan struct{}),
	}
	for range piecesAhead {
		r.empty <- make([]byte, readBytes)
	}
	var plain io.Reader = r.raw
	if c.socket.tls != nil {
		plain = c.socket.tls
	}
	c.socket.apart = r
	go r.run(plain, func() {
		since := time.Now()
		c.loop.Post(func() { c.loop.line(c, since) })
	})
}

// An apartReader carries plain text from its goroutine to the loop.
type apartReader struct {
	fd  int
	raw *bufio.Reader // only the goroutine uses it

	filled            chan piece
	empty             chan []byte
	stopping, stopped chan struct{}

	// These belong to the loop.
	current piece
	taken   int
}

// A piece is some plain text, and the error that follows it, if any.
type piece struct {
	text []byte
	err  error
}

// descriptor reads a socket without waiting.
type descriptor int

func (fd descriptor) Read(p []byte) (int, error) {
	n, err := transfer(unix.SYS_RECVFROM, int(fd), p)
	if n == 0 && err == nil {
		return 0, io.EOF
	}
	return n, err
}

func (r *apartReader) run(plain io.Reader, announce func()) {
	defer close(r.stopped)
	for {
		select {
		case buffer := <-r.empty:
			next := r.fill(plain, buffer)
			r.filled <- next // which has room for every buffer
			announce()
			if next.err != nil {
				return
			}
		case <-r.stopping:
			return
		}
	}
}

// fill waits only for the first byte.
func (r *apartReader) fill(plain io.Reader, buffer []byte) piece {
	for length := 0; ; {
		n, err := plain.Read(buffer[length:])
		length += n
		switch dry := errors.Is(err, unix.EAGAIN); {
		case dry && length == 0:
			_, _ = unix.Poll([]unix.PollFd{{Fd: int32(r.fd), Events: unix.POLLIN}}, -1) // the read meets any error again
		case dry:
			return piece{text: buffer[:length]}
		case err != nil, length == len(buffer):
			return piece{buffer[:length], err}
		}
	}
}

// take returns EAGAIN if nothing waits.
func (r *apartReader) take(p []byte) (int, error) {
	if r.current.text == nil {
		select {
		case r.current = <-r.filled:
			r.taken = 0
		default:
			return 0, unix.EAGAIN
		}
	}
	n := copy(p, r.current.text[r.taken:])
	r.taken += n
	if r.taken < len(r.current.text) {
		return n, nil
	}
	finished := r.current
	r.current = piece{}
	r.empty <- finished.text[:readBytes]
	return n, finished.err
}

// stop returns once the descriptor may be closed.
func (r *apartReader) stop() {
	close(r.stopping)
	_ = unix.Shutdown(r.fd, unix.SHUT_RD) // which ends a wait for input, unless the connection has ended already
	<-r.stopped
}

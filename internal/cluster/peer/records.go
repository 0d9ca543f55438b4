package peer

import (
	"crypto/tls"
	"io"
	"net"
	"sync"
)

const (
	// recordBytes is the most that one record of TLS carries.
	recordBytes = 16 << 10
	// gatheredBytes of records go to the kernel at once. They still fit the processor's cache.
	gatheredBytes = 256 << 10
)

// A recordSocket lies under TLS, which makes a write of each record. Each would be a system call and
// a packet of its own, and those cost more than the bytes. So the records of a large write are gathered.
type recordSocket struct {
	net.Conn
	origin origin
	source io.Reader

	mu       sync.Mutex
	writers  int    // large writes under way
	gathered []byte // borrowed, or nil
	err      error  // lasts, since TLS believes that the gathered records were sent
}

func newRecordSocket(socket net.Conn) *recordSocket {
	return &recordSocket{Conn: socket, source: quietly(socket)}
}

// Read is called by one goroutine at a time, under a lock of TLS's.
func (s *recordSocket) Read(p []byte) (int, error) { return s.source.Read(p) }

// recordListener accepts recordSockets.
type recordListener struct{ net.Listener }

func (l recordListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return newRecordSocket(socket), nil
}

// writeGathered is conn.Write, with few system calls if conn is TLS over a recordSocket.
func writeGathered(conn net.Conn, p []byte) (int, error) {
	secure, ok := conn.(*tls.Conn)
	if !ok || len(p) <= recordBytes {
		return conn.Write(p)
	}
	socket, ok := secure.NetConn().(*recordSocket)
	if !ok {
		return conn.Write(p)
	}
	socket.beginGathering()
	n, err := secure.Write(p)
	lastErr := socket.endGathering()
	if err == nil && lastErr != nil {
		return 0, lastErr
	}
	return n, err
}

func (s *recordSocket) beginGathering() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.writers++
}

func (s *recordSocket) endGathering() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.writers--
	s.flush()
	return s.err
}

// Write takes one record.
func (s *recordSocket) Write(record []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.gathered)+len(record) > gatheredBytes {
		s.flush()
	}
	if s.err != nil {
		return 0, s.err
	}
	if s.writers == 0 {
		return s.Conn.Write(record)
	}
	if s.gathered == nil {
		s.gathered = Borrow(gatheredBytes)
	}
	s.gathered = append(s.gathered, record...)
	return len(record), nil
}

func (s *recordSocket) flush() {
	if s.gathered == nil {
		return
	}
	_, s.err = s.Conn.Write(s.gathered)
	Return(s.gathered)
	s.gathered = nil
}

// directRecords is the directWriter of a TLS connection. TLS cannot take back a record
// that the kernel has no room for, so such records stay gathered until finish.
type directRecords struct {
	secure  *tls.Conn
	records *recordSocket
	socket  *quietWriter
	// unfinished is set while the gathering of a writeNow has yet to end.
	unfinished bool
}

// writeNow needs p to be well under gatheredBytes.
func (d *directRecords) writeNow(p []byte) (taken int, finished bool) {
	d.records.beginGathering()
	taken, _ = d.secure.Write(p)
	d.unfinished = !d.records.endGatheringNow(d.socket)
	return taken, taken == len(p) && !d.unfinished
}

func (d *directRecords) finish() error {
	if !d.unfinished {
		return nil
	}
	d.unfinished = false
	return d.records.endGathering()
}

// endGatheringNow is endGathering if the kernel takes all at once. Otherwise it reports false, and the rest stays.
func (s *recordSocket) endGatheringNow(socket *quietWriter) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	taken, finished := socket.writeNow(s.gathered)
	if !finished {
		s.gathered = s.gathered[:copy(s.gathered, s.gathered[taken:])]
		return false
	}
	s.writers--
	Return(s.gathered)
	s.gathered = nil
	return true
}

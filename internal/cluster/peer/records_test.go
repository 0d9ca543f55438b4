package peer

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"net"
	"sync/atomic"
	"testing"
)

// A talliedSocket counts its writes, and fails them once it is broken.
type talliedSocket struct {
	net.Conn
	writes atomic.Int32
	broken atomic.Bool
}

var errBrokenSocket = errors.New("the socket is broken")

func (s *talliedSocket) Write(p []byte) (int, error) {
	if s.broken.Load() {
		return 0, errBrokenSocket
	}
	s.writes.Add(1)
	return s.Conn.Write(p)
}

// tally puts a talliedSocket under a connection that nobody is using.
func tally(c *Conn) *talliedSocket {
	records := c.Conn.(*tls.Conn).NetConn().(*recordSocket)
	tallied := &talliedSocket{Conn: records.Conn}
	records.Conn = tallied
	return tallied
}

func TestTheRecordsOfALargeFrameShareWrites(t *testing.T) {
	dialled, accepted := pair(t, secure)
	frame := make([]byte, 3*gatheredBytes)
	rand.Read(frame)
	for _, ends := range [][2]*Conn{{dialled, accepted}, {accepted, dialled}} {
		socket, written := tally(ends[0]), make(chan error)
		go func() { written <- ends[0].WriteFrames(frame) }()
		got, readErr := ends[1].ReadFrame()
		if err := errors.Join(readErr, await(t, written)); err != nil || !bytes.Equal(got, frame) {
			t.Fatalf("the frame did not arrive whole: %v", err)
		}
		if writes := socket.writes.Load(); writes > 4 {
			t.Errorf("a frame of %d bytes took %d writes", len(frame), writes)
		}
	}
}

func TestNoWriteFollowsRecordsThatWereLost(t *testing.T) {
	dialled, _ := pair(t, secure)
	socket := tally(dialled)
	socket.broken.Store(true)
	if err := dialled.WriteFrames(make([]byte, 2*recordBytes)); !errors.Is(err, errBrokenSocket) {
		t.Errorf("the write of gathered records gave %v", err)
	}
	socket.broken.Store(false)
	if err := dialled.WriteFrames([]byte("next")); !errors.Is(err, errBrokenSocket) {
		t.Errorf("the write after it gave %v", err)
	}
}

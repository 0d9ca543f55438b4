package peer

import (
	"bytes"
	"errors"
	"io"
	"net"
	"slices"
	"testing"

	"github.com/swapline/swapline/internal/compat"
)

// FuzzDecoders holds that whatever decodes is exactly what the encoder writes.
func FuzzDecoders(f *testing.F) {
	var opening bytes.Buffer
	if err := writeHello(&opening, compat.First, hello{Service: Raft, From: alice, To: 2}); err != nil {
		f.Fatal(err)
	}
	f.Add(opening.Bytes())
	f.Add(appendFrame(nil, nil, []byte("a frame of more than a header")))
	f.Add([]byte("GET / HTTP/1.1\r\n\r\n"))
	f.Fuzz(func(t *testing.T, wire []byte) {
		if version, h, err := readHello(bytes.NewReader(wire)); err == nil {
			var again bytes.Buffer
			if err := writeHello(&again, version, h); err != nil || !bytes.HasPrefix(wire, again.Bytes()) {
				t.Errorf("hello %+v encodes differently: %v", h, err)
			}
		}
		if frame, err := readFrame(bytes.NewReader(wire), new(frameHeader), 1<<16); err == nil && !bytes.HasPrefix(wire, appendFrame(nil, nil, frame)) {
			t.Error("the frame encodes differently")
		}
		if m, err := decodeMessage(wire); err == nil {
			if header := m.header(); !bytes.Equal(wire, append(header[:], m.body...)) {
				t.Errorf("message %+v encodes differently", m)
			}
		}
	})
}

// scripted is a socket that plays back fixed bytes and swallows writes.
type scripted struct {
	net.Conn
	script io.Reader
}

func (s scripted) Read(p []byte) (int, error) { return s.script.Read(p) }
func (scripted) Write(p []byte) (int, error)  { return len(p), nil }
func (scripted) Close() error                 { return nil }

// FuzzCalls plays well-framed messages, in any order, at both ends of a Calls
// connection. Each end must finish, and leave no caller waiting.
func FuzzCalls(f *testing.F) {
	// Each message is four bytes: kind, method, ID and number.
	f.Add([]byte{1, 0, 1, 0, 2, 9, 1, 0, 2, 9, 1, 5, 3, 0, 1, 0, 6, 0, 0, 1})
	f.Add([]byte{1, 0, 1, 0, 4, 0, 1, 0, 4, 0, 1, 3, 5, 0, 2, 0, 7, 0, 0, 1, 8, 0, 0, 0})
	n := newNetwork(f, bob)
	n.HandleCall(method, echo)
	f.Fuzz(func(t *testing.T, script []byte) {
		var wire []byte
		for b := range slices.Chunk(script[:len(script)/4*4], 4) {
			header := message{kind: kind(b[0]), method: Method(b[1]), id: uint64(b[2]), number: int64(int8(b[3]))}.header()
			wire = appendFrame(wire, header[:], b)
		}
		open := func() *Conn {
			return n.newConn(scripted{script: bytes.NewReader(wire)}, hello{From: alice}, alice)
		}
		n.serveCalls(t.Context(), open())

		l := &link{conn: newCallConn(open()), pending: map[uint64]*call{}}
		defer l.conn.outbox.Close()
		calls := []*call{l.begin(), l.begin()}
		l.end(l.readReplies())
		for _, c := range calls {
			await(t, c.done)
			if answered := c.reply.id == c.id; answered == (errors.Is(c.err, ErrLost) || errors.Is(c.err, ErrNotSent)) {
				t.Errorf("call %d has reply %+v and error %v", c.id, c.reply, c.err)
			}
		}
	})
}

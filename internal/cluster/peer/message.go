package peer

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	// PieceSize is the longest that a large body keeps a small call waiting:
	// half a millisecond at 1 Gbit/s for each piece ahead of it.
	PieceSize = 64 << 10
	// AnnouncedSize is the least reply to a CallRead whose size is sent ahead of it, so that its caller knows what it waits for.
	AnnouncedSize = 16 << 10
	// pieceBacklog is how much may be queued, here and again in the kernel,
	// before the next piece waits.
	pieceBacklog = 2 * PieceSize
	// callBacklog is how much may be queued before a small call is refused.
	callBacklog = 32 << 20
	// maxRequest is well above the largest client request.
	maxRequest = 16 << 20
	// maxReply is the largest answer that gRPC can pass on to a client.
	maxReply = math.MaxInt32
)

// kind is the type of a frame on a Calls connection. The numbers are part of the protocol.
type kind uint8

const (
	kindPiece   kind = 1 // the start of a body that a later request or reply with this ID finishes; number, if set, is its whole size
	kindRequest kind = 2 // number is the timeout in nanoseconds, or zero
	kindCancel  kind = 3
	kindReply   kind = 4 // number is a gRPC code; unless it is OK, the body is its message
	kindRefusal kind = 5 // no handler ran; the body says why
	kindPing    kind = 6 // number comes back in the pong, and so does the body
	kindPong    kind = 7
	kindGoodbye kind = 8 // every call that reached a handler has been answered, and no more will
)

// message is one frame on a Calls connection.
type message struct {
	kind   kind
	method Method
	id     uint64
	number int64
	body   []byte
	reused *pieceFrame // holds body, if it is set
}

const messageHeader = 1 + 1 + 8 + 8

func (m message) header() (h [messageHeader]byte) {
	h[0], h[1] = byte(m.kind), byte(m.method)
	binary.LittleEndian.PutUint64(h[2:], m.id)
	binary.LittleEndian.PutUint64(h[10:], uint64(m.number))
	return h
}

// announced returns the size of the whole body if a piece states it, and otherwise zero.
func (m message) announced() int {
	if m.kind != kindPiece {
		return 0
	}
	return int(min(m.number, maxReply))
}

func decodeMessage(frame []byte) (message, error) {
	if len(frame) < messageHeader || len(frame) > messageHeader+PieceSize {
		return message{}, fmt.Errorf("%w: a call frame of %d bytes", ErrBadFrame, len(frame))
	}
	return message{
		kind:   kind(frame[0]),
		method: Method(frame[1]),
		id:     binary.LittleEndian.Uint64(frame[2:]),
		number: int64(binary.LittleEndian.Uint64(frame[10:])),
		body:   frame[messageHeader:],
	}, nil
}

// callConn is either end of a Calls connection.
type callConn struct {
	*Conn
	outbox *Outbox
}

func newCallConn(conn *Conn) callConn {
	conn.tune(unix.TCP_NOTSENT_LOWAT, pieceBacklog)
	return callConn{conn, NewOutbox(conn, callBacklog)}
}

func (c callConn) receive() (message, error) {
	var reused *pieceFrame
	frame, err := c.closeOnError(readFrameInto(func(size int) []byte {
		if size != len(reused) {
			return make([]byte, size)
		}
		reused = pieceFrames.Get().(*pieceFrame)
		return reused[:]
	}, c.reader, &c.header, MaxFrame))
	if err != nil {
		return message{}, err
	}
	m, err := decodeMessage(frame)
	m.reused = reused
	return m, err
}

// A pieceFrame is the memory of one full frame. Those of a large body are reused once it has been joined.
type pieceFrame [messageHeader + PieceSize]byte

var pieceFrames = sync.Pool{New: func() any { return new(pieceFrame) }}

// send sends m, in pieces if it is large. After an error its last frame is unsent.
func (c callConn) send(ctx context.Context, m message) error {
	for len(m.body) > PieceSize {
		header := message{kind: kindPiece, id: m.id}.header()
		if err := c.outbox.sendBelow(ctx, pieceBacklog, header[:], m.body[:PieceSize]); err != nil {
			return err
		}
		m.body = m.body[PieceSize:]
	}
	header := m.header()
	return c.outbox.sendBelow(ctx, callBacklog, header[:], m.body)
}

// notify sends a small message without waiting. It may overfill the queue,
// since the other end relies on it, but a peer that leaves that much unread is cut off.
func (c callConn) notify(m message) {
	header := m.header()
	if !c.outbox.offer(2*callBacklog, header[:], [][]byte{m.body}) {
		c.Close()
	}
}

// pieces gathers a body. Joining is left to the call's own goroutine, so that a
// large body does not hold up the connection's reader.
type pieces struct {
	parts []message
	size  int
}

func (p *pieces) add(part message) {
	p.parts = append(p.parts, part)
	p.size += len(part.body)
}

// join may be called once. It uses room's memory if it has to copy, and that is enough.
func (p pieces) join(last, room []byte) []byte {
	if len(p.parts) == 0 {
		return last
	}
	whole := slices.Grow(room[:0], p.size+len(last))
	for _, part := range p.parts {
		if whole = append(whole, part.body...); part.reused != nil {
			pieceFrames.Put(part.reused)
		}
	}
	return append(whole, last...)
}

package client

// A stream of watches or keep-alives outlives its connection. It keeps what its caller has asked for and not yet had,
// and asks each new replica for that.

import (
	"context"
	"io"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/wait"
)

// mostUnanswered requests make a stream's caller wait with the next.
const mostUnanswered = 1 << 16

var errWrongMessage = status.Error(codes.Internal, "swapline: the message is not of the stream's type")

// A stream is what its caller opened it with. Replicas send no metadata, and none is passed on.
type stream struct {
	conn    *Conn
	ctx     context.Context
	desc    *grpc.StreamDesc
	method  string
	options []grpc.CallOption
}

func (s *stream) Context() context.Context     { return s.ctx }
func (s *stream) Header() (metadata.MD, error) { return nil, nil }
func (s *stream) Trailer() metadata.MD         { return nil }

// A protocol is the state of one kind of stream. Its methods are called under one lock, and must not block.
type protocol interface {
	newReply() proto.Message
	// ask takes a caller's request, and returns what to send for it, if anything.
	ask(request proto.Message) (send []proto.Message, _ error)
	// resume returns what brings a new replica to where the last one was.
	resume(to *link) []proto.Message
	// answer takes a replica's reply. An error ends the stream for the caller.
	answer(reply proto.Message) (deliver, send []proto.Message, _ error)
	// tick returns what to send now and then, if anything.
	tick() []proto.Message
	// owed reports whether a replica owes an answer, and full whether so many that the caller must wait.
	owed() bool
	full() bool
	// idle reports whether no reply can come before another request.
	idle() bool
	// resuming reports whether the caller has yet to learn what this replica makes of its earlier requests.
	resuming() bool
	// farewell returns what the caller should hear before the error that ends the stream.
	farewell() []proto.Message
}

type movingStream struct {
	stream
	// ticks outlast a leg, or else a stream that moves often would never ask for progress. They may be nil.
	ticks   <-chan time.Time
	replies chan proto.Message
	// ended is closed once err is set, and farewell, which comes first.
	ended    chan struct{}
	err      error
	farewell []proto.Message
	// cutShort is set if the caller has missed replies that the protocol counts as delivered.
	cutShort bool
	// asked wakes whoever sends, and answered a caller who waits for room.
	asked, answered wait.Signal

	mu       sync.Mutex
	protocol protocol
	closed   bool // by the caller, for sending
	leg      *leg // nil between two replicas

	// last is the leg that has just ended, and suspect a link that has ended one for a reason yet to be learnt.
	last    *leg
	suspect *link
}

func (s stream) move(p protocol, tickEvery time.Duration) *movingStream {
	m := &movingStream{
		stream: s, protocol: p, replies: make(chan proto.Message), ended: make(chan struct{}),
		asked: wait.NewSignal(), answered: wait.NewSignal(),
	}
	s.conn.streams.Add(1)
	go func() {
		defer close(m.ended)
		defer s.conn.streams.Add(-1)
		if tickEvery > 0 {
			ticker := time.NewTicker(tickEvery)
			defer ticker.Stop()
			m.ticks = ticker.C
		}
		ctx, cancel := context.WithCancel(s.ctx)
		defer cancel()
		defer context.AfterFunc(s.conn.pool.life, cancel)()
		e := effort{conn: s.conn, lasting: true, ready: m.awaitTurn}
		m.err = e.run(ctx, m.try)
		m.mu.Lock()
		defer m.mu.Unlock()
		if !m.cutShort && s.ctx.Err() == nil {
			m.farewell = m.protocol.farewell()
		}
	}()
	return m
}

func (m *movingStream) SendMsg(request any) error {
	message, ok := request.(proto.Message)
	if !ok {
		return errNotProtobuf
	}
	for m.full() {
		select {
		case <-m.answered:
		case <-m.ended:
			return io.EOF
		}
	}
	select {
	case <-m.ended:
		return io.EOF // and RecvMsg says why, as in gRPC
	default:
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	send, err := m.protocol.ask(message)
	m.queue(send...)
	m.asked.Raise()
	return err
}

func (m *movingStream) full() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.protocol.full() || m.leg != nil && len(m.leg.outbox) >= mostUnanswered
}

// queue follows each change of the protocol's state. With no leg, the next one's resume stands for it.
func (m *movingStream) queue(send ...proto.Message) {
	g := m.leg
	if g == nil {
		return
	}
	if len(send) > 0 {
		g.outbox = append(g.outbox, send...)
		m.asked.Raise()
	}
	g.setOwed(m.protocol.owed())
	if m.closed && m.protocol.idle() {
		g.end()
	}
}

// CloseSend has the stream end once it is idle. The replica is not told, as more may have to be sent to another.
func (m *movingStream) CloseSend() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.closed = true
	m.queue()
	m.asked.Raise()
	return nil
}

func (m *movingStream) RecvMsg(into any) error {
	var reply proto.Message
	for reply == nil { // see take
		select {
		case reply = <-m.replies:
		case <-m.ended:
			if len(m.farewell) == 0 {
				return m.err
			}
			reply, m.farewell = m.farewell[0], m.farewell[1:]
		}
	}
	target, ok := into.(proto.Message)
	if !ok || target.ProtoReflect().Descriptor() != reply.ProtoReflect().Descriptor() {
		return errWrongMessage
	}
	moveInto(target, reply)
	return nil
}

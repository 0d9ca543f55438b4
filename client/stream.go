package client

// A stream of watches or keep-alives outlives its connection. It keeps what its caller has asked for and not yet had,
// and asks each new replica for that.

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/clientwire"
	"github.com/swapline/swapline/internal/clientwire/rules"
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
	ask(request proto.Message) (send proto.Message, _ error)
	// resume returns what brings a new replica to where the last one was.
	resume(to *link) []proto.Message
	// answer takes a replica's reply. An error ends the stream for the caller.
	answer(reply proto.Message) (deliver, send []proto.Message, _ error)
	// tick returns what to send now and then, if anything.
	tick() proto.Message
	// unanswered counts the requests that a replica owes an answer to.
	unanswered() int
	// idle reports whether no reply can come before another request.
	idle() bool
	// resuming reports whether the caller has yet to learn what this replica makes of its earlier requests.
	resuming() bool
}

type movingStream struct {
	stream
	tickEvery time.Duration
	replies   chan proto.Message
	// ended is closed once err is set.
	ended chan struct{}
	err   error
	// asked wakes whoever sends, and answered a caller who waits for room.
	asked, answered wait.Signal

	mu       sync.Mutex
	protocol protocol
	closed   bool // by the caller, for sending
	leg      *leg // nil between two replicas
}

// A leg is the part of a stream that one link carries.
type leg struct {
	link *link
	end  context.CancelFunc
	// token is nil if the client does not log in. reused says that no newer one could be had.
	token  *token
	reused bool
	outbox []proto.Message
	// owed is set while the link counts this stream among those that are due an answer.
	owed bool
	// streak counts the replies that have come close together, up to the one at last.
	streak int
	last   time.Time
}

func (s stream) move(p protocol, tickEvery time.Duration) *movingStream {
	m := &movingStream{
		stream: s, protocol: p, tickEvery: tickEvery, replies: make(chan proto.Message), ended: make(chan struct{}),
		asked: wait.NewSignal(), answered: wait.NewSignal(),
	}
	go func() {
		defer close(m.ended)
		ctx, cancel := context.WithCancel(s.ctx)
		defer cancel()
		defer context.AfterFunc(s.conn.pool.life, cancel)()
		m.err = m.run(ctx)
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
	m.queue(send)
	m.asked.Raise()
	return err
}

func (m *movingStream) full() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.protocol.unanswered() >= mostUnanswered || m.leg != nil && len(m.leg.outbox) >= mostUnanswered
}

// queue follows each change of the protocol's state. send may be nil. With no leg, the next one's resume stands for it.
func (m *movingStream) queue(send ...proto.Message) {
	g := m.leg
	if g == nil {
		return
	}
	for _, request := range send {
		if request != nil {
			g.outbox = append(g.outbox, request)
			m.asked.Raise()
		}
	}
	g.setOwed(m.protocol.unanswered() > 0)
	if m.closed && m.protocol.idle() {
		g.end()
	}
}

func (g *leg) setOwed(owed bool) {
	switch {
	case owed && !g.owed:
		g.link.expect(1)
	case !owed && g.owed:
		g.link.expect(-1)
	}
	g.owed = owed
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
	select {
	case reply := <-m.replies:
		if reply == nil { // see take
			return m.RecvMsg(into)
		}
		target, ok := into.(proto.Message)
		if !ok || target.ProtoReflect().Descriptor() != reply.ProtoReflect().Descriptor() {
			return errWrongMessage
		}
		moveInto(target, reply)
		return nil
	case <-m.ended:
		return m.err
	}
}

// run returns the error that ends the stream for its caller.
func (m *movingStream) run(ctx context.Context) error {
	var search leaderSearch
	for failures := 1; ; failures++ {
		if err := m.awaitWork(ctx); err != nil {
			return err
		}
		l, err := m.conn.pool.get(ctx)
		if err != nil {
			return err
		}
		g := &leg{link: l}
		err = m.runLeg(ctx, g)
		l.release()
		if !g.last.IsZero() {
			failures, search = 1, leaderSearch{}
		}
		switch final, isFinal := errors.AsType[finalError](err); {
		case m.conn.ended(ctx) != nil:
			return m.conn.ended(ctx)
		case isFinal:
			return final.error
		case m.finished():
			return io.EOF
		case is(err, clientwire.ErrTokenEnded) && !m.conn.login.needed() && !m.resuming():
			return err // only the caller can bring another
		case m.conn.login.awaitsIssuer(err), g.reused && g.token.refusedBy(err):
			m.conn.pause(ctx, l, err, failures)
			continue
		case !rules.Transient(err) || search.hopeless(ctx, err):
			return err
		}
		m.rest(ctx, g, err, failures)
	}
}

// rest comes between two legs.
func (m *movingStream) rest(ctx context.Context, last *leg, why error, failures int) {
	l := last.link
	if l.left.Err() == nil {
		if !rules.Overloaded(why) && !is(why, clientwire.ErrTokenEnded) {
			l.strike(rules.MostStrikes) // a replica ends a stream in order to move it
			failures += 2               // which leaves time for a dial
		}
		m.conn.pause(ctx, l, why, failures)
		return
	}
	// All the clients of a replica lose it at once. Those that wait for nothing need not all dial at once.
	connected, _, _ := m.conn.pool.state()
	m.mu.Lock()
	urgent := m.protocol.unanswered() > 0 || m.protocol.idle() || last.streak >= rules.BusyStreak
	m.mu.Unlock()
	if !connected && !urgent {
		wait.Sleep(ctx, rand.N(min(rules.QuietSpread, m.conn.pool.config.IdleProbe)))
	}
}

func (m *movingStream) finished() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.closed && m.protocol.idle()
}

func (m *movingStream) resuming() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.protocol.resuming()
}

// awaitWork keeps a stream with nothing to ask for off the replicas.
func (m *movingStream) awaitWork(ctx context.Context) error {
	for {
		m.mu.Lock()
		idle, closed := m.protocol.idle(), m.closed
		m.mu.Unlock()
		switch {
		case !idle:
			return nil
		case closed:
			return io.EOF
		}
		select {
		case <-m.asked:
		case <-ctx.Done():
			return m.conn.ended(ctx)
		}
	}
}

// A finalError ends a stream, whatever its code.
type finalError struct{ error }

func (m *movingStream) runLeg(streamCtx context.Context, g *leg) error {
	ctx, end := context.WithCancel(streamCtx)
	var sender sync.WaitGroup
	defer sender.Wait()
	defer end()
	defer context.AfterFunc(g.link.left, end)()

	var err error
	if g.token, g.reused, err = m.conn.login.freshToken(ctx, g.link); err != nil {
		return err
	}
	ctx = g.token.attach(ctx)
	if m.method == pb.Watch_Watch_FullMethodName {
		g.link.vetProgress(ctx)
	}

	m.mu.Lock()
	g.end, g.outbox, m.leg = end, m.protocol.resume(g.link), g
	m.queue()
	m.mu.Unlock()
	defer func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		g.setOwed(false)
		m.leg = nil
	}()

	upstream, err := g.link.conn.NewStream(ctx, m.desc, m.method, m.options...)
	if err != nil {
		return err
	}
	sender.Go(func() { m.sendAll(ctx, g, upstream) })
	for {
		reply := m.protocol.newReply()
		if err := upstream.RecvMsg(reply); errors.Is(err, io.EOF) {
			return status.Error(codes.Unavailable, "swapline: the replica has closed the stream")
		} else if err != nil {
			return err
		}
		if refusal := refusalIn(reply); g.reused && is(refusal, tokenRefusals...) {
			return refusal
		}
		g.noteReply(reply)
		// The caller gets what the protocol has counted as delivered, even if the leg ends meanwhile.
		if err := m.take(streamCtx, reply); err != nil {
			return finalError{err}
		}
	}
}

func (g *leg) noteReply(reply proto.Message) {
	now := time.Now()
	if now.Sub(g.last) > rules.SuspectAfter {
		g.streak = 0
	}
	switch _, isWatch := reply.(*pb.WatchResponse); {
	case !g.last.IsZero():
	case isWatch: // a replica that is cut off confirms a watch too, so this must not end the search for another
		g.link.pool.rounds.Store(0)
	default:
		g.link.succeeded()
	}
	g.last = now
	g.streak++
	if g.streak >= rules.BusyStreak {
		g.link.expectEvents()
	}
}

func (m *movingStream) take(ctx context.Context, reply proto.Message) error {
	m.mu.Lock()
	deliver, send, err := m.protocol.answer(reply)
	m.queue(send...)
	m.mu.Unlock()
	m.answered.Raise()
	if len(deliver) > 0 && isEncoded(reply) {
		// The caller takes this once it is through with the backlog. Reading ahead would hold one more in memory.
		deliver = append(deliver, nil)
	}
	for _, reply := range deliver {
		m.conn.show(headerOf(reply))
		select {
		case m.replies <- reply:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return err
}

// sendAll has a goroutine of its own, since a replica may read no request while its replies are not read.
func (m *movingStream) sendAll(ctx context.Context, g *leg, upstream grpc.ClientStream) {
	var ticks <-chan time.Time
	if m.tickEvery > 0 {
		ticker := time.NewTicker(m.tickEvery)
		defer ticker.Stop()
		ticks = ticker.C
	}
	for {
		m.mu.Lock()
		outbox := g.outbox
		g.outbox = nil
		m.mu.Unlock()
		m.answered.Raise()
		for _, request := range outbox {
			if upstream.SendMsg(request) != nil {
				return // the receiver learns why
			}
		}
		select {
		case <-m.asked:
		case <-ticks:
			m.mu.Lock()
			m.queue(m.protocol.tick())
			m.mu.Unlock()
		case <-ctx.Done():
			return
		}
	}
}

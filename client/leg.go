package client

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/clientwire"
	"github.com/swapline/swapline/internal/clientwire/rules"
	"github.com/swapline/swapline/internal/wait"
)

// A leg is the part of a stream that one link carries.
type leg struct {
	*attempt
	end    context.CancelFunc
	outbox []proto.Message
	// reusesToken is set if no newer one could be had.
	reusesToken bool
	// owed is set while the link counts this stream among those that are due an answer.
	owed bool
	// streak counts the replies that have come close together, up to the one at last.
	streak int
	last   time.Time
	// confirmed is raised at each confirmation of a watcher.
	confirmed wait.Signal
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

// A streamState is what the caller is waiting for.
type streamState struct{ idle, closed, owed, resuming bool }

func (m *movingStream) state() streamState {
	m.mu.Lock()
	defer m.mu.Unlock()
	return streamState{idle: m.protocol.idle(), closed: m.closed, owed: m.protocol.owed(), resuming: m.protocol.resuming()}
}

func (m *movingStream) isWatch() bool { return m.method == pb.Watch_Watch_FullMethodName }

// awaitTurn comes before each leg. It keeps a stream with nothing to ask for off the replicas,
// unless its caller wants to hear when they have no leader.
func (m *movingStream) awaitTurn(ctx context.Context) error {
	// All the clients of a replica lose it at once. Those that wait for nothing need not all dial at once.
	if state, pool := m.state(), m.conn.pool; m.last != nil && !pool.state().connected {
		if !state.owed && !state.idle && m.last.streak < rules.BusyStreak {
			wait.Sleep(ctx, rand.N(min(rules.QuietSpread, pool.config.IdleProbe)))
		}
	}
	for {
		switch state := m.state(); {
		case state.idle && state.closed:
			return io.EOF
		case !state.idle || requiresLeader(ctx):
			return nil
		}
		select {
		case <-m.asked:
		case <-ctx.Done():
			return m.conn.ended(ctx)
		}
	}
}

// try runs one leg. It never returns nil.
func (m *movingStream) try(ctx context.Context, a *attempt) error {
	g := &leg{attempt: a, confirmed: wait.NewSignal()}
	m.last = g
	err := m.runLeg(ctx, g)
	state, replied := m.state(), !g.last.IsZero()
	a.progressed = replied || state.idle && a.age() > 2*rules.LeaderPatience
	switch _, isFinal := errors.AsType[finalError](err); {
	case isFinal:
		return err
	case state.closed && state.idle:
		return finalError{io.EOF}
	case is(err, clientwire.ErrTokenEnded) && !m.conn.login.needed() && !state.resuming:
		return finalError{err} // only the caller can bring another
	}
	// A replica ends a stream in order to move it. But it ends a watch in the same way if its caller has lost a right,
	// which must move nobody else. Asking it again tells the two apart: see settleSuspicion.
	a.strikes, a.proofs = rules.MostStrikes, a.link.proofs.Load()
	if m.isWatch() && replied && m.suspect != a.link && rules.Transient(err) && !is(err, clientwire.ErrTokenEnded) {
		a.strikes, m.suspect = 0, a.link
	}
	a.weigh(ctx, err)
	return err
}

// settleSuspicion follows a reply. If the replica has taken all the watchers back, it had a reason of its own.
func (m *movingStream) settleSuspicion(g *leg) {
	if m.suspect == nil || m.state().resuming {
		return
	}
	if m.suspect == g.link {
		g.link.strike(rules.MostStrikes)
	}
	m.suspect = nil
}

func (m *movingStream) runLeg(streamCtx context.Context, g *leg) error {
	ctx, end := context.WithCancel(streamCtx)
	var sender sync.WaitGroup
	defer sender.Wait()
	defer end()
	defer context.AfterFunc(g.link.left, end)()

	var err error
	if g.token, g.reusesToken, err = m.conn.login.freshToken(ctx, g.link); err != nil {
		return err
	}
	ctx = g.token.attach(ctx)
	if m.isWatch() {
		g.link.vetProgress(ctx, credentialsIn(m.options))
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
		if watch, _ := reply.(*pb.WatchResponse); watch == nil { // a replica that is cut off serves a watch too
			g.link.prove()
		} else if watch.Created {
			if err := m.vetConfirmation(streamCtx, g, watch); err != nil {
				return err
			}
		}
		g.noteReply()
		// The caller gets what the protocol has counted as delivered, even if the leg ends meanwhile.
		if err := m.take(streamCtx, reply); err != nil {
			return finalError{err}
		}
		m.settleSuspicion(g)
	}
}

// vetConfirmation comes before the protocol hears the answer to a create. An error ends the leg.
func (m *movingStream) vetConfirmation(ctx context.Context, g *leg, reply *pb.WatchResponse) error {
	defer g.confirmed.Raise()
	if refusal := refusalIn(reply); refusal != nil {
		m.conn.shown.noteRights()
		if g.reusesToken && is(refusal, tokenRefusals...) {
			return refusal
		}
		return nil
	}
	m.mu.Lock()
	key, start := m.protocol.(*watches).beginsLater(reply)
	m.mu.Unlock()
	if key == nil {
		return nil
	}
	// The caller may resume after this header, so a replica that is behind must not set it back.
	now, err := pb.NewKVClient(m.conn).Range(ctx, &pb.RangeRequest{Key: key, CountOnly: true}, credentialsIn(m.options)...)
	if err != nil { // such as for a rate limit, which must neither end the stream nor count against the replica
		return rpctypes.ErrGRPCRequestTooManyRequests
	}
	reply.Header.Revision = min(now.Header.GetRevision(), start-1)
	return nil
}

func (g *leg) noteReply() {
	now := time.Now()
	if now.Sub(g.last) > rules.SuspectAfter {
		g.streak = 0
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
		m.conn.shown.note(headerOf(reply))
		select {
		case m.replies <- reply:
		case <-ctx.Done():
			m.cutShort = true
			return ctx.Err()
		}
	}
	return err
}

// sendAll has a goroutine of its own, since a replica may read no request while its replies are not read.
func (m *movingStream) sendAll(ctx context.Context, g *leg, upstream grpc.ClientStream) {
	oneFirst := !g.link.ofSwapline // which shows whether the endpoint keeps to the watchers' IDs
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
			if watch, _ := request.(*pb.WatchRequest); oneFirst && watch.GetCreateRequest() != nil {
				select {
				case <-g.confirmed:
					oneFirst = false
				case <-ctx.Done():
					return
				}
			}
		}
		select {
		case <-m.asked:
		case <-m.ticks:
			m.mu.Lock()
			m.queue(m.protocol.tick()...)
			m.mu.Unlock()
		case <-ctx.Done():
			return
		}
	}
}

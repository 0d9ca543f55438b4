package client

// A call is sent to the current link, and perhaps hedged, in one round after another until it has an outcome.

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/swapline/swapline/internal/clientwire"
	"github.com/swapline/swapline/internal/clientwire/rules"
	"github.com/swapline/swapline/internal/wait"
)

// mostMishaps bounds the rounds that end in a refused token, a stale anchor or a missing reply. Each may be for good.
const mostMishaps = 8

var (
	errNotSettled = status.Error(codes.Unavailable, "swapline: one copy of the write was refused, and another is in doubt")
	errNoAnchor   = status.Error(codes.Aborted, "swapline: the write had no effect, as its replicas are too far behind")
	errBehind     = status.Error(codes.Unavailable, "swapline: the replica is behind what the client has seen")
	errNotHedged  = status.Error(codes.Unavailable, "swapline: the call was not hedged")
)

type call struct {
	conn           *Conn
	method         string
	request, reply proto.Message
	options        []grpc.CallOption
	class          class

	// stale is set if the request is serializable. It is sent as a linearizable one once behind is set.
	stale   bool
	behind  atomic.Bool
	present present

	copies copies
	// tokenRefused is set if the last round has asked for a new login.
	tokenRefused atomic.Bool
	mishaps      int
	search       leaderSearch
}

func (c *call) run(ctx context.Context) error {
	c.class, c.stale = classOf(c.method, c.request), serializable(c.request)
	if c.stale {
		c.present = c.conn.present()
	}
	if c.class == write {
		c.copies.slot = c.conn.slots.Take()
		defer c.conn.slots.Put(c.copies.slot)
	}
	c.conn.retries.Earn()
	for failures := 0; ; failures++ {
		l, err := c.conn.pool.get(ctx)
		if err != nil {
			return err
		}
		err = c.round(ctx, l)
		moved := l.left.Err() != nil
		l.release()
		if err == nil {
			c.conn.show(headerOf(c.reply))
			return nil
		}
		if final := c.judge(ctx, err); final != nil {
			return final
		}
		if !moved && !errors.Is(err, errBehind) { // a new link has its own back-off
			c.conn.pause(ctx, l, err, failures+1)
		}
	}
}

// pause waits after a failure, but no longer than the client stays with that replica.
func (c *Conn) pause(ctx context.Context, l *link, why error, failures int) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(l.left, cancel)()
	wait.Sleep(ctx, rules.RetryPause(why, failures))
}

// judge returns the error with which the call ends, or nil if it needs another round.
func (c *call) judge(ctx context.Context, err error) error {
	if refusal := clientwire.Settled(err); refusal != nil {
		return refusal
	}
	if ended := c.conn.ended(ctx); ended != nil {
		return ended
	}
	doubt, hasID := c.copies.state()
	mishap := c.tokenRefused.Swap(false) || replyMissing(err) || is(err, clientwire.ErrForgotten) && !doubt
	if mishap {
		c.mishaps++
	}
	again := mishap && c.mishaps < mostMishaps || !mishap && rules.Transient(err) && !c.search.hopeless(ctx, err)
	switch {
	case rules.Overloaded(err) && !doubt && !c.conn.retries.Spend():
		return err // or else the retries would keep the overload going
	case again && (!doubt || hasID):
		return nil
	case !doubt && is(err, clientwire.ErrForgotten):
		return errNoAnchor
	case !doubt || replyMissing(err):
		return err
	case !hasID && status.Code(err) == codes.Unavailable && OutcomeUnknown(err):
		return err // which says as much
	}
	return unknown(err)
}

// round sends the call to a link and, if that is slow, to another as well. It returns once neither is under way.
func (c *call) round(ctx context.Context, l *link) error {
	delay := c.hedgeDelay(l)
	if delay == 0 {
		return c.send(ctx, nil, l, c.reply, true)
	}
	first, endFirst := context.WithCancel(ctx)
	defer endFirst()
	successes := l.successes.Load()
	second := hedge{done: make(chan struct{}), replyType: c.reply.ProtoReflect().Type()}
	timer := time.AfterFunc(delay, func() { c.hedge(ctx, l, &second, endFirst) })
	err := c.send(first, endFirst, l, c.reply, true)
	if timer.Stop() {
		return err
	}
	// A hedge that is under way may be all that can still answer, unless it is waiting for a link.
	if conclusive(err) || c.class != write && !rules.Transient(err) || !second.sent.Load() {
		second.abandon()
	}
	<-second.done
	switch {
	case conclusive(err):
		return err
	case second.err == nil:
		moveInto(c.reply, second.reply)
		l.strikeIfStuck(c.strikesForLosing(), successes)
		return nil
	case conclusive(second.err):
		return second.err
	case c.class == write && !rules.Transient(err) && OutcomeUnknown(second.err) && c.copies.inDoubt():
		return errNotSettled // the first copy's refusal says nothing of the second
	}
	return err
}

func conclusive(err error) bool { return err == nil || clientwire.Settled(err) != nil }

// strikesForLosing is what a hedge's success counts against the first link. A write has waited much longer than a read.
func (c *call) strikesForLosing() int32 {
	if c.class == write {
		return rules.MostStrikes
	}
	return 1
}

// hedgeDelay returns zero for a call that is not to be hedged.
func (c *call) hedgeDelay(l *link) time.Duration {
	if c.class != keyRead && c.class != write {
		return 0
	}
	c.conn.hedges.Earn()
	_, hasSpare, _ := c.conn.pool.state()
	return rules.HedgeDelay(c.class == write, hasSpare, c.conn.pool.config.IdleProbe) + 4*l.roundTrip()
}

// A hedge is the second copy of a round. Its reply and error may be read once it is done.
type hedge struct {
	done      chan struct{}
	replyType protoreflect.MessageType // taken beforehand, since the first copy may be filling the reply in
	reply     proto.Message
	err       error
	sent      atomic.Bool
	abandoned atomic.Bool
	cancel    atomic.Pointer[context.CancelFunc]
}

func (h *hedge) abandon() {
	h.abandoned.Store(true)
	if cancel := h.cancel.Load(); cancel != nil {
		(*cancel)()
	}
}

func (c *call) hedge(ctx context.Context, slow *link, h *hedge, endFirst context.CancelFunc) {
	defer close(h.done)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	h.cancel.Store(&cancel)
	h.err = errNotHedged
	_, _, mayHedge := c.conn.pool.state()
	doubt, hasID := c.copies.state()
	if h.abandoned.Load() || !mayHedge || doubt && !hasID || !c.conn.hedges.Spend() {
		return
	}
	l, err := c.conn.pool.other(ctx, slow)
	if err != nil {
		return
	}
	defer l.release()
	h.sent.Store(true)
	h.reply = h.replyType.New().Interface()
	h.err = c.send(ctx, cancel, l, h.reply, false)
	if conclusive(h.err) {
		endFirst()
	}
}

// send makes one attempt. If it may be repeated and has a cancel, it ends when the client leaves the link.
// Only the first of a round gets the caller's options, which can point to the caller's variables.
func (c *call) send(ctx context.Context, cancel context.CancelFunc, l *link, reply proto.Message, first bool) error {
	l.expect(1)
	defer l.expect(-1)
	successes := l.successes.Load()
	var t *token
	var err error
	if c.method != pb.Auth_Authenticate_FullMethodName {
		t, err = c.conn.login.tokenFor(ctx, l)
	}
	if err == nil {
		err = c.exchange(t.attach(ctx), cancel, l, reply, first)
	}
	switch {
	case err == nil && c.stale:
		l.pool.rounds.Store(0) // it says nothing of the link, since a replica that is cut off answers too
	case err == nil:
		l.succeeded()
	case t.refusedBy(err):
		c.tokenRefused.Store(true)
	case ctx.Err() == nil && rules.Transient(err) && !rules.Overloaded(err):
		l.strikeIfStuck(1, successes)
	}
	return err
}

func (c *call) exchange(
	ctx context.Context, cancel context.CancelFunc, l *link, reply proto.Message, first bool,
) error {
	request, repeatable, err := c.prepare(ctx, l)
	if err != nil {
		return err
	}
	if repeatable && cancel != nil {
		defer context.AfterFunc(l.left, cancel)()
	}
	var options []grpc.CallOption
	if first {
		options = c.options
	}
	var reached peer.Peer
	var trailers metadata.MD
	options = append(failFast(options), grpc.Peer(&reached), grpc.Trailer(&trailers))
	err = l.conn.Invoke(ctx, c.method, request, reply, options...)
	switch {
	case c.class == write || c.class == order:
		if err != nil && (reached.Addr == nil || l.refused(err, trailers) || tooLargeToSend(request, options)) {
			c.copies.ruleOut()
		}
		if is(err, clientwire.ErrForgotten) {
			l.anchor.forget()
			l.strike(1) // its file may be far behind
		}
	case err != nil:
	case c.stale && request == c.request && c.present.isAfter(headerOf(reply)):
		c.behind.Store(true)
		return errBehind
	case first && !serializable(request) && c.method == pb.KV_Range_FullMethodName:
		l.level.Store(true)
	}
	return err
}

// prepare returns what to send to a link, and whether another copy may follow it.
func (c *call) prepare(ctx context.Context, l *link) (_ proto.Message, repeatable bool, _ error) {
	switch {
	case c.class == order:
		c.copies.addPlain()
		return c.request, false, nil
	case c.class == write:
		anchor, err := l.anchor.get(ctx, l)
		if err != nil {
			return nil, false, err
		}
		return c.copies.add(c.request, anchor)
	case c.stale && (c.behind.Load() || !l.level.Load()):
		// A replica never goes back on what it has shown. One linearizable read has it show all that the last one did.
		return linearizable(c.request), true, nil
	}
	return c.request, true, nil
}

// moveInto gives one message the fields of another of its type, which must not be used again.
func moveInto(to, from proto.Message) {
	proto.Reset(to)
	target, source := to.ProtoReflect(), from.ProtoReflect()
	source.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		target.Set(field, value)
		return true
	})
	target.SetUnknown(source.GetUnknown())
}

package client

// A call is sent to the current link, and perhaps hedged, in one round after another until it has an outcome.

import (
	"context"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/swapline/swapline/internal/clientwire"
	"github.com/swapline/swapline/internal/clientwire/rules"
)

type call struct {
	effort
	method         string
	request, reply proto.Message
	options        []grpc.CallOption
	class          class

	// stale is nil unless the request is serializable.
	stale  *staleRead
	copies copies
}

func (c *call) run(ctx context.Context) error {
	shown := &c.conn.shown
	c.class, c.stale = classOf(c.method, c.request), shown.staleRead(c.request)
	if c.class == write {
		c.copies.slot = c.conn.slots.Take()
		defer c.conn.slots.Put(c.copies.slot)
	}
	rights := shown.rights.Load()
	err := c.effort.run(ctx, c.round)
	if err == nil {
		shown.note(headerOf(c.reply))
	}
	switch {
	case c.class == order && strings.HasPrefix(c.method, "/etcdserverpb.Auth/"), is(err, rpctypes.ErrGRPCPermissionDenied):
		shown.noteRights()
	case err == nil && needsMajority(c.method, c.class, c.request):
		shown.dateRights(rights, headerOf(c.reply), c.method == pb.KV_Put_FullMethodName)
	}
	return err
}

// round sends the call to a link and, if that is slow, to others as well. It returns once no copy is under way.
func (c *call) round(ctx context.Context, a *attempt) error {
	defer func() { a.doubt, a.hasID = c.copies.state() }()
	if c.failures >= rules.MostStrikes { // on a thin link, it may have failed only because its probes waited behind it
		a.link.allowFor(rules.UploadTime(proto.Size(c.request), c.failures))
	}
	delay := c.hedgeDelay(a.link)
	if delay == 0 {
		return c.send(ctx, ctx, nil, a, c.reply, c.options)
	}
	first, endFirst := context.WithCancel(ctx)
	defer endFirst()
	h := newHedger(c, a, endFirst)
	timer := time.AfterFunc(delay, func() { h.run(ctx) })
	err := c.send(ctx, first, endFirst, a, c.reply, c.options)
	if timer.Stop() {
		return err
	}
	return h.outcome(err)
}

// send makes one attempt within ctx, which is the caller's or ends sooner.
// If it may be repeated and has a cancel, it ends when the client leaves the link.
func (c *call) send(
	callers, ctx context.Context, cancel context.CancelFunc, a *attempt, reply proto.Message, options []grpc.CallOption,
) (err error) {
	a.link.expect(1)
	defer a.link.expect(-1)
	a.quick = c.class == keyRead || c.class == write
	if c.method != pb.Auth_Authenticate_FullMethodName {
		a.token, err = c.conn.login.tokenFor(ctx, a.link)
	}
	if err == nil {
		err = c.exchange(a.token.attach(ctx), cancel, a, reply, options)
	}
	if err == nil || ctx.Err() == nil || callers.Err() != nil { // or else the client itself has ended it
		a.weigh(callers, err)
	}
	return err
}

func (c *call) exchange(
	ctx context.Context, cancel context.CancelFunc, a *attempt, reply proto.Message, options []grpc.CallOption,
) error {
	l, wasLevel := a.link, a.link.level.Load()
	request, repeatable, err := c.prepare(ctx, l)
	if err != nil {
		return err
	}
	if repeatable && cancel != nil {
		defer context.AfterFunc(l.left, cancel)()
	}
	if c.class == order && waitsAtItsReplica(c.method) {
		ctx, cancel = l.untilCutOff(ctx)
		defer cancel()
	}
	a.proves = needsMajority(c.method, c.class, request)
	var reached peer.Peer
	var trailers metadata.MD
	options = append(failFast(options), grpc.Peer(&reached), grpc.Trailer(&trailers))
	err = l.conn.Invoke(ctx, c.method, request, reply, options...)
	switch {
	case c.class == write || c.class == order:
		if err != nil && (reached.Addr == nil || l.refused(err, trailers) || tooLargeToSend(err, request, options)) {
			c.copies.ruleOut()
		}
		if is(err, clientwire.ErrForgotten) {
			l.anchor.forget()
			l.strike(1) // its file may be far behind
		}
	case c.stale != nil && request == c.request:
		return c.stale.vet(l, wasLevel, headerOf(reply), err)
	case err == nil && reply == c.reply && c.method == pb.KV_Range_FullMethodName: // a hedge's link is not yet in use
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
		anchor, err := l.anchor.get(ctx, l, c.options)
		if err != nil {
			return nil, false, err
		}
		return c.copies.add(c.request, anchor)
	case c.stale != nil && !c.stale.mayAsk(l):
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

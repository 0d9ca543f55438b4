package client

import (
	"cmp"
	"context"
	"errors"
	"io"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/clientwire/rules"
)

// A download is a stream with one request, such as a list or a backup. After its first reply, only a list can move.
type download struct {
	stream
	effort  effort
	request proto.Message
	stale   *staleRead // nil unless the request is serializable
	list    list

	// These are set while a replica is sending. finish gives the link back.
	attempt  *attempt
	upstream grpc.ClientStream
	finish   context.CancelFunc
	// err is set once it has ended.
	err error
}

func (d *download) SendMsg(request any) error {
	message, ok := request.(proto.Message)
	if !ok {
		return errNotProtobuf
	}
	d.request, d.stale = message, d.conn.shown.staleRead(message)
	return nil
}

func (d *download) CloseSend() error { return nil }

func (d *download) RecvMsg(into any) error {
	reply, ok := into.(proto.Message)
	if !ok || d.request == nil {
		return errWrongMessage
	}
	if d.err == nil {
		d.err = d.next(reply)
	}
	if d.err == nil {
		d.list.pass(reply)
		d.conn.shown.note(headerOf(reply))
	}
	return d.err
}

func (d *download) next(reply proto.Message) error {
	if d.upstream != nil {
		err := d.receive(reply)
		switch {
		case err == nil, errors.Is(err, io.EOF), !rules.Transient(err):
			return err
		case d.list.whole:
			return io.EOF
		case d.list.rest() == nil:
			return cmp.Or(d.conn.ended(d.ctx), status.Error(codes.Unavailable, messageOf(asUnavailable(err))))
		}
		d.attempt.weigh(d.ctx, err)
		d.attempt.progressed, d.effort.lasting = true, true
		if final := d.effort.recover(d.ctx, d.attempt, err); final != nil {
			return final
		}
	}
	return d.effort.run(d.ctx, func(ctx context.Context, a *attempt) error {
		err := d.start(ctx, a, reply)
		if errors.Is(err, io.EOF) {
			return finalError{io.EOF}
		}
		a.weigh(ctx, err)
		return d.list.explain(err)
	})
}

// start asks a replica for all that the caller lacks, and takes the first reply.
func (d *download) start(ctx context.Context, a *attempt, reply proto.Message) (err error) {
	l, wasLevel := a.link, a.link.level.Load()
	if waitsAtItsReplica(d.method) {
		ctx, d.finish = l.untilCutOff(ctx)
	} else {
		ctx, d.finish = context.WithCancel(ctx)
	}
	l.users.Add(1)
	context.AfterFunc(ctx, l.release)
	defer func() {
		if err != nil {
			d.finish()
		}
	}()
	d.attempt = a
	if a.token, _, err = d.conn.login.freshToken(ctx, l); err != nil {
		return err
	}
	if d.upstream, err = l.conn.NewStream(a.token.attach(ctx), d.desc, d.method, d.options...); err != nil {
		return err
	}
	request := d.requestFor(l)
	_ = d.upstream.SendMsg(request) // RecvMsg says why it failed
	_ = d.upstream.CloseSend()
	err = d.receive(reply)
	var origin *pb.ResponseHeader
	if err == nil {
		headers, _ := d.upstream.Header() // which have come before the reply
		origin = originOf(headers)
	}
	if d.stale != nil && request == d.request && l.marksRefusals {
		err = d.stale.vet(l, wasLevel, origin, err)
	}
	if err != nil {
		return err
	}
	return d.list.begin(d.request, origin)
}

func (d *download) requestFor(l *link) proto.Message {
	switch rest := d.list.rest(); {
	case rest != nil:
		return rest
	case d.stale == nil, l.marksRefusals && d.stale.mayAsk(l):
		return d.request
	case !l.marksRefusals && l.pool.links.Load() == 1: // release 6 names the revision too late for it to be checked
		return d.request
	}
	return linearizable(d.request)
}

func (d *download) receive(reply proto.Message) error {
	d.attempt.link.expect(1)
	defer d.attempt.link.expect(-1)
	err := d.upstream.RecvMsg(reply)
	if err != nil {
		d.finish()
	}
	return err
}

package client

import (
	"cmp"
	"context"
	"errors"
	"io"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/clientwire/rules"
)

// A download is a stream with one request, such as a scan or a backup. It moves only until its first reply.
type download struct {
	stream
	request proto.Message
	// These are set from the first reply on. finish gives the link back.
	link     *link
	upstream grpc.ClientStream
	finish   context.CancelFunc
}

func (d *download) SendMsg(request any) error {
	message, ok := request.(proto.Message)
	if !ok {
		return errNotProtobuf
	}
	d.request = message
	return nil
}

func (d *download) CloseSend() error { return nil }

func (d *download) RecvMsg(into any) error {
	reply, ok := into.(proto.Message)
	if !ok || d.request == nil {
		return errWrongMessage
	}
	if d.upstream == nil {
		return d.start(reply)
	}
	err := d.receive(reply)
	if err == nil || errors.Is(err, io.EOF) || !rules.Transient(err) {
		return err
	}
	return cmp.Or(d.conn.ended(d.ctx), status.Error(codes.Unavailable, messageOf(err)))
}

func (d *download) start(reply proto.Message) error {
	var search leaderSearch
	for failures := 1; ; failures++ {
		l, err := d.conn.pool.get(d.ctx)
		if err != nil {
			return err
		}
		err = d.startOn(l, reply)
		if err == nil || errors.Is(err, io.EOF) {
			return err
		}
		d.upstream = nil
		if d.conn.ended(d.ctx) != nil || !rules.Transient(err) || search.hopeless(d.ctx, err) {
			return cmp.Or(d.conn.ended(d.ctx), err)
		}
		if !rules.Overloaded(err) {
			l.strike(1)
		}
		d.conn.pause(d.ctx, l, err, failures)
	}
}

func (d *download) startOn(l *link, reply proto.Message) (err error) {
	ctx, finish := context.WithCancel(d.ctx)
	context.AfterFunc(ctx, l.release)
	d.link, d.finish = l, finish
	t, _, err := d.conn.login.freshToken(ctx, l)
	if err == nil {
		d.upstream, err = l.conn.NewStream(t.attach(ctx), d.desc, d.method, d.options...)
	}
	if err != nil {
		finish()
		return err
	}
	request := d.request
	if serializable(request) && d.conn.pool.links.Load() > 1 { // its header comes too late to be checked
		request = linearizable(request)
	}
	_ = d.upstream.SendMsg(request) // RecvMsg says why it failed
	_ = d.upstream.CloseSend()
	return d.receive(reply)
}

func (d *download) receive(reply proto.Message) error {
	d.link.expect(1)
	defer d.link.expect(-1)
	if err := d.upstream.RecvMsg(reply); err != nil {
		d.finish()
		return err
	}
	d.conn.show(headerOf(reply))
	return nil
}

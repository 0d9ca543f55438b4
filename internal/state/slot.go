package state

// This file stores a write's outcome in the table of replies, and makes the reply of it again. An entry holds no key
// and no value: the copy that asks brings the request, and reply.go reads the rest from the history.

import (
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/clientwire"
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// A slot is an entry of the table. docs/reference/file-format.md describes it.
type slot struct {
	number uint32
	index  uint64 // of the entry that applied the write, or began its job
	user   uint64 // a hash of the name. Only the slot's client could make use of a collision
	kind   kind
	form   form
	rest   []byte
}

// A form says what the rest of a slot holds. The numbers are stored.
type form uint8

const (
	formMissing form = iota // nothing: the job is running, or the outcome is too large
	formRefusal             // a code and a message
	formPlain               // a revision and a Plain
	formLease               // a revision, a lease's ID and its TTL
	formOutcome             // the revision and floor before, the branches taken, and each deletion's count
)

// mostSlotBytes hold the outcome of some 500 deletions or nested transactions.
const mostSlotBytes = 512

var errReplyForgotten = status.Error(codes.Unavailable, appliedBut+"its reply is no longer kept")

func loadSlot(r backend.Reader, key []byte) (_ slot, found bool, _ error) {
	stored, err := r.Get(schema.MetaBucket, key)
	if stored == nil {
		return slot{}, false, err
	}
	s, err := decodeSlot(stored)
	return s, true, err
}

func decodeSlot(stored []byte) (slot, error) {
	d := schema.Decoder{Rest: stored}
	s := slot{number: uint32(d.Uint()), index: d.Uint(), user: d.Uint(), kind: kind(d.Uint()), form: form(d.Uint())}
	if d.Bad {
		return slot{}, schema.Damaged("malformed entry in the table of replies")
	}
	s.rest = d.Rest
	return s, nil
}

func appendInts(b []byte, numbers ...int64) []byte {
	for _, n := range numbers {
		b = schema.AppendInt(b, n)
	}
	return b
}

// store writes the slot with a write's refusal or, if that is nil, its result.
func (s slot) store(batch *backend.Batch, key []byte, result *Result, revision int64, refusal error) {
	const usualBytes = 32
	b := appendInts(make([]byte, 0, usualBytes), int64(s.number), int64(s.index), int64(s.user), int64(s.kind))
	head := len(b)
	switch {
	case refusal != nil:
		why := status.Convert(refusal)
		b = appendInts(b, int64(formRefusal), int64(why.Code()))
		b = append(b, why.Message()[:min(len(why.Message()), mostSlotBytes)]...)
	case result.Plain != 0:
		b = appendInts(b, int64(formPlain), revision, int64(result.Plain))
	case result.unread != nil:
		b = result.unread.append(appendInts(b, int64(formOutcome)))
		if len(b) > mostSlotBytes {
			b = appendInts(b[:head:head], int64(formMissing))
		}
	case result.BeganJob():
		b = appendInts(b, int64(formMissing))
	default:
		grant, _ := result.Reply.(*pb.LeaseGrantResponse)
		b = appendInts(b, int64(formLease), revision, grant.GetID(), grant.GetTTL())
	}
	batch.Put(schema.MetaBucket, key, b)
}

func (o *outcome) append(b []byte) []byte {
	b = appendInts(b, o.base, o.floor)
	if _, isTxn := o.request.(*pb.TxnRequest); isTxn {
		b = o.branch.append(b)
	}
	return appendInts(b, o.deleted...)
}

// append adds a byte for each transaction, outermost first.
func (br branch) append(b []byte) []byte {
	b = append(b, byte(protowire.EncodeBool(br.succeeded)))
	for _, inner := range br.nested {
		b = inner.append(b)
	}
	return b
}

// takeBranch is the inverse of branch.append, as far as a reply needs.
func takeBranch(t *pb.TxnRequest, d *schema.Decoder) branch {
	b := branch{succeeded: d.Uint() != 0, ops: t.Failure}
	if b.succeeded {
		b.ops = t.Success
	}
	b.size = int32(len(b.ops))
	for _, op := range b.ops {
		if nested := op.GetRequestTxn(); nested != nil {
			inner := takeBranch(nested, d)
			b.nested = append(b.nested, inner)
			b.size += inner.size
		}
	}
	return b
}

// takeOutcome is the inverse of outcome.append. It also reports whether the reply has anything to read.
func takeOutcome(req proto.Message, d *schema.Decoder) (o outcome, reads bool) {
	o = outcome{request: req, base: d.Int(), floor: d.Int()}
	take := func(req proto.Message) {
		switch req := req.(type) {
		case *pb.PutRequest:
			reads = reads || req.PrevKv
		case *pb.DeleteRangeRequest:
			o.deleted = append(o.deleted, d.Int())
			reads = reads || req.PrevKv
		default:
			reads = true
		}
	}
	t, isTxn := req.(*pb.TxnRequest)
	if !isTxn {
		take(req)
		return o, reads
	}
	o.branch = takeBranch(t, d)
	_ = o.branch.each(func(op *pb.RequestOp) error { // which never fails
		take(requestOf(op))
		return nil
	})
	return o, reads
}

// replay gives a copy of a write the result of the first, and changes nothing.
func (u *update) replay(s slot, req proto.Message, e envelope, result *Result) error {
	d := schema.Decoder{Rest: s.rest}
	switch {
	case s.kind != e.kind:
		result.Err = clientwire.ErrForgotten // the ID is that of another request
	case s.form == formRefusal:
		code := codes.Code(d.Uint())
		return status.Error(code, string(d.Rest))
	case s.form == formPlain:
		first := Result{Revision: d.Int(), Plain: Plain(d.Uint())}
		result.Reply = first.Message()
	case s.form == formLease && s.kind == kindLeaseGrant:
		result.Reply = &pb.LeaseGrantResponse{Header: &pb.ResponseHeader{Revision: d.Int()}, ID: d.Int(), TTL: d.Int()}
	case s.form == formLease:
		result.Reply = &pb.LeaseRevokeResponse{Header: &pb.ResponseHeader{Revision: d.Int()}}
	case s.form == formOutcome:
		return u.replayOutcome(s, req, result)
	default:
		*result = replyForgotten(s.index)
	}
	return nil
}

func (u *update) replayOutcome(s slot, req proto.Message, result *Result) (err error) {
	d := schema.Decoder{Rest: s.rest}
	o, reads := takeOutcome(req, &d)
	unread := Result{unread: &unreadReply{outcome: o}}
	switch {
	case d.Bad || len(d.Rest) > 0:
		result.Err = clientwire.ErrForgotten // the ID is that of another request
	case !reads:
		result.Reply, err = o.reply(new(query))
	case unread.Recipe().Oldest < u.floor:
		*result = replyForgotten(s.index)
	default:
		*result = unread
	}
	return err
}

func replyForgotten(first uint64) Result {
	return Result{TTLs: []int64{int64(first)}, Err: errReplyForgotten}
}

// ForgottenReply returns the index of the write whose reply a copy has asked
// for, if the state no longer has that reply.
func (r *Result) ForgottenReply() (first uint64, ok bool) {
	if len(r.TTLs) != 1 || !errors.Is(r.Err, errReplyForgotten) {
		return 0, false
	}
	return uint64(r.TTLs[0]), true
}

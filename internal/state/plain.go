package state

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

// A Plain stands for a reply that the result's revision fills in: that of a put, or of a branch
// that only puts, with no previous value. Most writes have one, and no message is built until their
// client's replica needs it. Zero is any other reply. The numbers pass between replicas.
type Plain uint16

const (
	plainPuts      Plain = 1<<8 - 1 // counts a branch's
	plainPut       Plain = 1 << 8
	plainTxn       Plain = 1 << 9
	plainSucceeded Plain = 1 << 10
)

// plain returns what stands for the outcome's reply, if anything can.
func (o *outcome) plain() Plain {
	switch req := o.request.(type) {
	case *pb.PutRequest:
		if !req.PrevKv {
			return plainPut
		}
	case *pb.TxnRequest:
		if len(o.branch.ops) > int(plainPuts) {
			return 0
		}
		for _, op := range o.branch.ops {
			if put := op.GetRequestPut(); put == nil || put.PrevKv {
				return 0
			}
		}
		if o.branch.succeeded {
			return plainTxn | plainSucceeded | Plain(len(o.branch.ops))
		}
		return plainTxn | Plain(len(o.branch.ops))
	}
	return 0
}

// Message returns the result's reply, which it builds if that is plain.
func (r *Result) Message() proto.Message {
	switch {
	case r.Plain == 0 || r.Reply != nil:
		return r.Reply
	case r.Plain&plainPut != 0:
		return new(putReply).at(r.Revision)
	}
	type putOp struct {
		op    pb.ResponseOp
		oneOf pb.ResponseOp_ResponsePut
		putReply
	}
	puts := make([]putOp, r.Plain&plainPuts)
	txn := &pb.TxnResponse{Header: &pb.ResponseHeader{Revision: r.Revision}, Succeeded: r.Plain&plainSucceeded != 0, Responses: make([]*pb.ResponseOp, len(puts))}
	for i := range puts {
		p := &puts[i]
		p.oneOf.ResponsePut, p.op.Response, txn.Responses[i] = p.at(r.Revision), &p.oneOf, &p.op
	}
	return txn
}

// A putReply holds a reply and its header in one allocation.
type putReply struct {
	reply  pb.PutResponse
	header pb.ResponseHeader
}

func (p *putReply) at(revision int64) *pb.PutResponse {
	p.header.Revision, p.reply.Header = revision, &p.header
	return &p.reply
}

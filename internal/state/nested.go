package state

// A transaction that nests others can have an operation in every few bytes, and no job can divide their
// decoding. So that does without reflection, and the leader counts them without decoding any.

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/state/schema"
)

// deepestNesting is far within what protobuf's own decoder takes, which is left to judge the rest.
const deepestNesting = 1000

// sharedRequest is request, but the request's bytes may point into the command.
func (e envelope) sharedRequest() (proto.Message, error) {
	if e.rewrite != nil { // which has no value yet
		if req, ok := new(requestDecoder).usual(&e); ok {
			return req, nil
		}
	} else if e.kind == kindTxn {
		if t := new(pb.TxnRequest); decodeNested(e.body, t, deepestNesting) {
			return t, nil
		}
	}
	return e.request()
}

// decodeNested reports false for whatever a [requestDecoder] could not be sure of either.
func decodeNested(body []byte, t *pb.TxnRequest, depth int) bool {
	f := schema.Fields{Rest: body}
	for f.Next() {
		var ok bool
		switch f.Tag() {
		case compareField<<3 | schema.BytesType:
			c := new(comparison)
			t.Compare, ok = append(t.Compare, &c.compare), c.decode(f.Bytes)
		case successField<<3 | schema.BytesType:
			t.Success, ok = appendNestedOp(t.Success, f.Bytes, depth)
		case failureField<<3 | schema.BytesType:
			t.Failure, ok = appendNestedOp(t.Failure, f.Bytes, depth)
		}
		if !ok {
			return false
		}
	}
	return !f.Bad
}

type txnOperation struct {
	op      pb.RequestOp
	oneOf   pb.RequestOp_RequestTxn
	request pb.TxnRequest
}

func appendNestedOp(ops []*pb.RequestOp, body []byte, depth int) (_ []*pb.RequestOp, ok bool) {
	f := schema.Fields{Rest: body}
	if !f.Next() || len(f.Rest) > 0 {
		return ops, false
	}
	switch f.Tag() {
	case rangeOpField<<3 | schema.BytesType:
		o := new(rangeOperation)
		return append(ops, &o.op), o.decode(f.Bytes) || proto.Unmarshal(f.Bytes, &o.request) == nil
	case putOpField<<3 | schema.BytesType:
		o := new(putOperation)
		return append(ops, &o.op), o.decode(f.Bytes)
	case deleteOpField<<3 | schema.BytesType:
		o := new(deleteOperation)
		return append(ops, &o.op), o.decode(f.Bytes)
	case txnOpField<<3 | schema.BytesType:
		o := new(txnOperation)
		o.op.Request, o.oneOf.RequestTxn = &o.oneOf, &o.request
		return append(ops, &o.op), depth > 0 && decodeNested(f.Bytes, &o.request, depth-1)
	}
	return ops, false
}

// partsOf returns how many comparisons and operations an encoded TxnRequest has at all levels, or more.
func partsOf(txn []byte, depth int) (parts int) {
	f := schema.Fields{Rest: txn, Bad: depth == 0}
	for !f.Bad && f.Next() {
		if parts++; f.Number != successField && f.Number != failureField {
			continue
		}
		op := schema.Fields{Rest: f.Bytes}
		for op.Next() {
			if op.Number == txnOpField {
				parts += partsOf(op.Bytes, depth-1)
			}
		}
		f.Bad = op.Bad
	}
	if f.Bad {
		return len(txn) / 2
	}
	return parts
}

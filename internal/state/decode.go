package state

import (
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/state/schema"
)

// A requestDecoder decodes the usual writes without reflection or allocation. It leaves to protobuf's own
// decoder whatever is unknown, malformed or given twice over, so the two never disagree.
//
// A request's bytes point into the command. Its messages are the decoder's, and last until its next use.
type requestDecoder struct {
	txn         pb.TxnRequest
	comparisons recycled[comparison]
	puts        recycled[putOperation]
	ranges      recycled[rangeOperation]
	deletions   recycled[deleteOperation]
	// sent is in place of the put's value, if the command was a rewrite.
	sent sentDifference
}

// recycled hands out the same values after each reset.
type recycled[T any] struct {
	all  []*T
	used int
}

func (r *recycled[T]) next() *T {
	if r.used++; r.used > len(r.all) {
		r.all = append(r.all, new(T))
	}
	return r.all[r.used-1]
}

// These hold a message together with what wraps it or hangs from it.
type (
	comparison struct {
		compare  pb.Compare
		version  pb.Compare_Version
		created  pb.Compare_CreateRevision
		modified pb.Compare_ModRevision
		value    pb.Compare_Value
		lease    pb.Compare_Lease
	}
	putOperation struct {
		op      pb.RequestOp
		oneOf   pb.RequestOp_RequestPut
		request pb.PutRequest
	}
	rangeOperation struct {
		op      pb.RequestOp
		oneOf   pb.RequestOp_RequestRange
		request pb.RangeRequest
	}
	deleteOperation struct {
		op      pb.RequestOp
		oneOf   pb.RequestOp_RequestDeleteRange
		request pb.DeleteRangeRequest
	}
)

func (d *requestDecoder) decode(e *envelope) (proto.Message, error) {
	if e.beginsJob {
		d.sent = sentDifference{}
		return e.jobRequest()
	}
	if req, ok := d.usual(e); ok {
		return req, nil
	}
	return e.sharedRequest()
}

func (d *requestDecoder) usual(e *envelope) (_ proto.Message, ok bool) {
	d.comparisons.used, d.puts.used, d.ranges.used, d.deletions.used = 0, 0, 0, 0
	d.sent = sentDifference{}
	if e.rewrite != nil {
		return &d.txn, d.decodeRewrite(e.rewrite)
	}
	switch body := e.body; e.kind {
	case kindPut:
		o := d.puts.next()
		return &o.request, o.decode(body)
	case kindDeleteRange:
		o := d.deletions.next()
		return &o.request, o.decode(body)
	case kindTxn:
		return &d.txn, d.decodeTxn(body)
	default:
		return nil, false
	}
}

func (d *requestDecoder) decodeTxn(body []byte) bool {
	t := &d.txn
	t.Compare, t.Success, t.Failure = t.Compare[:0], t.Success[:0], t.Failure[:0]
	f := schema.Fields{Rest: body}
	for f.Next() {
		var ok bool
		switch f.Tag() {
		case 1<<3 | schema.BytesType:
			c := d.comparisons.next()
			t.Compare, ok = append(t.Compare, &c.compare), c.decode(f.Bytes)
		case 2<<3 | schema.BytesType:
			t.Success, ok = d.appendOp(t.Success, f.Bytes)
		case 3<<3 | schema.BytesType:
			t.Failure, ok = d.appendOp(t.Failure, f.Bytes)
		}
		if !ok || max(len(t.Compare), len(t.Success), len(t.Failure)) > MaxTxnOps {
			return false
		}
	}
	return !f.Bad
}

func (d *requestDecoder) appendOp(ops []*pb.RequestOp, body []byte) (_ []*pb.RequestOp, ok bool) {
	f := schema.Fields{Rest: body}
	if !f.Next() || len(f.Rest) > 0 {
		return ops, false
	}
	switch f.Tag() {
	case 1<<3 | schema.BytesType:
		o := d.ranges.next()
		return append(ops, &o.op), o.decode(f.Bytes)
	case 2<<3 | schema.BytesType:
		o := d.puts.next()
		return append(ops, &o.op), o.decode(f.Bytes)
	case 3<<3 | schema.BytesType:
		o := d.deletions.next()
		return append(ops, &o.op), o.decode(f.Bytes)
	}
	return ops, false
}

func (c *comparison) decode(body []byte) bool {
	c.compare = pb.Compare{}
	m, f := &c.compare, schema.Fields{Rest: body}
	for f.Next() {
		switch f.Tag() {
		case 1<<3 | schema.VarintType:
			m.Result = pb.Compare_CompareResult(f.Uint)
		case 2<<3 | schema.VarintType:
			m.Target = pb.Compare_CompareTarget(f.Uint)
		case 3<<3 | schema.BytesType:
			m.Key = f.Bytes
		case 4<<3 | schema.VarintType:
			m.TargetUnion, c.version.Version = &c.version, int64(f.Uint)
		case 5<<3 | schema.VarintType:
			m.TargetUnion, c.created.CreateRevision = &c.created, int64(f.Uint)
		case 6<<3 | schema.VarintType:
			m.TargetUnion, c.modified.ModRevision = &c.modified, int64(f.Uint)
		case 7<<3 | schema.BytesType:
			m.TargetUnion, c.value.Value = &c.value, f.Bytes
		case 8<<3 | schema.VarintType:
			m.TargetUnion, c.lease.Lease = &c.lease, int64(f.Uint)
		case 64<<3 | schema.BytesType:
			m.RangeEnd = f.Bytes
		default:
			return false
		}
	}
	return !f.Bad
}

func (o *putOperation) decode(body []byte) bool {
	o.op.Request, o.oneOf.RequestPut, o.request = &o.oneOf, &o.request, pb.PutRequest{}
	m, f := &o.request, schema.Fields{Rest: body}
	for f.Next() {
		switch f.Tag() {
		case 1<<3 | schema.BytesType:
			m.Key = f.Bytes
		case 2<<3 | schema.BytesType:
			m.Value = f.Bytes
		case 3<<3 | schema.VarintType:
			m.Lease = int64(f.Uint)
		case 4<<3 | schema.VarintType:
			m.PrevKv = protowire.DecodeBool(f.Uint)
		case 5<<3 | schema.VarintType:
			m.IgnoreValue = protowire.DecodeBool(f.Uint)
		case 6<<3 | schema.VarintType:
			m.IgnoreLease = protowire.DecodeBool(f.Uint)
		default:
			return false
		}
	}
	return !f.Bad
}

// decode takes a range with no options, which is what a compare-and-swap reads when it fails.
func (o *rangeOperation) decode(body []byte) bool {
	o.op.Request, o.oneOf.RequestRange, o.request = &o.oneOf, &o.request, pb.RangeRequest{}
	return decodePlainRange(body, &o.request)
}

// DecodeRange is proto.Unmarshal into an empty request, whose keys may point into encoded.
func DecodeRange(encoded []byte, m *pb.RangeRequest) error {
	if decodePlainRange(encoded, m) {
		return nil
	}
	return proto.Unmarshal(encoded, m)
}

func decodePlainRange(body []byte, m *pb.RangeRequest) bool {
	f := schema.Fields{Rest: body}
	for f.Next() {
		switch f.Tag() {
		case 1<<3 | schema.BytesType:
			m.Key = slices.Clip(f.Bytes)
		case 2<<3 | schema.BytesType:
			m.RangeEnd = slices.Clip(f.Bytes)
		default:
			return false
		}
	}
	return !f.Bad
}

func (o *deleteOperation) decode(body []byte) bool {
	o.op.Request, o.oneOf.RequestDeleteRange, o.request = &o.oneOf, &o.request, pb.DeleteRangeRequest{}
	m, f := &o.request, schema.Fields{Rest: body}
	for f.Next() {
		switch f.Tag() {
		case 1<<3 | schema.BytesType:
			m.Key = f.Bytes
		case 2<<3 | schema.BytesType:
			m.RangeEnd = f.Bytes
		case 3<<3 | schema.VarintType:
			m.PrevKv = protowire.DecodeBool(f.Uint)
		default:
			return false
		}
	}
	return !f.Bad
}

package state

// This file reads and writes etcd's messages without building them.

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/encoding/protowire"
)

// The fields of a RangeResponse.
const (
	headerField = 1 + iota
	kvsField
	moreField
	countField
)

// The fields of a KeyValue.
const (
	keyField = 1 + iota
	createdField
	modifiedField
	versionField
	valueField
	leaseField
)

// keyValueSize returns the size of a live version as a KeyValue, with a value of that length.
func keyValueSize(v *version, valueBytes int) int {
	const tag = 1
	size := tag + protowire.SizeBytes(len(v.key)) + fieldsSize(v.created, v.at.revision, v.number, v.lease)
	if valueBytes > 0 {
		size += tag + protowire.SizeBytes(valueBytes)
	}
	return size
}

// appendKeyValue adds a live version to the keys of an encoded RangeResponse.
func appendKeyValue(b []byte, v *version) []byte { return appendVersion(b, kvsField, v) }

// appendVersion adds a field that is a KeyValue.
func appendVersion(b []byte, field protowire.Number, v *version) []byte {
	b = protowire.AppendVarint(protowire.AppendTag(b, field, protowire.BytesType), uint64(keyValueSize(v, len(v.value))))
	b = protowire.AppendBytes(protowire.AppendTag(b, keyField, protowire.BytesType), v.key)
	b = appendField(appendField(appendField(b, createdField, v.created), modifiedField, v.at.revision), versionField, v.number)
	if len(v.value) > 0 {
		b = protowire.AppendBytes(protowire.AppendTag(b, valueField, protowire.BytesType), v.value)
	}
	return appendField(b, leaseField, v.lease)
}

// fieldsSize returns what appendField adds for these numbers.
func fieldsSize(numbers ...int64) (size int) {
	const tag = 1
	for _, n := range numbers {
		if n != 0 {
			size += tag + protowire.SizeVarint(uint64(n))
		}
	}
	return size
}

func appendField(b []byte, field protowire.Number, n int64) []byte {
	if n == 0 {
		return b
	}
	return protowire.AppendVarint(protowire.AppendTag(b, field, protowire.VarintType), uint64(n))
}

// A RangeReply is a RangeResponse that encodes itself. It must have a header.
type RangeReply pb.RangeResponse

// EncodedSize returns how many bytes AppendEncoded adds.
func (r *RangeReply) EncodedSize() int {
	const tag = 1
	size := tag + protowire.SizeBytes(r.headerSize()) + fieldsSize(int64(protowire.EncodeBool(r.More)), r.Count) + len(r.encodedFields())
	for _, kv := range r.Kvs {
		v := versionOf(kv)
		size += tag + protowire.SizeBytes(keyValueSize(&v, len(v.value)))
	}
	return size
}

// AppendEncoded adds the reply as protobuf.
func (r *RangeReply) AppendEncoded(b []byte) []byte {
	b = protowire.AppendVarint(protowire.AppendTag(b, headerField, protowire.BytesType), uint64(r.headerSize()))
	for i, n := range r.headerFields() {
		b = appendField(b, protowire.Number(1+i), n)
	}
	for _, kv := range r.Kvs {
		v := versionOf(kv)
		b = appendKeyValue(b, &v)
	}
	b = appendField(appendField(b, moreField, int64(protowire.EncodeBool(r.More))), countField, r.Count)
	return append(b, r.encodedFields()...)
}

// encodedFields returns those that were never decoded, such as the keys of a small list.
func (r *RangeReply) encodedFields() []byte {
	return (*pb.RangeResponse)(r).ProtoReflect().GetUnknown()
}

func (r *RangeReply) headerFields() [4]int64 {
	h := r.Header
	return [...]int64{int64(h.ClusterId), int64(h.MemberId), h.Revision, int64(h.RaftTerm)}
}

func (r *RangeReply) headerSize() int {
	fields := r.headerFields()
	return fieldsSize(fields[:]...)
}

// versionOf is the reverse of describe.
func versionOf(kv *mvccpb.KeyValue) (v version) {
	v.key, v.value, v.created, v.at.revision, v.number, v.lease = kv.Key, kv.Value, kv.CreateRevision, kv.ModRevision, kv.Version, kv.Lease
	return v
}

// ScreenTxn refuses an encoded TxnRequest that has too many comparisons or
// operations, which can take fifty times its size once it is decoded.
func (l Limits) ScreenTxn(encoded []byte) error {
	var counts [4]int // by field: comparisons are 1, and the branches 2 and 3
	for len(encoded) > 0 {
		field, form, size := protowire.ConsumeField(encoded)
		if size < 0 {
			return nil // for the decoder to report
		}
		if encoded = encoded[size:]; form == protowire.BytesType && int(field) < len(counts) {
			if counts[field]++; counts[field] > l.TxnOps {
				return rpctypes.ErrGRPCTooManyOps
			}
		}
	}
	return nil
}

package state

// This file reads and writes etcd's messages without building them.

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/state/schema"
)

// kvsField is the number of RangeResponse.Kvs.
const kvsField = 2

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
	size := tag + protowire.SizeBytes(len(v.key))
	for _, n := range [...]int64{v.created, v.at.revision, v.number, v.lease} {
		if n != 0 {
			size += tag + protowire.SizeVarint(uint64(n))
		}
	}
	if valueBytes > 0 {
		size += tag + protowire.SizeBytes(valueBytes)
	}
	return size
}

// appendKeyValue adds a live version to the keys of an encoded RangeResponse.
func appendKeyValue(b []byte, v *version) []byte {
	b = protowire.AppendVarint(protowire.AppendTag(b, kvsField, protowire.BytesType), uint64(keyValueSize(v, len(v.value))))
	b = protowire.AppendBytes(protowire.AppendTag(b, keyField, protowire.BytesType), v.key)
	b = appendField(appendField(appendField(b, createdField, v.created), modifiedField, v.at.revision), versionField, v.number)
	if len(v.value) > 0 {
		b = protowire.AppendBytes(protowire.AppendTag(b, valueField, protowire.BytesType), v.value)
	}
	return appendField(b, leaseField, v.lease)
}

func appendField(b []byte, field protowire.Number, n int64) []byte {
	if n == 0 {
		return b
	}
	return protowire.AppendVarint(protowire.AppendTag(b, field, protowire.VarintType), uint64(n))
}

// The usual fields of a PutRequest.
const (
	putKeyField = 1 + iota
	putValueField
	putLeaseField
)

// BorrowPut decodes a PutRequest whose key and value point into the encoding.
func BorrowPut(encoded []byte) (*pb.PutRequest, error) {
	put := new(pb.PutRequest)
	for len(encoded) > 0 {
		number, form, size := protowire.ConsumeField(encoded)
		if size < 0 {
			return nil, schema.ErrMalformed
		}
		_, _, tag := protowire.ConsumeTag(encoded)
		switch {
		case number == putKeyField && form == protowire.BytesType:
			put.Key, _ = protowire.ConsumeBytes(encoded[tag:])
		case number == putValueField && form == protowire.BytesType:
			put.Value, _ = protowire.ConsumeBytes(encoded[tag:])
		case number == putLeaseField && form == protowire.VarintType:
			lease, _ := protowire.ConsumeVarint(encoded[tag:])
			put.Lease = int64(lease)
		case proto.UnmarshalOptions{Merge: true}.Unmarshal(encoded[:size], put) != nil:
			return nil, schema.ErrMalformed
		}
		encoded = encoded[size:]
	}
	return put, nil
}

// ScreenTxn refuses an encoded TxnRequest that has too many comparisons or
// operations, which can take fifty times its size once it is decoded.
func ScreenTxn(encoded []byte, txnOps int) error {
	var counts [4]int // by field: comparisons are 1, and the branches 2 and 3
	for len(encoded) > 0 {
		field, form, size := protowire.ConsumeField(encoded)
		if size < 0 {
			return nil // for the decoder to report
		}
		if encoded = encoded[size:]; form == protowire.BytesType && int(field) < len(counts) {
			if counts[field]++; counts[field] > txnOps {
				return rpctypes.ErrGRPCTooManyOps
			}
		}
	}
	return nil
}

package state

// This file reads and writes etcd's messages without building them.

import (
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/encoding/protowire"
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

func appendField(b []byte, field protowire.Number, n int64) []byte {
	if n == 0 {
		return b
	}
	return protowire.AppendVarint(protowire.AppendTag(b, field, protowire.VarintType), uint64(n))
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

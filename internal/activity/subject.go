package activity

import (
	"bytes"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"
)

// The numbers of fields in etcd's requests.
const (
	keyField, rangeEndField                  = 1, 2
	compareField, successField, failureField = 1, 2, 3 // of a Txn
	comparedKeyField                         = 3
	rangeOp, putOp, deleteOp                 = 1, 2, 3 // of a Txn's operation
)

// Subject returns the key that a request is about, and the end of its range, given as much of its
// encoding as there is. Either may be cut short. For a Txn it is the first key that it names.
func Subject(method string, head []byte) (key, end []byte) {
	switch method {
	case pb.KV_Range_FullMethodName, pb.KV_RangeStream_FullMethodName, pb.KV_DeleteRange_FullMethodName:
		return field(head, keyField), field(head, rangeEndField)
	case pb.KV_Put_FullMethodName, "/v3lockpb.Lock/Lock", "/v3electionpb.Election/Campaign":
		return field(head, keyField), nil
	case pb.KV_Txn_FullMethodName, "/swapline.Admin/ExtendedTxn":
		if compare := field(head, compareField); compare != nil {
			return field(compare, comparedKeyField), nil
		}
		op := field(head, successField)
		if op == nil {
			op = field(head, failureField)
		}
		if put := field(op, putOp); put != nil {
			return field(put, keyField), nil
		}
		if deletion := field(op, deleteOp); deletion != nil {
			return Subject(pb.KV_DeleteRange_FullMethodName, deletion)
		}
		return Subject(pb.KV_Range_FullMethodName, field(op, rangeOp))
	}
	return nil, nil
}

// LoginName returns the name in the start of an encoded AuthenticateRequest.
func LoginName(head []byte) []byte { return field(head, 1) }

// field returns what there is of the first length-delimited field with that number.
func field(message []byte, wanted protowire.Number) []byte {
	for {
		number, kind, n := protowire.ConsumeTag(message)
		if n < 0 {
			return nil
		}
		message = message[n:]
		if number == wanted && kind == protowire.BytesType {
			size, n := protowire.ConsumeVarint(message)
			if n < 0 {
				return nil
			}
			return message[n:][:min(size, uint64(len(message)-n))]
		}
		if n = protowire.ConsumeFieldValue(number, kind, message); n < 0 {
			return nil
		}
		message = message[n:]
	}
}

// Prefix returns a key up to its depth-th slash, not counting one at its start. A key
// with fewer is cut at its last, and one with none is its own prefix.
func Prefix(key []byte, depth int) []byte {
	end := 0
	for from := 1; depth > 0 && from < len(key); depth-- {
		i := bytes.IndexByte(key[from:], '/')
		if i < 0 {
			break
		}
		from += i + 1
		end = from
	}
	if end == 0 {
		return key
	}
	return key[:end]
}

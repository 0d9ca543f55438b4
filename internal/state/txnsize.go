package state

import (
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
)

// mostNestedTxns bounds those of one request, at all levels. Each can be four bytes, and no job can divide their decoding.
const mostNestedTxns = mostTxnOps

var errNestsTooMany = status.Errorf(codes.InvalidArgument, "swapline: one transaction may nest at most %d others", mostNestedTxns)

// ScreenTxn refuses an encoded TxnRequest that has too many comparisons, operations or
// nested transactions, which can take fifty times its size once it is decoded.
func (l Limits) ScreenTxn(encoded []byte) error {
	for txns, next := [][]byte{encoded}, 0; next < len(txns); next++ {
		var counts [failureField + 1]int
		for field, content := range messageFields(txns[next]).all {
			if field > failureField {
				continue
			}
			if counts[field]++; counts[field] > l.TxnOps {
				return rpctypes.ErrGRPCTooManyOps
			}
			if field != successField && field != failureField {
				continue
			}
			for field, nested := range messageFields(content).all {
				if field != txnOpField {
					continue
				}
				if txns = append(txns, nested); len(txns) > 1+mostNestedTxns {
					return errNestsTooMany
				}
			}
		}
	}
	return nil
}

// messageFields are those fields of an encoded message that have a length.
type messageFields []byte

// all stops at a malformed field, which is for the decoder to report.
func (m messageFields) all(yield func(protowire.Number, []byte) bool) {
	for len(m) > 0 {
		field, form, size := protowire.ConsumeField(m)
		if size < 0 {
			return
		}
		if form == protowire.BytesType {
			_, _, tag := protowire.ConsumeTag(m)
			if content, _ := protowire.ConsumeBytes(m[tag:]); !yield(field, content) {
				return
			}
		}
		m = m[size:]
	}
}

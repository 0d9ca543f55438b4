package state

// A replica holds its own clients to its settings before it proposes anything. What an entry
// may hold depends only on its kind, so replicas with different settings stay alike.

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

// Limits bound a client's requests.
type Limits struct {
	// TxnOps limits the comparisons, and each branch, of a transaction. Nested transactions get what their parents leave.
	TxnOps int
	// RequestBytes limits a write.
	RequestBytes int
}

const (
	// MaxTxnOps is etcd's default, and the limit of every kind but kindManyOpsTxn.
	MaxTxnOps = 128
	// mostTxnOps is the limit of that one, and of queries.
	mostTxnOps = 32768
)

var (
	// DefaultLimits are etcd's.
	DefaultLimits = Limits{TxnOps: MaxTxnOps, RequestBytes: 1536 << 10}
	// HighestLimits are the most that a replica can be given. Every release's calls between replicas have room for such a request.
	HighestLimits = Limits{TxnOps: mostTxnOps, RequestBytes: 10 << 20}
)

// AdmitSimple reports whether every simple write of that size is within the limits.
func (l Limits) AdmitSimple(bytes int) bool {
	return l.TxnOps >= mostSimpleOps && bytes <= l.RequestBytes
}

func (e envelope) mostOps() int {
	if e.manyOps {
		return mostTxnOps
	}
	return MaxTxnOps
}

// opsOf returns the least limit on operations that admits a request.
func opsOf(req proto.Message) int {
	t, ok := req.(*pb.TxnRequest)
	if !ok {
		return 0
	}
	nested := 0
	everyOp(t, func(op *pb.RequestOp) bool {
		nested = max(nested, opsOf(requestOf(op)))
		return true
	})
	return max(len(t.GetCompare()), len(t.GetSuccess()), len(t.GetFailure())) + nested
}

package state

// A replica holds its own clients to --max-txn-ops and --max-request-bytes before it proposes
// anything. What a command may hold once it is in the log depends only on its kind.

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

const (
	// DefaultTxnOps is etcd's default limit on the comparisons and on each branch of a transaction. Nested
	// transactions get what their parents leave. It is also the limit of kindTxn and kindBoundedTxn.
	DefaultTxnOps = 128
	// MostTxnOps is the limit of kindWideTxn and of queries, and so the highest that a replica can be given.
	MostTxnOps = 32768

	// DefaultRequestBytes is etcd's default limit on a request that goes through the log.
	DefaultRequestBytes = 1536 << 10
	// MostRequestBytes is the highest that a replica can be given. Every version's calls between replicas have room for it.
	MostRequestBytes = 10 << 20
)

// width returns the least limit on operations that admits t, which may be nil.
func width(t *pb.TxnRequest) int {
	nested := 0
	for _, ops := range [][]*pb.RequestOp{t.GetSuccess(), t.GetFailure()} {
		for _, op := range ops {
			if inner := op.GetRequestTxn(); inner != nil {
				nested = max(nested, width(inner))
			}
		}
	}
	return max(len(t.GetCompare()), len(t.GetSuccess()), len(t.GetFailure())) + nested
}

func isWide(req proto.Message) bool {
	t, ok := req.(*pb.TxnRequest)
	return ok && width(t) > DefaultTxnOps
}

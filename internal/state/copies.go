package state

// A put with ignore_value writes the key's value anew, so a command of a few
// bytes can write any amount. Such commands are flagged, weighed by what they
// would copy, and limited in it.

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/storage/backend"
)

// maxCopiedBytes bounds what a kindBoundedTxn copies. Every replica must agree
// on it, so another limit would be another kind.
const maxCopiedBytes = 32 << 20

var errCopiesTooMuch = status.Errorf(codes.InvalidArgument,
	"swapline: the values that one transaction keeps with ignore_value may have at most %d MiB", maxCopiedBytes>>20)

// copiedKeys calls visit with each key whose value req may copy, in either
// branch, until it returns false. It reports whether it came to the end.
func copiedKeys(req proto.Message, visit func(key []byte) bool) bool {
	switch req := req.(type) {
	case *pb.PutRequest:
		return !req.GetIgnoreValue() || visit(req.Key)
	case *pb.TxnRequest:
		return everyOp(req, func(op *pb.RequestOp) bool { return copiedKeys(requestOf(op), visit) })
	}
	return true
}

func copies(req proto.Message) bool { return !copiedKeys(req, func([]byte) bool { return false }) }

// Copies reports whether the command may write more than it holds.
func (c Command) Copies() bool { return len(c) >= commandPrefix && c[2]&flagCopies != 0 }

// CopiedBytes estimates how much the command would copy, going by r. It stops counting at limit.
func (c Command) CopiedBytes(r backend.Reader, limit int) (copied int) {
	_, req, err := c.Decode()
	if err != nil {
		return 0
	}
	k := keyspaceOf(r)
	copiedKeys(req, func(key []byte) bool {
		size, _ := k.valueSize(key) // an unreadable file stops the replica anyway
		copied += size
		return copied < limit
	})
	return min(copied, limit)
}

// Bound turns a transaction that copies into the kind that is limited in it, if
// a cluster at that version has the kind. It changes c in place.
func (c Command) Bound(cluster compat.Version) {
	if c.Copies() && kind(c[1]) == kindTxn && cluster >= kindBoundedTxn.since() {
		c[0], c[1] = byte(kindBoundedTxn.since()), byte(kindBoundedTxn)
	}
}

func (k keyspace) valueSize(key []byte) (int, error) {
	v, err := k.newest(key)
	if err == nil && v.live() {
		err = k.load(&v)
	}
	return len(v.value), err
}

// checkCopies refuses a branch that would copy more than room, and returns what it leaves of it.
func (k keyspace) checkCopies(b branch, room int) (left int, err error) {
	for _, op := range b.ops {
		if put := op.GetRequestPut(); put.GetIgnoreValue() {
			size, err := k.valueSize(put.Key)
			if err != nil {
				return 0, err
			}
			if room -= size; room < 0 {
				return 0, errCopiesTooMuch
			}
		}
	}
	for _, nested := range b.nested {
		if room, err = k.checkCopies(nested, room); err != nil {
			return 0, err
		}
	}
	return room, nil
}

// boundedTxn is txn, for a kindBoundedTxn.
func (u *update) boundedTxn(t *pb.TxnRequest) (*pb.TxnResponse, error) {
	b, err := u.choose(t)
	if err != nil {
		return nil, err
	}
	if _, err := u.checkCopies(b, maxCopiedBytes); err != nil {
		return nil, err
	}
	return u.runBranch(b, u.txnOp)
}

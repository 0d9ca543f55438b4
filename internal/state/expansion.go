package state

// A command of a few bytes can write any amount: a put with ignore_value copies
// the key's value, and the deletion of a range writes for each key in it. Such
// commands are flagged, so that they can be weighed before they are proposed.

import (
	"cmp"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// maxCopiedBytes bounds what a kindBoundedTxn copies. Every replica must agree
// on it, so another limit would be another kind.
const maxCopiedBytes = 32 << 20

var errCopiesTooMuch = status.Errorf(codes.InvalidArgument,
	"swapline: the values that one transaction keeps with ignore_value may have at most %d MiB", maxCopiedBytes>>20)

// deletionBytes is about the memory that deleting a key takes until it is
// flushed. The key itself is held deletionCopies times on top.
const (
	deletionBytes  = 1 << 10
	deletionCopies = 4
)

func deletionCost(key []byte) int64 { return deletionBytes + deletionCopies*int64(len(key)) }

// eachExpanding calls visit with each request in req that may write more than it
// holds, in either branch, until it returns false. It reports whether it came to the end.
func eachExpanding(req proto.Message, visit func(proto.Message) bool) bool {
	switch req := req.(type) {
	case *pb.PutRequest:
		return !req.GetIgnoreValue() || visit(req)
	case *pb.DeleteRangeRequest:
		return len(req.GetRangeEnd()) == 0 || visit(req)
	case *pb.TxnRequest:
		return everyOp(req, func(op *pb.RequestOp) bool { return eachExpanding(requestOf(op), visit) })
	}
	return true
}

func expands(req proto.Message) bool {
	return !eachExpanding(req, func(proto.Message) bool { return false })
}

// Expands reports whether the command may write more than it holds.
func (c Command) Expands() bool { return len(c) >= commandPrefix && c[2]&flagExpands != 0 }

// mostWeighingWork bounds the keys that Expansion visits. Dead ones weigh nothing, so its limit does not.
const mostWeighingWork = 4 * LongWork

// Expansion estimates how much applying the command to r would write, beyond
// what it holds. It stops counting once that is over limit. A command that
// would be refused takes none, and so tells its sender nothing.
func (c Command) Expansion(r backend.Reader, limit int64) (bytes int64) {
	e, err := c.open()
	if err != nil {
		return 0
	}
	req, err := e.sharedRequest()
	if err != nil || validateShape(req) != nil || mayQuery(r, e.credential, req) != nil {
		return 0
	}
	q := newGuess(r, mostWeighingWork)
	// Errors are dropped: an unreadable file stops the replica anyway.
	eachExpanding(req, func(op proto.Message) bool {
		switch op := op.(type) {
		case *pb.PutRequest:
			size, _ := q.valueSize(op.Key)
			bytes += int64(size)
		case *pb.DeleteRangeRequest:
			err := q.eachCurrent(op.Key, op.RangeEnd, func(v *version) (bool, error) {
				bytes += deletionCost(v.key)
				return bytes <= limit, nil
			})
			if errors.Is(err, ErrLong) {
				bytes = limit + 1
			}
		}
		return bytes <= limit
	})
	return bytes
}

// Bound turns a transaction that expands into the kind that is limited in what
// it copies. It changes c in place.
func (c Command) Bound() {
	if c.Expands() && kind(c[1]) == kindTxn {
		c[0], c[1] = byte(kindBoundedTxn.since()), byte(kindBoundedTxn)
	}
}

// valueSize returns the length of a key's newest value. It asks the index where it can: writes are weighed
// before any memory is set aside for them, so a crowd that read its values would make garbage without limit.
func (k keyspace) valueSize(key []byte) (int, error) {
	if index, ok := k.r.(backend.Counter); ok {
		weight, err := index.Weight(schema.IndexBucket, key)
		return max(int(weight)-len(key), 0), err
	}
	v, err := k.newest(key)
	if err == nil && v.live() {
		err = k.load(&v)
	}
	return len(v.value), err
}

// checkCopies refuses a branch that would copy too much.
func (q *query) checkCopies(b branch) error {
	room := int64(maxCopiedBytes)
	size := func(b branch) stretch { return stretch{b.copies, b.copies} }
	take := func(sizes ...int64) {
		for _, size := range sizes {
			room -= size
		}
	}
	return q.eachLeft(b, size, take, func(op *pb.RequestOp) error {
		put := op.GetRequestPut()
		if !put.GetIgnoreValue() {
			return nil
		}
		size, err := q.tally(func([]byte, int64) (int64, error) {
			size, err := q.valueSize(put.Key)
			return int64(size), cmp.Or(err, q.exertForTask(readWork+size/comparedBytesPerVisit))
		})
		if room -= size; err == nil && room < 0 {
			return errCopiesTooMuch
		}
		return err
	})
}

package state

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/state/schema"
)

// checkDuplicates refuses a key that is put twice, or put and deleted. It lets
// through the same cases as etcd: a deletion with an open end, and a nested
// deletion that follows a nested put. So a key can change twice in a revision.
func checkDuplicates(t *pb.TxnRequest) error {
	var keys [][]byte
	if both := footprintsOf(t, &keys); len(keys) > 0 && !both.claim(newCoverage(keys)) {
		return rpctypes.ErrGRPCDuplicateKey
	}
	return nil
}

// A footprint is what a list of operations may write.
type footprint struct {
	deletes []schema.Span
	nested  []footprints
	puts    [][]byte
	ops     int // nested ones too
}

// footprints are those of a transaction's two branches.
type footprints struct{ smaller, larger footprint }

// footprintsOf also appends the key of each put to keys.
func footprintsOf(t *pb.TxnRequest, keys *[][]byte) footprints {
	success, failure := footprintOf(t.Success, keys), footprintOf(t.Failure, keys)
	if success.ops < failure.ops {
		return footprints{success, failure}
	}
	return footprints{failure, success}
}

func footprintOf(ops []*pb.RequestOp, keys *[][]byte) footprint {
	f := footprint{ops: len(ops)}
	for _, op := range ops {
		switch req := requestOf(op).(type) {
		case *pb.PutRequest:
			f.puts = append(f.puts, req.Key)
		case *pb.DeleteRangeRequest:
			if !schema.IsOpenEnd(req.RangeEnd) {
				f.deletes = append(f.deletes, schema.SpanOf(req.Key, req.RangeEnd))
			}
		case *pb.TxnRequest:
			if both := footprintsOf(req, keys); both.larger.ops > 0 {
				f.nested, f.ops = append(f.nested, both), f.ops+both.smaller.ops+both.larger.ops
			}
		}
	}
	*keys = append(*keys, f.puts...)
	return f
}

// claim adds the writes to those before them, and reports whether each put had its key to itself.
func (f *footprint) claim(written *coverage) bool {
	for _, s := range f.deletes {
		written.addSpan(s, 1)
	}
	for i := range f.nested {
		if !f.nested[i].claim(written) {
			return false
		}
	}
	for _, key := range f.puts {
		if !written.claim(key) {
			return false
		}
	}
	return true
}

// claim hides one branch from the other, as only one will run. Hiding the smaller keeps deep nesting cheap.
func (b *footprints) claim(written *coverage) bool {
	if !b.smaller.claim(written) {
		return false
	}
	b.smaller.add(written, -1)
	defer b.smaller.add(written, 1)
	return b.larger.claim(written)
}

func (f *footprint) add(to *coverage, times int32) {
	for _, s := range f.deletes {
		to.addSpan(s, times)
	}
	for i := range f.nested {
		f.nested[i].smaller.add(to, times)
		f.nested[i].larger.add(to, times)
	}
	for _, key := range f.puts {
		to.addKey(key, times)
	}
}

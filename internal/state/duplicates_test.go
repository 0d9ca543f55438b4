package state

import (
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"pgregory.net/rapid"

	"github.com/swapline/swapline/internal/state/schema"
)

func drawWrites(t *rapid.T, depth int) (ops []*pb.RequestOp) {
	key := rapid.StringMatching("[a-h]")
	for range rapid.IntRange(0, 3).Draw(t, "operations") {
		switch choice := rapid.IntRange(0, 4).Draw(t, "kind"); {
		case choice < 2 && depth > 0:
			ops = append(ops, op(&pb.TxnRequest{Success: drawWrites(t, depth-1), Failure: drawWrites(t, depth-1)}))
		case choice == 2:
			ops = append(ops, op(del(key.Draw(t, "key"), rapid.StringMatching("[a-h\x00]?").Draw(t, "end"))))
		default:
			ops = append(ops, op(put(key.Draw(t, "key"), "")))
		}
	}
	return ops
}

// clashes is etcd's rule, by brute force. It returns what was written before, and then what ops may write.
func clashes(ops []*pb.RequestOp, before []schema.Span) (written []schema.Span, clash bool) {
	written = slices.Clone(before)
	for _, op := range ops {
		if d := op.GetRequestDeleteRange(); d != nil && !schema.IsOpenEnd(d.RangeEnd) {
			written = append(written, schema.SpanOf(d.Key, d.RangeEnd))
		}
	}
	for _, op := range ops {
		if t := op.GetRequestTxn(); t != nil {
			success, inSuccess := clashes(t.Success, written)
			failure, inFailure := clashes(t.Failure, written)
			written, clash = append(success, failure[len(written):]...), clash || inSuccess || inFailure
		}
	}
	for _, op := range ops {
		if p := op.GetRequestPut(); p != nil {
			clash = clash || slices.ContainsFunc(written, func(s schema.Span) bool { return s.Holds(p.Key) })
			written = append(written, schema.SpanOf(p.Key, nil))
		}
	}
	return written, clash
}

func TestDuplicateKeysAreThoseThatBruteForceFinds(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		for range 20 {
			req := &pb.TxnRequest{Success: drawWrites(t, 3), Failure: drawWrites(t, 1)}
			_, clash := clashes([]*pb.RequestOp{op(req)}, nil)
			same(t, "refused", DefaultLimits.Validate(req) != nil, clash)
		}
	})
}

package state

// A deletion walks the dead keys of its range too, while every other write waits. So from cluster
// version 5 it leaves out what its transaction has emptied. Before, that walk counts as work.

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/state/schema"
)

// mostEmptiedSpans keeps each change to the set short. Every replica must agree on it.
const mostEmptiedSpans = 4096

// noteEmptied follows each of a transaction's operations. It goes by the request alone, so every replica has the same set.
func (u *update) noteEmptied(op *pb.RequestOp) {
	if len(u.emptied) >= mostEmptiedSpans {
		u.emptied = nil
	}
	if put := op.GetRequestPut(); put != nil {
		u.emptied.Remove(put.Key)
	} else if del := op.GetRequestDeleteRange(); len(del.GetRangeEnd()) > 0 {
		u.emptied.Add(schema.SpanOf(del.Key, del.RangeEnd))
	}
}

// eachUnemptied gives do the parts of a range that a deletion has to look at, in order. All are in etcd's notation.
func (u *update) eachUnemptied(key, end []byte, do func(key, end []byte) error) error {
	if len(u.emptied) == 0 || len(end) == 0 || !u.rules.SkipEmptiedRanges {
		return do(key, end)
	}
	for _, s := range u.emptied.Gaps(schema.SpanOf(key, end)) {
		if s.To == nil {
			s.To = end
		}
		if err := do(s.From, s.To); err != nil {
			return err
		}
	}
	return nil
}

// eachToDelete is eachCurrent for those parts.
func (u *update) eachToDelete(key, end []byte, visit func(*version) (more bool, err error)) error {
	more := true
	return u.eachUnemptied(key, end, func(key, end []byte) error {
		if !more {
			return nil
		}
		return u.eachCurrent(key, end, func(v *version) (_ bool, err error) {
			more, err = visit(v)
			return more, err
		})
	})
}

package state

import (
	"bytes"
	"cmp"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/state/schema"
)

// A branch is the side of a transaction that its comparisons chose. All
// comparisons, nested ones too, see the state from before the transaction.
type branch struct {
	succeeded bool
	ops       []*pb.RequestOp
	nested    []branch // one for each transaction among ops

	// The rest lets a step skip it, once it is chosen at all levels. The counts take in the nested branches.
	chosen                        bool
	choosing                      stretch
	size, puts, copies, deletions int32
}

// choose picks t's branch and checks that none of its operations can fail. earlier is what a job's last step had of it.
func (q *query) choose(t *pb.TxnRequest, earlier branch) (branch, error) {
	if earlier.chosen {
		if _, ok := q.job.skip(earlier.choosing); ok {
			return earlier, nil
		}
	}
	b, before := branch{succeeded: true, ops: t.Success}, q.job.met()
	for _, c := range t.Compare {
		holds, err := q.holds(c)
		if err != nil {
			return b, err
		}
		if !holds {
			b = branch{ops: t.Failure}
			break
		}
	}
	for i, op := range b.ops {
		var err error
		switch op := op.Request.(type) {
		case *pb.RequestOp_RequestRange:
			err = q.once(1, func() error { return q.checkRange(op.RequestRange) })
		case *pb.RequestOp_RequestPut:
			if b.puts++; op.RequestPut.GetIgnoreValue() {
				b.copies++
			}
			err = q.once(readWork, func() error { return q.checkPut(op.RequestPut) })
		case *pb.RequestOp_RequestDeleteRange:
			b.deletions++
		case *pb.RequestOp_RequestTxn:
			if b.nested == nil {
				b.nested = make([]branch, 0, len(b.ops)-i)
			}
			var inner branch
			if len(b.nested) < len(earlier.nested) {
				inner = earlier.nested[len(b.nested)]
			}
			inner, err = q.choose(op.RequestTxn, inner)
			b.nested = append(b.nested, inner)
			b.size, b.puts, b.copies, b.deletions = b.size+inner.size, b.puts+inner.puts, b.copies+inner.copies, b.deletions+inner.deletions
		}
		if err != nil {
			return b, err
		}
	}
	b.chosen, b.choosing, b.size = true, q.job.met().since(before), b.size+int32(len(b.ops))
	return b, nil
}

// checkRange differs from a plain range as etcd's does: inside a transaction a
// negative revision can count as compacted.
func (k keyspace) checkRange(req *pb.RangeRequest) error {
	if req.Revision >= 0 {
		_, err := k.resolve(req.Revision)
		return err
	}
	last, err := k.lastCompaction()
	if err == nil && req.Revision < last {
		return rpctypes.ErrGRPCCompacted
	}
	return err
}

// each gives every operation but nested transactions to do, in order.
func (b branch) each(do func(*pb.RequestOp) error) (err error) {
	nested := b.nested
	for _, op := range b.ops {
		if op.GetRequestTxn() == nil {
			err = do(op)
		} else {
			err, nested = nested[0].each(do), nested[1:]
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// run is each, and gathers what do returns into a reply.
func (b branch) run(do func(*pb.RequestOp) (*pb.ResponseOp, error)) (*pb.TxnResponse, error) {
	reply := &pb.TxnResponse{Header: &pb.ResponseHeader{}, Succeeded: b.succeeded, Responses: make([]*pb.ResponseOp, len(b.ops))}
	nested := b.nested
	for i, op := range b.ops {
		var err error
		if op.GetRequestTxn() == nil {
			reply.Responses[i], err = do(op)
		} else {
			var inner *pb.TxnResponse
			inner, err = nested[0].run(do)
			nested = nested[1:]
			reply.Responses[i] = &pb.ResponseOp{Response: &pb.ResponseOp_ResponseTxn{ResponseTxn: inner}}
		}
		if err != nil {
			return nil, err
		}
	}
	return reply, nil
}

func (q *query) runBranch(b branch, do func(*pb.RequestOp) (*pb.ResponseOp, error)) (*pb.TxnResponse, error) {
	reply, err := b.run(do)
	if err != nil {
		return nil, err
	}
	reply.Header.Revision = q.revision
	return reply, nil
}

func (q *query) readOnlyTxn(t *pb.TxnRequest) (*pb.TxnResponse, error) {
	if !ReadOnly(t) {
		return nil, schema.ErrUnknownRequest
	}
	b, err := q.choose(t, branch{})
	if err != nil {
		return nil, err
	}
	return q.runBranch(b, func(op *pb.RequestOp) (*pb.ResponseOp, error) {
		reply, err := q.rangeKeys(op.GetRequestRange())
		return rangeResponseOp(reply), err
	})
}

func rangeResponseOp(reply *pb.RangeResponse) *pb.ResponseOp {
	return &pb.ResponseOp{Response: &pb.ResponseOp_ResponseRange{ResponseRange: reply}}
}

// The tally of a comparison.
const (
	noKeyYet int64 = iota
	heldSoFar
	failed
)

// holds reports whether every key in c's range satisfies it. If there is none,
// a comparison of values fails and the others compare with zero.
func (q *query) holds(c *pb.Compare) (bool, error) {
	if q.extended && c.Target == unchangedTarget {
		return q.holdsUnchanged(c)
	}
	verdict, err := q.tally(func(from []byte, verdict int64) (int64, error) {
		if verdict == failed {
			return failed, nil
		}
		if len(c.RangeEnd) > 0 {
			return q.judgeRange(c, from, verdict)
		}
		v, err := q.get(c.Key, q.revision)
		if err != nil || !v.live() {
			return verdict, err
		}
		return q.judge(c, &v, verdict)
	})
	if verdict == noKeyYet {
		return c.Target != pb.Compare_VALUE && satisfies(c, &version{}), err
	}
	return verdict == heldSoFar, err
}

func (q *query) judgeRange(c *pb.Compare, from []byte, verdict int64) (int64, error) {
	err := q.eachCurrent(startOf(c.Key, c.RangeEnd, from), c.RangeEnd, func(v *version) (_ bool, err error) {
		verdict, err = q.judge(c, v, verdict)
		return err == nil && verdict != failed, err
	})
	return verdict, err
}

// judge returns a comparison's tally after one more live key.
func (q *query) judge(c *pb.Compare, v *version, verdict int64) (int64, error) {
	if c.Target == pb.Compare_VALUE {
		if err := q.load(v); err != nil {
			return verdict, err
		}
		if err := q.exert(readWork + len(v.value)/comparedBytesPerVisit); err != nil {
			return verdict, err
		}
	}
	if !satisfies(c, v) {
		return failed, nil
	}
	return heldSoFar, nil
}

// eachCurrent visits the live keys of a range in etcd's notation.
func (q *query) eachCurrent(key, end []byte, visit func(v *version) (more bool, err error)) error {
	if len(end) > 0 {
		return q.walk(schema.SpanOf(key, end), q.revision, func(v *version) (bool, error) {
			work := 1
			// Another replica may have swept a deleted key, or may pass over it.
			if !v.live() && (v.at.revision < q.floor || !q.countsDeleted) && !q.guessing {
				work = 0
			}
			if err := q.reach(v.key, work > 0); err != nil {
				return false, err
			}
			if err := cmp.Or(q.step(), q.exert(work)); err != nil || !v.live() {
				return true, err
			}
			return visit(v)
		})
	}
	v, err := q.get(key, q.revision)
	if err == nil && v.live() {
		_, err = visit(&v)
	}
	return err
}

func satisfies(c *pb.Compare, v *version) bool {
	var order int
	switch c.Target {
	case pb.Compare_VALUE:
		order = bytes.Compare(v.value, c.GetValue())
	case pb.Compare_CREATE:
		order = cmp.Compare(v.created, c.GetCreateRevision())
	case pb.Compare_MOD:
		order = cmp.Compare(v.at.revision, c.GetModRevision())
	case pb.Compare_VERSION:
		order = cmp.Compare(v.number, c.GetVersion())
	case pb.Compare_LEASE:
		order = cmp.Compare(v.lease, c.GetLease())
	}
	switch c.Result {
	case pb.Compare_EQUAL:
		return order == 0
	case pb.Compare_NOT_EQUAL:
		return order != 0
	case pb.Compare_GREATER:
		return order > 0
	case pb.Compare_LESS:
		return order < 0
	}
	return true
}

// everyOp reports whether test passes for the operations of both branches.
func everyOp(t *pb.TxnRequest, test func(*pb.RequestOp) bool) bool {
	for _, ops := range [...][]*pb.RequestOp{t.GetSuccess(), t.GetFailure()} {
		for _, op := range ops {
			if !test(op) {
				return false
			}
		}
	}
	return true
}

// checkOps returns the first error that check finds in either branch.
func checkOps(t *pb.TxnRequest, check func(*pb.RequestOp) error) (err error) {
	everyOp(t, func(op *pb.RequestOp) bool {
		err = check(op)
		return err == nil
	})
	return err
}

// ReadOnly reports whether t holds only ranges, so that it can skip the log.
func ReadOnly(t *pb.TxnRequest) bool {
	return everyOp(t, func(op *pb.RequestOp) bool { return op.GetRequestRange() != nil })
}

// Serializable reports whether t holds serializable ranges and nothing else. One
// that only compares has not asked for a stale answer, though etcd gives it one.
func Serializable(t *pb.TxnRequest) bool {
	return len(t.GetSuccess())+len(t.GetFailure()) > 0 &&
		everyOp(t, func(op *pb.RequestOp) bool { return op.GetRequestRange().GetSerializable() })
}

func hasPut(t *pb.TxnRequest) bool {
	return !everyOp(t, func(op *pb.RequestOp) bool {
		return op.GetRequestPut() == nil && (op.GetRequestTxn() == nil || !hasPut(op.GetRequestTxn()))
	})
}

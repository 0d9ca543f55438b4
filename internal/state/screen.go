package state

// A write that the log would refuse need not enter it. The replica that takes the write screens it by
// its own file, which may be behind. A suspect is then tried: as a linearizable [Query], a write changes
// nothing, and ends in the refusal that Apply would give it, or else in [schema.ErrUnknownRequest].

import (
	"errors"
	"slices"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/clientwire"
	"github.com/swapline/swapline/internal/state/auth"
	"github.com/swapline/swapline/internal/state/quota"
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

var denials = []error{
	rpctypes.ErrGRPCPermissionDenied, rpctypes.ErrGRPCInvalidAuthToken, rpctypes.ErrGRPCUserEmpty,
	rpctypes.ErrGRPCUserNotFound, clientwire.ErrGuest,
}

// Denies reports whether err refuses a caller for who they are.
func Denies(err error) bool {
	return err != nil && slices.ContainsFunc(denials, func(denial error) bool { return errors.Is(err, denial) })
}

// Permits returns why a caller may not make a request in r, if it may not.
func Permits(r backend.Reader, caller *auth.Principal, req proto.Message) error {
	return authorize(r, caller, req)
}

var decoders = sync.Pool{New: func() any { return new(requestDecoder) }}

// Lend shows the request in a command, which is nil if there is none. The usual writes cost no allocation.
func (c Command) Lend(to func(proto.Message)) {
	e, err := c.openBody()
	if err != nil {
		to(nil)
		return
	}
	decoder := decoders.Get().(*requestDecoder)
	req, _ := decoder.decode(&e)
	to(req)
	decoders.Put(decoder)
}

// EachKey visits the first key of each range that a request reads, puts or deletes, in either branch,
// until visit returns false. It reports whether it came to the end.
func EachKey(req proto.Message, visit func(key []byte, writes bool) bool) bool {
	switch req := req.(type) {
	case *pb.RangeRequest:
		return visit(req.GetKey(), false)
	case *pb.PutRequest:
		return visit(req.GetKey(), true)
	case *pb.DeleteRangeRequest:
		return visit(req.GetKey(), true)
	case *pb.TxnRequest:
		return !slices.ContainsFunc(req.GetCompare(), func(c *pb.Compare) bool { return !visit(c.GetKey(), false) }) &&
			everyOp(req, func(op *pb.RequestOp) bool { return EachKey(requestOf(op), visit) })
	}
	return true
}

// tryWrite returns the refusal for a put or a transaction that has no room under the quotas.
func (q *query) tryWrite(req proto.Message) error {
	counter, err := q.settledIndex()
	if err != nil {
		return schema.ErrUnknownRequest
	}
	txn, _ := req.(*pb.TxnRequest)
	if put, ok := req.(*pb.PutRequest); ok {
		txn = &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: put}}}}
	}
	b, err := q.choose(txn, branch{})
	if err != nil {
		return err
	}
	check, ledger := newBranchCheck(b), new(quota.Ledger)
	for _, op := range check.writes {
		if put := op.GetRequestPut(); put != nil {
			if err := ledger.LoadFor(q.r, put.Key); err != nil {
				return err
			}
		}
	}
	if err := check.Advance(hasty{counter}, ledger, allParts); err != nil && !errors.Is(err, backend.ErrManyChanges) {
		return err
	}
	return schema.ErrUnknownRequest
}

// hasty gives up on a prefix that would cost more to add up than a log entry does.
type hasty struct{ backend.Counter }

func (h hasty) Totals(b backend.Bucket, from, to []byte, _ int) (backend.Totals, error) {
	const mostChanges = 2048
	return h.Counter.Totals(b, from, to, mostChanges)
}

// Writers tells whether one user's requests have been applied, or those of several.
type Writers struct {
	Last    string
	Several bool
}

func (w *Writers) note(user string) {
	if user != w.Last && user != "" {
		w.Last, w.Several = user, w.Last != ""
	}
}

package revert

import (
	"context"
	"errors"
	"strings"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/admin"
	"github.com/swapline/swapline/internal/state"
)

// rememberedLeases bounds the cache of which leases are live.
const rememberedLeases = 1 << 16

var errNoCondition = errors.New("this endpoint cannot tell whether a key was deleted meanwhile: " +
	"name the replicas themselves in --endpoints, upgrade every member, and run `swapline upgrade finish`")

// A writer undoes changes, on any number of goroutines.
type writer struct {
	conn   grpc.ClientConnInterface
	kv     pb.KVClient
	leases pb.LeaseClient
	plan   Plan

	mu   sync.Mutex
	live map[int64]bool
}

func newWriter(conn grpc.ClientConnInterface, p Plan) *writer {
	return &writer{conn: conn, kv: pb.NewKVClient(conn), leases: pb.NewLeaseClient(conn), plan: p, live: map[int64]bool{}}
}

// settle marks the changes that must be skipped and, if the plan writes, undoes the rest.
func (w *writer) settle(ctx context.Context, changes []Change) error {
	var due []*Change
	for i := range changes {
		c := &changes[i]
		switch live, err := w.isLive(ctx, c.Old.GetLease()); {
		case err != nil:
			return err
		case !live:
			c.Skip = LeaseEnded
		default:
			due = append(due, c)
		}
	}
	nothingToAsk := !w.plan.Write && w.plan.Seen == w.plan.Present
	if len(due) == 0 || nothingToAsk {
		return nil
	}
	return w.undo(ctx, due)
}

func (w *writer) isLive(ctx context.Context, lease int64) (bool, error) {
	w.mu.Lock()
	live, known := w.live[lease]
	w.mu.Unlock()
	if known || lease == 0 {
		return live || lease == 0, nil
	}
	reply, err := call(ctx, w.leases.LeaseTimeToLive, &pb.LeaseTimeToLiveRequest{ID: lease})
	if err != nil {
		return false, err
	}
	w.remember(lease, reply.TTL >= 0)
	return reply.TTL >= 0, nil
}

func (w *writer) remember(lease int64, live bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.live) >= rememberedLeases {
		clear(w.live)
	}
	w.live[lease] = live
}

// undo writes one transaction, in which each key has a condition of its own. If one
// key or the size fails it all, as when a lease has just ended, it is done in halves.
func (w *writer) undo(ctx context.Context, changes []*Change) error {
	reply, err := commit(ctx, w.conn, w.transaction(changes))
	noLease := errors.Is(err, rpctypes.ErrGRPCLeaseNotFound)
	tooLarge := errors.Is(err, rpctypes.ErrGRPCRequestTooLarge) || errors.Is(err, rpctypes.ErrGRPCTooManyOps) ||
		status.Code(err) == codes.ResourceExhausted && strings.Contains(err.Error(), "larger than")
	overQuota, noHistory := exceeds(err, "quota"), errors.Is(err, rpctypes.ErrGRPCCompacted)
	switch half := len(changes) / 2; {
	case (noLease || tooLarge || overQuota || noHistory) && half > 0:
		if err := w.undo(ctx, changes[:half]); err != nil {
			return err
		}
		return w.undo(ctx, changes[half:])
	case noLease:
		changes[0].Skip = LeaseEnded
		w.remember(changes[0].Old.Lease, false)
	case overQuota:
		changes[0].Skip = OverQuota
	case tooLarge:
		changes[0].Skip = TooLarge
	case noHistory && changes[0].Seen == nil && w.plan.Anyway && !changes[0].anyway:
		changes[0].anyway = true
		return w.undo(ctx, changes)
	case noHistory && changes[0].Seen == nil:
		return w.explain(ctx, changes[0], Untraceable)
	case noHistory: // so it has been deleted since
		return w.explain(ctx, changes[0], ChangedMeanwhile)
	case err != nil:
		return err
	default:
		return w.review(ctx, changes, reply)
	}
	return nil
}

// transaction nests one for each change, so that a key which has changed holds back no other.
func (w *writer) transaction(changes []*Change) *pb.TxnRequest {
	if len(changes) == 1 {
		return w.undoing(changes[0]) // which passes the lowest --max-txn-ops
	}
	txn := new(pb.TxnRequest)
	for _, c := range changes {
		txn.Success = append(txn.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: w.undoing(c)}})
	}
	return txn
}

// undoing returns the transaction for one change. In a preview it has only the condition.
func (w *writer) undoing(c *Change) *pb.TxnRequest {
	since := w.plan.Seen
	if c.anyway {
		since = w.plan.Present
	}
	txn := &pb.TxnRequest{Compare: []*pb.Compare{state.UnchangedSince(c.Key(), since)}}
	if !w.plan.Write {
		return txn
	}
	op := new(pb.RequestOp)
	if c.Old == nil {
		op.Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: c.Key()}}
	} else {
		put := &pb.PutRequest{Key: c.Key(), Value: c.Old.Value, Lease: c.Old.Lease}
		op.Request = &pb.RequestOp_RequestPut{RequestPut: put}
	}
	txn.Success = []*pb.RequestOp{op}
	return txn
}

// commit sends a transaction until it has an answer. Its conditions make that safe.
func commit(ctx context.Context, conn grpc.ClientConnInterface, txn *pb.TxnRequest) (*pb.TxnResponse, error) {
	send := func(ctx context.Context, txn *pb.TxnRequest, options ...grpc.CallOption) (*pb.TxnResponse, error) {
		return admin.ExtendedTxn(ctx, conn, txn, options...)
	}
	reply, err := call(ctx, send, txn)
	if status.Code(err) == codes.Unimplemented {
		return nil, errNoCondition
	}
	return reply, err
}

// review looks into each change whose condition has failed.
func (w *writer) review(ctx context.Context, changes []*Change, reply *pb.TxnResponse) error {
	if len(changes) > 1 && len(reply.Responses) != len(changes) {
		return errors.New("the server's reply does not match the transaction")
	}
	for i, c := range changes {
		outcome := reply
		if len(changes) > 1 {
			outcome = reply.Responses[i].GetResponseTxn()
		}
		if outcome.GetSucceeded() {
			continue
		}
		if err := w.explain(ctx, c, ChangedMeanwhile); err != nil {
			return err
		}
	}
	return nil
}

// explain looks at a key that has changed, or may have.
// It may be as wanted already, after a try whose reply was lost or an earlier run of the same plan.
func (w *writer) explain(ctx context.Context, c *Change, otherwise Skip) error {
	reply, err := call(ctx, w.kv.Range, &pb.RangeRequest{Key: c.Key()})
	var now *mvccpb.KeyValue
	if len(reply.GetKvs()) > 0 {
		now = reply.Kvs[0]
	}
	if !same(c.Old, now) {
		c.Skip = otherwise
	}
	return err
}

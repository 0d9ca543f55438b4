package revert

import (
	"context"
	"errors"
	"math"
	"strings"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// rememberedLeases bounds the cache of which leases are live.
const rememberedLeases = 1 << 16

var errSilent = errors.New("a replica has not answered a write for a minute, and may still apply it: " +
	"find that replica with `swapline status`, and end its process before you go on")

var errEtcdInDoubt = errors.New("a write got no answer, and a member of etcd that hangs may still apply it: " +
	"see that every member answers or has ended before you go on")

// A writer undoes changes, on any number of goroutines.
type writer struct {
	kv     pb.KVClient
	leases pb.LeaseClient
	plan   Plan
	later  *laterChanges

	mu   sync.Mutex
	live map[int64]bool
}

func newWriter(conn grpc.ClientConnInterface, p Plan, later *laterChanges) *writer {
	return &writer{kv: pb.NewKVClient(conn), leases: pb.NewLeaseClient(conn), plan: p, later: later, live: map[int64]bool{}}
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
	if w.plan.Write && len(due) > 0 {
		return w.undo(ctx, due)
	}
	_, err := w.untouched(ctx, due, w.plan.Present)
	return err
}

// untouched returns the changes whose keys are still as they were at Plan.Seen, at a revision or later. It settles the others.
func (w *writer) untouched(ctx context.Context, changes []*Change, revision int64) ([]*Change, error) {
	untouched, touched, err := w.later.split(changes, revision, math.MaxInt64)
	for i := 0; err == nil && i < len(touched); i++ {
		err = w.explain(ctx, touched[i])
	}
	return untouched, err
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
	changes, reply, err := w.send(ctx, changes)
	noLease := errors.Is(err, rpctypes.ErrGRPCLeaseNotFound)
	tooLarge := errors.Is(err, rpctypes.ErrGRPCRequestTooLarge) || errors.Is(err, rpctypes.ErrGRPCTooManyOps) ||
		status.Code(err) == codes.ResourceExhausted && strings.Contains(err.Error(), "larger than")
	overQuota := exceeds(err, "quota")
	switch half := len(changes) / 2; {
	case (noLease || tooLarge || overQuota) && half > 0:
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
	case err != nil || len(changes) == 0:
		return err
	case len(changes) == 1:
		return w.review(ctx, changes[0], reply, reply.Header.GetRevision())
	case len(reply.Responses) != len(changes):
		return errors.New("the server's reply does not match the transaction")
	default:
		for i, c := range changes {
			if err := w.review(ctx, c, reply.Responses[i].GetResponseTxn(), reply.Header.GetRevision()); err != nil {
				return err
			}
		}
	}
	return nil
}

// send tries a transaction until it has an answer, and returns the changes that were left for the last try.
func (w *writer) send(ctx context.Context, changes []*Change) (sent []*Change, reply *pb.TxnResponse, err error) {
	inDoubt := false
	err = retry(ctx, func() (err error) {
		revision := w.plan.Present
		if inDoubt {
			if revision, err = w.revisionAfterTry(ctx, changes[0].Key()); err != nil {
				return err
			}
		}
		left, err := w.untouched(ctx, changes, revision)
		if err != nil {
			return err
		}
		if changes = left; len(changes) > 0 {
			reply, err = w.try(ctx, changes)
		}
		// A refusal had no effect. To ask after one would use up the rate limit that the next try waits for.
		inDoubt = !exceeds(err, "rate limit")
		return err
	})
	return changes, reply, err
}

// revisionAfterTry returns a revision by which a failed try has applied, if it is in the log.
// It gets that from a write that does nothing, since a read would pass a try that is in the log but not yet committed.
func (w *writer) revisionAfterTry(ctx context.Context, key []byte) (int64, error) {
	never := Change{Seen: &mvccpb.KeyValue{Key: key, ModRevision: -1}}
	reply, err := call(ctx, w.kv.Txn, never.undoing())
	return reply.GetHeader().GetRevision(), err
}

// try sends one transaction. If that recreates a key, a silent replica is waited for and never passed over:
// it could wake and write the key again, after a second try and a client's deletion.
func (w *writer) try(ctx context.Context, changes []*Change) (*pb.TxnResponse, error) {
	txn, limit, overdue := new(pb.TxnRequest), tryLimit, error(nil)
	for _, c := range changes {
		txn.Success = append(txn.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: c.undoing()}})
		if c.Action() == Recreate {
			limit, overdue = patience, errSilent
		}
	}
	if len(changes) == 1 {
		txn = changes[0].undoing() // which passes the lowest --max-txn-ops
	}
	ctx, cancel := context.WithTimeoutCause(ctx, limit, overdue)
	defer cancel()
	reply, err := w.kv.Txn(ctx, txn, anySize)
	if err != nil && errors.Is(context.Cause(ctx), errSilent) {
		err = errSilent
	} else if overdue != nil && w.plan.BeforeCut && status.Code(err) == codes.Unavailable && !errors.Is(err, rpctypes.ErrGRPCNoLeader) {
		err = errEtcdInDoubt // unlike a replica's, its silence ends the call
	}
	return reply, err
}

// review takes one key's outcome in a transaction. A key that it has recreated may have been
// created and deleted before the watch told of that, and then the deletion must stand.
func (w *writer) review(ctx context.Context, c *Change, outcome *pb.TxnResponse, revision int64) error {
	if !outcome.GetSucceeded() {
		return w.explain(ctx, c)
	}
	if c.Action() != Recreate {
		return nil
	}
	_, touched, err := w.later.split([]*Change{c}, revision-1, revision)
	if len(touched) == 0 {
		return err
	}
	c.Skip = ChangedMeanwhile
	recreation := Change{Seen: &mvccpb.KeyValue{Key: c.Key(), ModRevision: revision}}
	_, err = call(ctx, w.kv.Txn, recreation.undoing())
	return err
}

// explain looks at a key that has changed.
// It may be as wanted already, after a try whose reply was lost or an earlier run of the same plan.
func (w *writer) explain(ctx context.Context, c *Change) error {
	reply, err := call(ctx, w.kv.Range, &pb.RangeRequest{Key: c.Key()})
	var now *mvccpb.KeyValue
	if len(reply.GetKvs()) > 0 {
		now = reply.Kvs[0]
	}
	if !same(c.Old, now) {
		c.Skip = ChangedMeanwhile
	}
	return err
}

func (c *Change) undoing() *pb.TxnRequest {
	unchanged := &pb.Compare{Key: c.Key(), Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: c.Seen.GetModRevision()}}
	op := &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: c.Key()}}}
	if c.Old != nil {
		op.Request = &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: c.Key(), Value: c.Old.Value, Lease: c.Old.Lease}}
	}
	return &pb.TxnRequest{Compare: []*pb.Compare{unchanged}, Success: []*pb.RequestOp{op}}
}
